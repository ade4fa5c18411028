package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"umbra/internal/archive/registrar"
)

func TestAnOriginThatWasHiddenShowsItsAddressOnlyWhenToldTo(t *testing.T) {
	t.Parallel()
	const server = "127.0.0.1:9"
	first := startOrigin(t, "--server", server)
	first.stop()
	for range 2 {
		forgetful := start(t, nodeCommand(t, "origin", "--data", first.data, "--rtmp", anyPort))
		eventually(t, "an answer", func() bool {
			return forgetful.stdout.String() != "" || strings.Contains(forgetful.stderr.String(), "umbra: ")
		})
		if out := forgetful.stdout.String(); out != "" {
			t.Fatalf("without --server it has started in the open: %s", out)
		}
		if code, said := forgetful.wait(), forgetful.stderr.String(); code == 0 || !strings.Contains(said, "--server "+server) || !strings.Contains(said, "--advertise") {
			t.Fatalf("it exits with %d, and says: %s", code, said)
		}
	}
	again := first.startAgain()
	if again.warns("link-changed") {
		t.Error("a plain restart says that the link has changed")
	}
	again.stop()
	open := startOrigin(t, "--data", first.data, "--advertise", "127.0.0.1")
	if !open.warns("link-changed") {
		t.Error("the console does not say that the doors in the earlier link are gone")
	}
	open.stop()
	startOrigin(t, "--data", first.data)
}

func TestAnOriginThatWasHiddenKnowsItWhicheverFilesAreDamaged(t *testing.T) {
	t.Parallel()
	first := startOrigin(t, "--server", "127.0.0.1:9")
	first.stop()
	for _, name := range []string{"broadcast.json", "hidden.json"} {
		if err := os.WriteFile(filepath.Join(first.data, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		forgetful := start(t, nodeCommand(t, "origin", "--data", first.data, "--rtmp", anyPort))
		eventually(t, "an answer", func() bool {
			return forgetful.stdout.String() != "" || strings.Contains(forgetful.stderr.String(), "umbra: ")
		})
		if out, said := forgetful.stdout.String(), forgetful.stderr.String(); out != "" || forgetful.wait() == 0 || !strings.Contains(said, "--server") {
			t.Fatalf("with an empty %s and without --server, it prints %q and %q", name, out, said)
		}
	}
	startOrigin(t, "--data", first.data, "--advertise", "127.0.0.1").stop()
	startOrigin(t, "--data", first.data)
}

func TestAServerOnTheEarlierLinkCarriesTheShowOfAnOriginThatHasGoneBehindIt(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	open := startOrigin(t, "--listen", publicPort(t, 40), "--entry", publicHost(t, 1))
	startServers(t, open, 1)
	open.waitServers("server-1 up")
	open.stop()

	hidden := newHideout(t, 0).startOrigin(append(serverFlags(t, 1), "--data", open.data, "--rtmp", "10.213.0.2:1935")...)
	if !hidden.warns("link-changed") {
		t.Error("the console does not say that senders and stations need the new link")
	}
	eventually(t, "the stream key to be taken", func() bool { return !hidden.warns("secrets-held") })
	publish(t, hidden.RTMPURL)
	for i, link := range []string{open.Link, hidden.Link} {
		startViewer(t, link, "--listen", publicPort(t, 30+i)).waitState("live")
	}
	startViewer(t, hidden.Link, "--listen", publicPort(t, 32), "--save-data").waitShowing("small", "saving-data")
	hidden.waitServers("server-1 up")
}

func TestAKeeperAtTheBackupsSiteIsNoHostThoughTheOriginAndItsServersHaveRestarted(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	first := newHideout(t, 0).startOrigin(serverFlags(t, 1)...)
	server, site := startServers(t, first, 1)[0], newHideout(t, 1)
	backup := site.startOrigin("--backup", first.Link, "--data", folderWithKeyOf(t, first))
	eventually(t, "the first origin to note the backup's site", func() bool {
		record, _ := os.ReadFile(filepath.Join(first.data, "broadcast.json"))
		return strings.Contains(string(record), site.address(0).String())
	})
	for _, n := range []*node{backup, first, server} {
		n.kill()
	}
	server.startAgain()
	first = first.startAgain()
	startNode(t, site.carrier.at(nodeCommand(t, "keep", first.Link, "--keep", "1GB", "--listen", site.address(0).String()+":7500")))
	var s struct {
		Archive struct {
			Origin struct{ Takers registrar.Takers }
		}
	}
	takers := &s.Archive.Origin.Takers
	eventually(t, "the origin to judge the keeper", func() bool {
		first.getJSON("/status", &s)
		return takers.Hosts+takers.SameHost > 0
	})
	if takers.Hosts > 0 {
		t.Errorf("the keeper counts as a host: %+v", *takers)
	}
}
