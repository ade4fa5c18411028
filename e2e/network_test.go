package e2e

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"umbra/internal/base/health"
)

// listenAddress is the node's UDP address.
func (n *node) listenAddress() string {
	var s struct{ Listen string }
	n.getJSON("/status", &s)
	return s.Listen
}

func (n *node) warns(code string) bool {
	return slices.ContainsFunc(n.status().Warnings, func(w health.Warning) bool { return w.Code == code })
}

func TestLinkAloneIsEnoughForSeveralViewersOfOneUser(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	feed(t, origin, 'a')
	env, names := umbra(t).Env, map[string]bool{}
	for range 3 {
		cmd := umbra(t, "watch", ` "`+strings.ToUpper(origin.Link)+"\"\r\n", "--json")
		cmd.Env = env
		viewer := startNode(t, cmd)
		viewer.waitState("live")
		names[viewer.status().Peer] = true
		if addr := viewer.listenAddress(); !strings.HasPrefix(addr, "127.0.0.1:") {
			t.Errorf("a viewer of a loopback link listens on %s", addr)
		}
	}
	if len(names) != 3 {
		t.Errorf("three viewers have the names %v", names)
	}
}

func TestRelayOverIPv6(t *testing.T) {
	t.Parallel()
	needIPv6(t)
	origin := startOrigin(t, "--listen", "[::1]:0", "--http", "[::1]:0", "--upload", oneSlot)
	feed(t, origin, 'a')
	var viewers []*node
	for range 2 {
		viewer := startViewer(t, origin.Link, "--listen", "[::1]:0")
		recordPlayed(t, viewer).waitFor(2)
		viewers = append(viewers, viewer)
	}
	eventually(t, "one viewer to feed the other", func() bool { return viewers[0].status().Depth+viewers[1].status().Depth == 3 })
}

func TestLinkWithAHostName(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--advertise", "localhost")
	if !strings.Contains(origin.Link, "@localhost:") {
		t.Fatal(origin.Link)
	}
	feed(t, origin, 'a')
	recordPlayed(t, startViewer(t, origin.Link)).waitFor(1)
}

func TestBlockedUDPIsSaidPlainlyAndOutlived(t *testing.T) {
	t.Parallel()
	firewall, err := net.ListenPacket("udp", ownPort(t)) // swallows everything
	must(t, err)
	defer firewall.Close()
	origin := startOrigin(t, "--advertise", firewall.LocalAddr().String())
	viewer := startViewer(t, origin.Link)
	eventually(t, "the warning", func() bool { return viewer.warns("udp-blocked") })
	want := fmt.Sprintf("Nothing comes back from %v over UDP", firewall.LocalAddr())
	eventually(t, "the log to say so", func() bool { return strings.Contains(viewer.stderr.String(), want) })

	firewall.Close()
	origin.kill()
	feed(t, startOrigin(t, "--data", origin.data, "--listen", firewall.LocalAddr().String()), 'a')
	viewer.waitState("live")
	eventually(t, "the warning to go", func() bool { return !viewer.warns("udp-blocked") })
}
