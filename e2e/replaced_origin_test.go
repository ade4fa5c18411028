package e2e

import (
	"net/http"
	"strings"
	"testing"
)

// showAtPair returns two origins with a source and a viewer.
func showAtPair(t *testing.T) (first, backup *node) {
	first, backup = startPair(t)
	feed(t, first, 'a')
	feed(t, backup, 'a')
	startViewer(t, first.Link).waitState("live")
	return first, backup
}

// starts counts how often an origin's process has been ready.
func (n *node) starts() int { return strings.Count(n.stdout.String(), `"event":"ready"`) }

// replaceFirst follows the manual: once the backup has the show, the first origin's command runs on the key alone, with --backup added.
func replaceFirst(t *testing.T, first, backup *node, more ...string) *node {
	first.kill()
	backup.waitActing(true)
	n := first.startAgain(append(more, "--http", ownPort(t), "--data", folderWithKeyOf(t, first), "--backup", first.Link)...)
	eventually(t, "it to start again in the other role", func() bool { return n.starts() == 2 })
	eventually(t, "the two to meet", func() bool { return n.pair().Present && backup.pair().Present })
	if !n.takesToken(n.Token) {
		t.Error("the token that it first printed does not work")
	}
	n.waitSecretsConfirmed()
	n.Token = first.Token
	return n
}

func TestAReplacementWithBackupTakesTheFirstOriginsRole(t *testing.T) {
	t.Parallel()
	first, backup := showAtPair(t)
	replacement := replaceFirst(t, first, backup)
	if replacement.pair().IsBackup || !backup.pair().IsBackup {
		t.Errorf("the two have %+v and %+v", replacement.pair(), backup.pair())
	}
	replacement.control("end", "", http.StatusNoContent)
	backup.stop()
	replacement.stop()
	if again := replacement.startAgain(); again.pair().IsBackup || !again.warns("ended") {
		t.Errorf("after a restart, it has %+v", again.pair())
	}
}

func TestAReplacementsUsualReopenFlagUndoesNoEnd(t *testing.T) {
	t.Parallel()
	first, backup := showAtPair(t)
	first.control("end", "", http.StatusNoContent)
	replacement := replaceFirst(t, first, backup, "--reopen")
	backup.control("programme", `{"title":"Over"}`, http.StatusNoContent)
	waitDecided("2 Mbps Over", replacement)
	if !replacement.warns("ended") || !backup.warns("ended") {
		t.Error("the broadcast is open again")
	}
}

func TestARepairedFirstOriginLeavesTheShowWithItsReplacement(t *testing.T) {
	t.Parallel()
	first, backup := showAtPair(t)
	third := ownPort(t)
	replacement := replaceFirst(t, first, backup, "--listen", third, "--advertise", third)
	feed(t, replacement, 'a')
	startViewer(t, replacement.Link).waitState("live") // it knows the new address, and so can report the next failure
	backup.kill()
	replacement.waitActing(true)
	replacement.waitState("live")
	repaired := first.startAgain("--http", ownPort(t))
	eventually(t, "one of them to change its role", func() bool { return repaired.starts()+replacement.starts() > 3 })
	eventually(t, "the two to meet", func() bool { return repaired.pair().Present })
	if !repaired.pair().IsBackup || replacement.starts() != 2 {
		t.Errorf("the two have %+v and %+v", repaired.pair(), replacement.pair())
	}
}

func TestAThirdOriginKeepsItsRole(t *testing.T) {
	t.Parallel()
	first, backup := showAtPair(t)
	third := startOrigin(t, "--backup", first.Link, "--data", folderWithKeyOf(t, first), "--listen", ownPort(t))
	played := arrivals(t, startViewer(t, first.Link))
	eventually(t, "five more seconds of the show", func() bool { return len(played()) > 5 })
	if starts := third.starts() + backup.starts(); starts > 6 { // a busy computer may silence the first origin for a moment
		t.Errorf("the two backups have started %d times", starts)
	}
}
