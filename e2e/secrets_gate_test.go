//go:build unix

package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/fleet"
)

// startHeld returns an origin that has had a viewer, and has then restarted without it. The shared token is returned too.
func startHeld(t *testing.T, args ...string) (origin, stoppedViewer *node, shared string) {
	first := startOrigin(t, append([]string{"--listen", ownPort(t), "--http", ownPort(t)}, args...)...)
	viewer := startViewer(t, first.Link)
	first.awaitHadPeers()
	viewer.kill()
	return first.restart(), viewer, first.Token
}

// A sourceCall is a POST /source on a connection of its own.
type sourceCall struct {
	net.Conn
	t       *testing.T
	body    io.WriteCloser
	answers *bufio.Reader
}

// callAsSource asks to be told "continue", which the origin says once it has let the call in.
func callAsSource(t *testing.T, address, token string) (call *sourceCall) {
	eventually(t, "the origin to listen", func() bool {
		conn, err := net.Dial("tcp", strings.TrimPrefix(address, "http://"))
		call = &sourceCall{conn, t, httputil.NewChunkedWriter(conn), bufio.NewReader(conn)}
		return err == nil
	})
	t.Cleanup(func() { call.Close() })
	fmt.Fprintf(call, "POST /source HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n", token)
	return call
}

func (c *sourceCall) expect(what string, want int) {
	c.t.Helper()
	response, err := http.ReadResponse(c.answers, nil)
	must(c.t, err)
	if response.StatusCode != want {
		c.t.Fatalf("%s got %d, want %d", what, response.StatusCode, want)
	}
}

// finish sends one chunk, and ends the body.
func (c *sourceCall) finish() {
	io.WriteString(c.body, chunkRecord(1000))
	c.body.Close()
	io.WriteString(c, "\r\n")
}

func TestAnOlderPostIsRefusedAfterANewerOneHasLeft(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	older := callAsSource(t, origin.HTTP, origin.Token)
	older.expect("the older call", http.StatusContinue)
	postSeconds(t, origin, 1000)
	older.finish()
	older.expect("the older call", http.StatusConflict)
}

func TestAPostThatWasLetInBeforeItsTokenWasReplacedIsRefused(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	idle := callAsSource(t, backup.HTTP, first.Token)
	idle.expect("the call", http.StatusContinue)
	replaceSecrets(t, first)
	eventually(t, "the new token", func() bool { return backup.takesToken(newToken) })
	idle.finish()
	idle.expect("the call with the old token", http.StatusUnauthorized)
}

func TestATokenFromAnEarlierHoldWaitsLikeTheSharedOne(t *testing.T) {
	t.Parallel()
	origin, _, _ := startHeld(t)
	leaked := origin.keepSecrets().Token
	replaceSecretsInACopy(t, origin).stop()
	snapshot := origin.rebooted().startAgain()
	if snapshot.takesToken(leaked) || !snapshot.takesToken(snapshot.Token) {
		t.Error("the token that was replaced works again, or the one of this start does not")
	}
}

func TestASnapshotFromTheTimeOfAHoldBringsBackNoPrintedToken(t *testing.T) {
	t.Parallel()
	origin, _, _ := startHeld(t)
	replaceSecretsInACopy(t, origin).stop()
	if origin.rebooted().startAgain().takesToken(origin.Token) {
		t.Error("the token that was replaced works again")
	}
}

func TestAConsoleThatIsOpenThroughAHoldKeepsItsToken(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t), "--http", ownPort(t))
	viewer, console := startViewer(t, origin.Link), openConsole(origin)
	origin.awaitHadPeers()
	viewer.kill()
	origin.restart()
	console.waitText("unlock-result", "earlier peers")
	viewer.startAgain()
	eventually(t, "the console to unlock", func() bool { return eval[bool](console, `document.getElementById("unlock").hidden`) })
}

// heldKeys says of each telescope whether its key is refused.
func (n *node) heldKeys() map[string]bool {
	var s struct {
		Telescopes []struct {
			Name    string
			KeyHeld bool `json:"key_held"`
		}
	}
	n.getJSON("/status", &s)
	held := map[string]bool{}
	for _, telescope := range s.Telescopes {
		held[telescope.Name] = telescope.KeyHeld
	}
	return held
}

func TestOnlyAnEarlierPeerReleasesTheTelescopesThatTheOperatorHasNotKept(t *testing.T) {
	t.Parallel()
	origin, earlier, _ := startHeld(t, "--telescope", "ship")
	origin.keepSecrets()
	record := func() string { return textOf(t, filepath.Join(origin.Data, "broadcast.json")) }
	knownPeers := func() int {
		_, rest, _ := strings.Cut(record(), `"known_peers"`)
		list, _, _ := strings.Cut(rest, "]")
		return strings.Count(list, ",") + 1
	}
	startViewer(t, origin.Link)
	eventually(t, "the origin to record the newcomer", func() bool { return knownPeers() == 2 })
	if time.Sleep(time.Second); !origin.heldKeys()["ship"] {
		t.Fatal("a newcomer has answered for the telescope")
	}
	earlier.startAgain()
	eventually(t, "the earlier viewer to answer for it", func() bool { return !origin.heldKeys()["ship"] })
}

