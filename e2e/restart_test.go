//go:build unix

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"umbra/internal/net/invite"
)

// folderWithKeyOf returns a data folder that holds nothing but a copy of the origin's key.
func folderWithKeyOf(t *testing.T, origin *node) string {
	key, err := os.ReadFile(filepath.Join(origin.data, "origin.key"))
	must(t, err)
	folder := filepath.Join(t.TempDir(), "data")
	must(t, os.Mkdir(folder, 0o700))
	must(t, os.WriteFile(filepath.Join(folder, "origin.key"), key, 0o600))
	return folder
}

func originAddress(t *testing.T, origin *node) invite.Address {
	link, err := invite.Parse(origin.Link)
	must(t, err)
	return link.Origins[0]
}

func TestOriginRestartsWithoutReusingANumber(t *testing.T) {
	labPath := buildLab(t)
	t.Parallel()
	for _, disk := range []string{"own", "old", "empty"} {
		for _, skewS := range []int{0, -3600} {
			t.Run(fmt.Sprintf("%s disk, clock off by %d s", disk, skewS), func(t *testing.T) {
				t.Parallel()
				restartOrigin(t, labPath, disk, skewS)
			})
		}
	}
}

func restartOrigin(t *testing.T, labPath, disk string, skewS int) {
	first := startOrigin(t)
	var backup string
	switch disk {
	case "old":
		eventually(t, "a copy of the folder, which is being written", func() bool {
			backup = filepath.Join(t.TempDir(), "data")
			return os.CopyFS(backup, os.DirFS(first.data)) == nil
		})
	case "empty":
		backup = folderWithKeyOf(t, first)
	}
	feed(t, first, 'a')
	var recordings []*recording
	for range 3 {
		recordings = append(recordings, recordPlayed(t, startViewer(t, first.Link)))
	}
	for _, r := range recordings {
		r.waitFor(2)
	}

	first.kill()
	if backup != "" {
		must(t, os.RemoveAll(first.data))
		must(t, os.Rename(backup, first.data))
		// Only the origin's own disk remembers a port that was picked at random.
		first.cmd.Args = append(first.cmd.Args, "--listen", originAddress(t, first).String())
	}
	first.cmd.Path, first.cmd.Env = labPath, append(first.cmd.Env, fmt.Sprintf(`UMBRA_LAB={"skew_s":%d}`, skewS))
	second := first.startAgain()
	if backup != "" {
		second.keepSecrets() // it has no keepers to ask
	}
	if second.Link != first.Link || !second.takesToken(first.Token) || backup == "" && second.Token != first.Token {
		t.Fatalf("the link and token were %s %s, and are %s %s", first.Link, first.Token, second.Link, second.Token)
	}
	recordings = append(recordings, recordPlayed(t, startViewer(t, second.Link)))
	fed := time.Now()
	feed(t, second, 'b')
	for _, r := range recordings {
		r.waitFor(1)
		chunks := r.all()
		resumed := chunks[slices.IndexFunc(chunks, func(c playedChunk) bool { return c.source == 'b' })]
		if took := resumed.at.Sub(fed); took > 5*time.Second {
			t.Errorf("a viewer resumed %v after the source", took)
		}
	}
	oneContentPerNumber(t, recordings...)
}

func TestTwoOriginsOnOneKeyAreNeverMixedSilently(t *testing.T) {
	t.Parallel()
	a := startOrigin(t)
	b := startOrigin(t, "--data", folderWithKeyOf(t, a))
	feed(t, a, 'a')
	feed(t, b, 'b')
	var recordings []*recording
	for _, link := range []string{
		a.Link, b.Link,
		a.Link + "," + originAddress(t, b).String(), b.Link + "," + originAddress(t, a).String(),
	} {
		recordings = append(recordings, recordPlayed(t, startViewer(t, link)), recordPlayed(t, startViewer(t, link)))
	}
	recordings[0].waitFor(6)
	a.kill() // sends the viewers that know both over to b
	for _, r := range recordings[4:] {
		r.waitFor(2)
	}
	for _, r := range recordings {
		chunks := r.all()
		for i := 1; i < len(chunks); i++ {
			if chunks[i].source != chunks[i-1].source && !chunks[i].afterGap {
				t.Errorf("chunk %d is from another origin than the one before, and no gap says so", chunks[i].seq)
			}
		}
	}
}

