package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/sender"
	"umbra/internal/app/sender/spool"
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
	first := send()
	numberedCamera(t, 0, first.RTMPURL)
	eventually(t, "the sender to owe something", origin.isOwed)
	first.kill()
	must(t, os.Rename(card, card+"-in-a-pocket"))
	if code := send().stop(); code != 0 || !origin.isOwed() {
		t.Errorf("the second sender exited with %d, and the origin waits for the first: %v", code, origin.isOwed())
	}
}

func TestASenderThatHoldsNothingSaysSoWhenItIsRunAgain(t *testing.T) {
	t.Parallel()
	origin, folder := startOrigin(t), t.TempDir()
	line := newDroppingLine(t, origin)
	send := func(rtmp string) *node {
		return startNode(t, umbra(t, "send", line.link, "--key", keyIn(origin.RTMPURL), "--json", "--data", folder, "--rtmp", rtmp))
	}
	first := send(anyPort)
	eventually(t, "the origin to hear the sender", origin.hasHeardSender)
	first.kill()
	eventually(t, "the origin to wait for the sender", origin.isOwed)

	line.down.Store(true)
	if again := send("off"); again.wait() != 0 || !strings.Contains(again.stderr.String(), "no origin has heard") {
		t.Errorf("with its line down, the sender says: %s", again.stderr.String())
	}
	line.down.Store(false)
	if again := send("off"); again.wait() != 0 {
		t.Errorf("the sender failed: %s", again.stderr.String())
	}
	eventually(t, "the origin to wait for nobody", func() bool { return !origin.isOwed() })
}

func TestASenderWhoseTapesWereDeletedSaysThatItHoldsNothing(t *testing.T) {
	t.Parallel()
	origin, folder := startOrigin(t), t.TempDir()
	send := func(rtmp string) *node {
		return startNode(t, umbra(t, "send", origin.Link, "--key", keyIn(origin.RTMPURL), "--json", "--data", folder, "--rtmp", rtmp))
	}
	first := send(anyPort)
	eventually(t, "the origin to hear the sender", origin.hasHeardSender)
	first.kill()
	eventually(t, "the origin to wait for the sender", origin.isOwed)
	must(t, os.RemoveAll(filepath.Join(folder, spool.Folder)))
	if again := send("off"); again.wait() != 0 {
		t.Errorf("the sender failed: %s", again.stderr.String())
	}
	eventually(t, "the origin to wait for nobody", func() bool { return !origin.isOwed() })
}

func TestAnEncoderThatRunsOnAfterTheEndOwesNeitherOrigin(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	startKeepers(t, first, 3)
	east := startNode(t, umbra(t, "send", first.Link, "--key", keyIn(first.RTMPURL), "--json", "--rtmp", anyPort))
	numberedCamera(t, 0, east.RTMPURL)
	awaitSender(east.process, sender.Live)
	eventually(t, "the backup to hear the sender", backup.hasHeardSender)
	eventually(t, "the backup to wait for the sender", backup.isOwed)
	first.control("end", "", 204)
	// The backup hears the sender ten times a second, and none of those words may bring the debt back.
	lastOwed := time.Now()
	eventually(t, "the backup to wait for nobody for 3 s", func() bool {
		if backup.isOwed() {
			lastOwed = time.Now()
		}
		return time.Since(lastOwed) > 3*time.Second
	})
	eventually(t, "the archive to be closed", func() bool { return start(t, umbra(t, "archive", "close", "--data", first.data)).wait() == 0 })
}

func (n *node) hasHeardSender() bool {
	var status struct{ Senders []any }
	n.getJSON("/status", &status)
	return len(status.Senders) > 0
}

// isOwed reports whether an origin waits for anybody before the archive can be closed.
func (n *node) isOwed() bool {
	var status struct{ Archive archive.Status }
	n.getJSON("/status", &status)
	return len(status.Archive.Origin.Owing) > 0
}
