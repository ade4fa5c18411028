package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"umbra/internal/stream/chunk"
	"umbra/lab/knownbug"
)

// epoch is the highest that the origin knows of.
func (n *node) epoch() uint64 {
	var s struct{ Origin struct{ Run string } }
	n.getJSON("/status", &s)
	epoch, err := strconv.ParseUint(s.Origin.Run[:8], 16, 32)
	must(n.t, err)
	return epoch
}

// afterALeap gives a stopped backup, and a first origin that has only its key. That one leaps about a day ahead, so the clock does not take a later run past it.
func afterALeap(t *testing.T) (first, backup *node) {
	first, backup = startPair(t)
	backup.stop()
	first.stop()
	first = first.startAgain("--data", folderWithKeyOf(t, first))
	eventually(t, "the restored origin to choose its numbers", func() bool { return first.epoch() != 0 })
	return first, backup
}

// goOnAlone stops the first origin, has the stopped backup run the show, and returns an error if that numbers below the other.
func goOnAlone(t *testing.T, first, backup *node) error {
	earlier := first.epoch()
	first.stop()
	backup = backup.startAgain()
	feed(t, backup, 'b')
	startViewer(t, backup.Link).waitState("live")
	if later := backup.epoch(); later <= earlier {
		return fmt.Errorf("the second part has the epoch %d, and the first had %d", later, earlier)
	}
	return nil
}

func TestABackupThatStartsAloneNumbersAboveTheRunThatItStoodByFor(t *testing.T) {
	t.Parallel()
	first, backup := afterALeap(t)
	backup = backup.startAgain()
	eventually(t, "the backup to hear of them, and to write its record", func() bool {
		record, _ := os.ReadFile(filepath.Join(backup.Data, "broadcast.json"))
		var saved struct{ Record struct{ Seen uint64 } }
		return json.Unmarshal(record, &saved) == nil && uint64(chunk.EpochOf(saved.Record.Seen)) == first.epoch()
	})
	backup.stop()
	must(t, goOnAlone(t, first, backup))
}

func TestABackupThatMissedARunNumbersAboveIt(t *testing.T) {
	t.Parallel()
	first, backup := afterALeap(t)
	knownbug.Open(t, "If a backup was off while an origin that was restored from its key ran, and then starts with none of that run's viewers, the replay has its part first.", goOnAlone(t, first, backup))
}
