package sim

import (
	"runtime"
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

// failingLines names each of the schedules below that shows a known issue, with its violation. Any other violation fails
// the test, and so does an entry that no longer shows. A change to the tree moves these faults to other seeds: trace a
// new one before you name it here, and compare the totals of some thousands of seeds with those in docs/figures.md.
var failingLines = map[uint64]string{
	191: check.LostToJoiner, // journal/bug-joiner-beside-a-late-child.md has the trace
}

// On these seeds the second release, b90d308, had lost-to-joiner in 13 schedules, and played 307,349 chunks.
func TestTotalsOverSchedulesWithHomeLines(t *testing.T) {
	if testing.Short() || raceDetector || runtime.GOMAXPROCS(0) < 4 {
		t.Skip("SKIPPED: it needs four cores, and neither -short nor -race")
	}
	t.Parallel()
	const seeds, leastPlayed = 200, 307_349
	var totals Totals
	err := RunRandom(t.Context(), scenario.RandomLines, 1, seeds, runtime.GOMAXPROCS(0), nil, func(o Outcome) {
		totals.Add(o)
		seed := o.Report.Seed
		for _, v := range o.Report.Violations {
			if v.Kind != failingLines[seed] {
				t.Errorf("umbra-lab replay --lines %d: %v", seed, v)
			}
		}
		if kind, named := failingLines[seed]; named && breachOf(kind)(o.Report) == nil {
			t.Errorf("seed %d no longer has %s, so take it out of failingLines", seed, kind)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if t.Log(totals); totals.Played < leastPlayed {
		t.Errorf("want at least %d chunks played", leastPlayed)
	}
}

func TestNoViewerOnAPoorLineLosesToAJoiner(t *testing.T) {
	seen := firstShowing(t, scenario.RandomLines, 822343, 200, breachOf(check.LostToJoiner))
	knownbug.Open(t, "In a small audience on poor lines with room short, a viewer can lose seconds while a joiner is let in.", seen)
}
