package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"umbra/internal/app/sender"
	"umbra/internal/archive"
)

func TestTheArchiveIsClosedOnlyOnceASenderHasDeliveredTheShow(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link)
	}
	line := newDroppingLine(t, origin)
	east := startNode(t, umbra(t, "send", line.link, "--key", keyIn(origin.RTMPURL), "--json", "--rtmp", anyPort))
	numberedCamera(t, 0, east.RTMPURL)
	awaitSender(east.process, sender.Live)
	line.down.Store(true)
	eventually(t, "a backlog", func() bool { return senderStatus(east.process).Seconds > 8 })
	origin.control("end", "", 204)
	console := openConsole(origin)
	console.waitText("owing", "silent")
	console.refuseText("at-risk", "Nothing is at risk")
	closing := func() *process { return start(t, umbra(t, "archive", "close", "--data", origin.data)) }
	if p := closing(); p.wait() != 1 || !strings.Contains(p.stderr.String(), "--give-up") {
		t.Fatalf("with the sender cut off, close says: %s", p.stderr.String())
	}

	line.down.Store(false)
	eventually(t, "the archive to be closed, though the camera runs on", func() bool { return closing().wait() == 0 })
	if frames := len(exportedNumbers(t, origin.Link)); frames < 8*clipFPS {
		t.Errorf("the export has %d frames", frames)
	}
	origin.control("mark", `{"name":"Second contact"}`, 400)
	origin.control("unmark", `{"name":"Second contact"}`, 400)
}

func TestASenderOnAnotherCardAtTheSamePathSettlesNothing(t *testing.T) {
	t.Parallel()
	origin, card := startOrigin(t), filepath.Join(t.TempDir(), "card")
	send := func() *node {
		n := startNode(t, umbra(t, "send", origin.Link, "--key", keyIn(origin.RTMPURL), "--json", "--data", card, "--rtmp", anyPort))
		awaitSender(n.process, sender.NoEncoder)
		return n
	}
	owing := func() bool {
		var status struct{ Archive archive.Status }
		origin.getJSON("/status", &status)
		return len(status.Archive.Origin.Owing) > 0
	}
	first := send()
	numberedCamera(t, 0, first.RTMPURL)
	eventually(t, "the sender to owe something", owing)
	first.kill()
	must(t, os.Rename(card, card+"-in-a-pocket"))
	if code := send().stop(); code != 0 || !owing() {
		t.Errorf("the second sender exited with %d, and the origin waits for the first: %v", code, owing())
	}
}