func TestATelescopeThatAnOutdatedKeeperBringsAfterTheOperatorsWordIsHeld(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	keepers := startKeepers(t, origin, 3)
	origin.waitForThreeKeepers()
	origin.control("add-telescope", `{"name":"leakyship"}`, http.StatusNoContent)
	eventually(t, "a keeper to have the telescope", func() bool { return keeperHas(keepers[0], "leakyship") })
	keepers[0].stop()
	origin.control("remove-telescope", `{"name":"leakyship"}`, http.StatusNoContent)
	for _, n := range append(keepers[1:], origin) {
		n.stop()
	}
	restored := origin.rebooted().startAgain("--data", folderWithKeyOf(t, origin)).keepSecrets()
	restored.control("add-telescope", `{"name":"east"}`, http.StatusNoContent)
	keepers[0].startAgain()
	eventually(t, "the keeper to bring the telescope", func() bool { _, listed := restored.heldKeys()["leakyship"]; return listed })
	if held := restored.heldKeys(); !held["leakyship"] || held["east"] {
		t.Errorf("the keys that are held: %v", held)
	}
}

func TestABackupThatStartsAfterTheFirstHasDiedTakesTheEncoderOnAViewersWord(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	backup.awaitHadPeers()
	eventually(t, "the seal", func() bool {
		names, _ := os.ReadDir(filepath.Join(backup.Data, "archive/seal"))
		return len(names) == 2
	})
	backup.stop()
	viewer := startViewer(t, first.Link)
	publish(t, first.RTMPURL)
	viewer.waitState("live")
	first.kill()
	backup = backup.startAgain()
	eventually(t, "the viewer to answer for the backup's disk", func() bool { return backup.takesToken(first.Token) })
}

func TestAViewerOfTheSmallPictureAnswersForARestartedOrigin(t *testing.T) {
	t.Parallel()
	origin, _, shared := startHeld(t)
	publish(t, origin.keepSecrets().RTMPURL)
	viewer := startViewer(t, origin.Link, "--save-data")
	eventually(t, "the small picture", func() bool {
		var s struct{ Showing struct{ State string } }
		viewer.getJSON("/status", &s)
		return s.Showing.State == "live"
	})
	origin = origin.restart()
	eventually(t, "that viewer to answer for the token", func() bool { return origin.takesToken(shared) })
}

func TestThePassMakesNoServerTheOperatorsWhileTheSecretsAreHeld(t *testing.T) {
	t.Parallel()
	first := startOrigin(t, "--listen", ownPort(t))
	pass := first.serverPass()
	first.stop()
	restored := first.rebooted().startAgain("--data", folderWithKeyOf(t, first))
	startRelay(t, restored.Link, "stranger", "--pass", pass)
	var s struct{ Fleet fleet.Status }
	listed := func() bool { restored.getJSON("/status", &s); return len(s.Fleet.Servers) == 1 }
	if eventually(t, "the server", listed); s.Fleet.Servers[0].Own {
		t.Fatal("it is listed as the operator's")
	}
	restored.keepSecrets()
	eventually(t, "the operator's word to count", func() bool { return listed() && s.Fleet.Servers[0].Own })
}

// takeSnapshot returns a function that puts a folder's files back in place, so that the folder does not pass for a copy.
func takeSnapshot(t *testing.T, folder string) (rollBack func()) {
	then := filesIn(t, folder)
	return func() {
		now := filesIn(t, folder)
		for name := range now {
			if _, had := then[name]; !had {
				must(t, os.Remove(filepath.Join(folder, name)))
			}
		}
		for name, text := range then {
			if present, has := now[name]; !has || present != text {
				must(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
			}
		}
	}
}

func TestASnapshotsUsualReopenFlagWaitsForKeepersThatAreOff(t *testing.T) {
	t.Parallel()
	snapshot := startOrigin(t, "--listen", ownPort(t))
	keepers := startKeepers(t, snapshot, 3)
	snapshot.waitForThreeKeepers()
	snapshot.awaitHadPeers()
	snapshot.stop()
	rollBack := takeSnapshot(t, snapshot.data)
	later := snapshot.startAgain("--reopen")
	eventually(t, "the flag to be used", func() bool { return later.hasDecided("reopen-flag") })
	later.control("end", "", http.StatusNoContent)
	later = replaceSecrets(t, later)
	for _, keeper := range keepers {
		waitForSealedSecrets(t, keeper) // and so the end, which came before
	}
	for _, n := range append(keepers, later) {
		n.stop()
	}
	rollBack()
	snapshot = snapshot.rebooted().startAgain("--reopen")
	time.Sleep(65 * time.Second) // the length of their absence
	for _, keeper := range keepers {
		keeper.startAgain()
	}
	snapshot.waitState("ended")
}
