package e2e

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/tree/decision"
)

// folder returns the data folder that a node was last started with.
func (n *node) folder() string {
	folder := n.data
	for i, arg := range n.cmd.Args {
		if arg == "--data" { // the last one counts
			folder = n.cmd.Args[i+1]
		}
	}
	return folder
}

// hasDecided reports whether an origin's folder has a decision of a kind.
func (n *node) hasDecided(kind string) bool { return !n.lastDecided(kind).IsZero() }

// lastDecided returns the date of the latest decision of a kind in an origin's folder, or zero.
func (n *node) lastDecided(kind string) time.Time {
	text, _ := os.ReadFile(filepath.Join(n.folder(), "programme.json"))
	var file struct {
		Record struct{ Decisions []decision.Decision }
	}
	json.Unmarshal(text, &file) // there may be no file yet
	for _, d := range file.Record.Decisions {
		if d.Key.Kind() == kind {
			return time.Unix(0, int64(d.At))
		}
	}
	return time.Time{}
}

func TestAUsualReopenFlagUndoesNoEndThatItsFolderHasMissed(t *testing.T) {
	for _, disk := range []string{"the key alone", "a copy from before the flag"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			first, backup := startPair(t)
			backup.waitActing(false)
			first.control("end", "", http.StatusNoContent)
			eventually(t, "the seal", func() bool { names, _ := os.ReadDir(filepath.Join(first.data, "archive/seal")); return len(names) == 2 })
			first.stop()
			restored := t.TempDir()
			if disk == "the key alone" {
				must(t, os.WriteFile(filepath.Join(restored, "origin.key"), []byte(filesIn(t, first.data)["origin.key"]), 0o600))
			} else {
				restored = copyOfFolder(t, first)
			}
			first = first.startAgain("--reopen")
			eventually(t, "the reopening", func() bool { return !backup.warns("ended") && backup.hasDecided("reopen-flag") })
			backup.control("end", "", http.StatusNoContent)
			first.stop()

			backup.control("programme", `{"title":"Over"}`, http.StatusNoContent)
			first = first.startAgain("--reopen", "--data", restored)
			waitDecided("2 Mbps Over", first)
			first.control("programme", `{"title":"Still over"}`, http.StatusNoContent)
			waitDecided("2 Mbps Still over", backup)
			if !first.warns("ended") || !backup.warns("ended") {
				t.Error("the broadcast is open again")
			}
		})
	}
}

func TestANewReopenFlagTakesBackAnEndThatWasMadeAtTheOtherOrigin(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	first.stop()
	backup.control("end", "", http.StatusInsufficientStorage) // it is in effect, but nobody else has it
	first = first.startAgain("--reopen")
	eventually(t, "the reopening", func() bool { return !backup.warns("ended") && !first.warns("ended") })
}

func TestAReopenFlagBesideTheKeyAloneOutranksAViewerOfTheEnd(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	feed(t, origin, 'a')
	viewer := startViewer(t, origin.Link)
	viewer.waitState("live")
	origin.control("end", "", http.StatusNoContent)
	viewer.waitState("ended")
	origin.kill()
	origin = origin.startAgain("--data", folderWithKeyOf(t, origin), "--reopen")
	feed(t, origin, 'b')
	viewer.waitState("live")
}

// reopenAfterAMissedEnd ends a show at the backup alone, and stops that. It then starts the first origin with a new --reopen.
func reopenAfterAMissedEnd(t *testing.T, disk string) (first, stoppedBackup *node) {
	first, backup := startPair(t)
	backup.waitActing(false)
	eventually(t, "the seal", func() bool { names, _ := os.ReadDir(filepath.Join(first.data, "archive/seal")); return len(names) == 2 })
	first.stop()
	backup.control("end", "", http.StatusInsufficientStorage) // it is in effect, but nobody else has it
	backup.stop()
	folder := first.data
	switch disk {
	case "a copy":
		folder = copyOfFolder(t, first)
	case "the key alone":
		folder = folderWithKeyOf(t, first)
	}
	first = first.startAgain("--reopen", "--data", folder)
	first.control("programme", `{"title":"Second night"}`, http.StatusNoContent)
	return first, backup
}

// waitBothOpen waits until a backup that had an old end has taken the reopening, and the first origin's folder has all that came before.
func waitBothOpen(first, backup *node) {
	first.t.Helper()
	waitDecided("2 Mbps Second night", backup)
	eventually(first.t, "both origins to be open", func() bool { return !backup.warns("ended") && !first.warns("ended") && first.hasDecided("reopen-flag") })
}

// endedByTheBackup starts the backup during a reopened show. It fails if the first origin carried out the old end, however briefly.
// Viewers can miss so short an end, but taking it back always leaves a time off air that lasts until then.
func endedByTheBackup(t *testing.T, disk string) error {
	first, backup := reopenAfterAMissedEnd(t, disk)
	onAir := time.Now()
	if waitBothOpen(first, backup.startAgain()); first.lastDecided("off-air").After(onAir) {
		return errors.New("the first origin went off air on the backup's old end")
	}
	return nil
}

func TestABackupsOldEndDoesNotInterruptAReopenedShow(t *testing.T) {
	t.Parallel()
	must(t, endedByTheBackup(t, "its own"))
}

func TestABackupsOldEndDoesNotInterruptAShowReopenedInARestoredFolder(t *testing.T) {
	for _, disk := range []string{"a copy", "the key alone"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			must(t, endedByTheBackup(t, disk))
		})
	}
}

func TestAReopeningOutlastsAnEarlyRestart(t *testing.T) {
	for _, disk := range []string{"its own", "a copy", "the key alone"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			first, backup := reopenAfterAMissedEnd(t, disk)
			first.stop()
			waitBothOpen(first.startAgain(), backup.startAgain())
		})
	}
}