func TestRestartedViewerKeepsItsNameAndNeverGoesBack(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	feed(t, origin, 'a')
	viewer := startViewer(t, origin.Link)
	name, last := viewer.status().Peer, uint64(0)
	for range 4 {
		r := recordPlayed(t, viewer)
		r.waitFor(1)
		viewer.kill()
		chunks := r.all()
		if chunks[0].seq <= last {
			t.Fatalf("played %d after %d", chunks[0].seq, last)
		}
		last = chunks[len(chunks)-1].seq
		viewer = viewer.startAgain()
	}
	if again := viewer.status().Peer; again != name {
		t.Errorf("the viewer was %s and is %s", name, again)
	}
}

func TestQuittingRelayHandsItsChildOver(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", oneSlot)
	feed(t, origin, 'a')
	chain := startChain(t, origin, 3)
	r := recordPlayed(t, chain[2])
	r.waitFor(2)
	chain[1].signal(syscall.SIGTERM)
	if code := chain[1].wait(); code != 0 {
		t.Errorf("exit code %d", code)
	}
	r.waitFor(3)
	r.lostNothing()
}

func TestPausedOriginDoesNotPassItsBacklogOffAsLive(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	feed(t, origin, 'a')
	viewer := startViewer(t, origin.Link)
	r := recordPlayed(t, viewer)
	r.waitFor(2)
	origin.signal(syscall.SIGSTOP)
	time.Sleep(12 * time.Second)
	if state := viewer.status().State; state == "live" {
		t.Error("the viewer says live with no chunk for 12 s")
	}
	origin.signal(syscall.SIGCONT)
	r.waitFor(2)
	for _, c := range r.all() {
		if lag := c.at.Sub(c.made); lag > 8*time.Second {
			t.Errorf("chunk %d was played %v late, as %s", c.seq, lag, c.state)
		}
	}
}

func TestEndOutlastsARestartUntilReopened(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	feed(t, origin, 'a')
	viewer := startViewer(t, origin.Link)
	viewer.waitState("live")
	if code, body := post(t, origin.HTTP+"/control/end", origin.Token, nil); code != 204 {
		t.Fatal(code, body)
	}
	viewer.waitState("ended")

	origin = origin.restart()
	feed(t, origin, 'b')
	startViewer(t, origin.Link).waitState("ended")

	origin.cmd.Args = append(origin.cmd.Args, "--reopen")
	origin = origin.restart()
	feed(t, origin, 'c')
	startViewer(t, origin.Link).waitState("live")
	viewer.waitState("live")
}

func TestSettingsFromThePageOutlastARestartButFlagsDoNot(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	viewer := startViewer(t, origin.Link)
	set := func(control, body string, want int) {
		t.Helper()
		if code, answer := post(t, viewer.HTTP+"/control/"+control, viewer.Token, strings.NewReader(body)); code != want {
			t.Fatalf("%s %s: %d %s", control, body, code, answer)
		}
	}
	expect := func(mbps float64, quota int64) {
		t.Helper()
		var s struct {
			Archive struct {
				Keeper struct {
					Quota int64 `json:"quota_bytes"`
				}
			}
		}
		viewer.getJSON("/status", &s)
		if got := viewer.status().MaxUploadMbps; got != mbps || s.Archive.Keeper.Quota != quota {
			t.Fatalf("%v Mbps and %d bytes, want %v and %d", got, s.Archive.Keeper.Quota, mbps, quota)
		}
	}
	set("max-upload", `{"rate":" 4 MBPS "}`, 204)
	set("max-upload", `{"rate":"fast"}`, 400)
	set("max-upload", `{}`, 400)
	expect(4, 0)

	plain := viewer.cmd.Args
	viewer.cmd.Args = append(slices.Clone(plain), "--max-upload", "9Mbps")
	viewer = viewer.restart()
	set("keep", `{"size":"2GB"}`, 204)
	expect(9, 2e9)

	viewer.cmd.Args = plain
	viewer = viewer.restart()
	expect(4, 2e9)
}
