package origin

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/decision"
	"umbra/lab/knownbug"
)

const notesSigned = unit.Instant(1e18)

// mergeWithBackup returns what an origin has that recalls 4 Mbps and the title "Recalled", and then meets a backup with decisions from another time.
func mergeWithBackup(decidedAt unit.Instant) decision.Set {
	signer := chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	notes := signer.Slice(chunk.SliceHeader{Time: notesSigned, Rate: 4 * unit.Mbps, Marks: chunk.Notes}, programme{Title: "Recalled"}.notes(), nil)
	backup := draft{now: decidedAt}
	backup.put(titleKey, "Backup's")
	backup.put(decision.Rate, decision.RateValue(2*unit.Mbps))
	return backup.Merge(recalled(notes, Config{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps})...)
}

func TestARateThatViewersRecallHoldsOverEarlierDecisionsOnly(t *testing.T) {
	if earlier, later := mergeWithBackup(notesSigned-1).Rate(), mergeWithBackup(notesSigned+1).Rate(); earlier != 4*unit.Mbps || later != 2*unit.Mbps {
		t.Errorf("the rate is %v after an earlier decision, and %v after a later one", earlier, later)
	}
}

// Notes do not say when their title was set. It may be older than the backup's, if the two were parted, or newer, if the backup was off.
func TestATitleThatViewersRecall(t *testing.T) {
	title := mergeWithBackup(notesSigned - 1).Get(titleKey).Value
	t.Run("undoes no decision that its origin had missed", func(t *testing.T) {
		if title != "Backup's" {
			t.Errorf("it is %q", title)
		}
	})
	t.Run("holds over one that it replaced", func(t *testing.T) {
		var seen error
		if title != "Recalled" {
			seen = fmt.Errorf("it is %q", title)
		}
		knownbug.Open(t, "With no keepers, a backup that was off brings back an old title if the first origin has been restored from its key.", seen)
	})
}
