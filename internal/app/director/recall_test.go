package director

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/decision"
)

const firstDecided, notesSigned unit.Instant = 1e18 - 100, 1e18

// notesOf returns those of a run at 4 Mbps with these decisions.
func notesOf(set decision.Set) *chunk.Slice {
	signer := chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	return signer.Slice(chunk.SliceHeader{Time: notesSigned, Rate: 4 * unit.Mbps, Marks: chunk.Notes}, newDirector(Config{}, set).Notes(""), nil)
}

// recalledFrom returns what viewers show a restored origin of that run.
func recalledFrom(set decision.Set) []decision.Decision {
	notes := notesOf(set)
	return append(missed(notes, decision.Set{}, Flags{Upload: 60 * unit.Mbps}), recalled(notes, Flags{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps})...)
}

// mergeWithBackup returns what an origin has that recalls 4 Mbps and the title "Recalled", and then meets a backup with decisions from another time.
func mergeWithBackup(decidedAt unit.Instant) decision.Set {
	first := draft{now: firstDecided}
	first.put(titleKey, "Recalled")
	backup := draft{now: decidedAt}
	backup.put(titleKey, "Backup's")
	backup.put(decision.Rate, decision.RateValue(2*unit.Mbps))
	return backup.Merge(recalledFrom(first.Set)...)
}

func TestARateThatViewersRecallHoldsOverEarlierDecisionsOnly(t *testing.T) {
	if earlier, later := mergeWithBackup(notesSigned-1).Rate(), mergeWithBackup(notesSigned+1).Rate(); earlier != 4*unit.Mbps || later != 2*unit.Mbps {
		t.Errorf("the rate is %v after an earlier decision, and %v after a later one", earlier, later)
	}
}

// The title that viewers have may be older than the backup's, if the two were parted, or newer, if the backup was off.
func TestATitleThatViewersRecall(t *testing.T) {
	t.Run("undoes no decision that its origin had missed", func(t *testing.T) {
		if title := mergeWithBackup(notesSigned - 1).Get(titleKey).Value; title != "Backup's" {
			t.Errorf("it is %q", title)
		}
	})
	t.Run("holds over one that it replaced", func(t *testing.T) {
		if title := mergeWithBackup(firstDecided - 1).Get(titleKey).Value; title != "Recalled" {
			t.Errorf("it is %q", title)
		}
	})
}

func TestViewersRecallWhatWasMovedClearedAndRemoved(t *testing.T) {
	d := draft{now: firstDecided}
	d.putProgramme(programme{Title: "Old", StartsMS: 5, Markers: []marker{{"C1", 7}, {"C2", 9}}})
	d.put(telescopeKey("ship"), "ship")
	backup := d.Set
	d.putProgramme(programme{Markers: []marker{{"C1", 8}}})
	d.put(markerKey("C2"), "")
	d.put(telescopeKey("ship"), "")
	if got := backup.Merge(recalledFrom(d.Set)...); string(programmeOf(got, 0).notes()) != string(d.programme().notes()) || got.Values(telescopeKind) != nil {
		t.Errorf("the two origins have %v", got.All())
	}
}

func TestARateInAnotherRunsNotes(t *testing.T) {
	rate := func(mbps unit.Rate, basis decision.Basis, at unit.Instant) decision.Set {
		return decision.Set{}.Merge(decision.Decision{Key: decision.Rate, Value: decision.RateValue(mbps * unit.Mbps), Basis: basis, At: at})
	}
	for name, c := range map[string]struct {
		own, theirs decision.Set
		want        unit.Rate
	}{
		"raises one that it replaced":            {rate(1, decision.Decided, 1), rate(3, decision.Decided, 2), 3},
		"replaces a new backup's":                {rate(2, decision.AssumedByBackup, 9), rate(3, decision.Assumed, 2), 3},
		"undoes no lowering that its run missed": {rate(1, decision.Decided, 3), rate(3, decision.Decided, 2), 1},
		"lowers no flag that may be new":         {rate(3, decision.Assumed, 9), rate(1, decision.Decided, 2), 3},
		"is not taken beyond the upload":         {rate(1, decision.Decided, 1), rate(9, decision.Decided, 2), 1},
	} {
		if got := c.own.Merge(missed(notesOf(c.theirs), c.own, Flags{Upload: 10 * unit.Mbps})...).Rate(); got != c.want*unit.Mbps {
			t.Errorf("it %s, but the rate is %v", name, got)
		}
	}
}

func TestNotesFitWhateverIsDecided(t *testing.T) {
	d := draft{now: firstDecided}
	for i := range 100 {
		d.put(markerKey(fmt.Sprint(i)), timedValue(7, strings.Repeat("é", i%maxMarkerName)))
		if size := len(newDirector(Config{}, d.Set).Notes(strings.Repeat("🔭", 40))); size > slicer.MaxNotes {
			t.Fatalf("with %d markers they have %d bytes", i+1, size)
		}
	}
}
