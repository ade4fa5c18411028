package sim

import (
	"runtime"
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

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
		for _, v := range o.Report.Violations {
			t.Errorf("umbra-lab replay --small=false --lines %d: %v", o.Report.Seed, v)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if t.Log(totals); totals.Played < leastPlayed {
		t.Errorf("want at least %d chunks played", leastPlayed)
	}
	if totals.CostlyEvictions > seeds/10 {
		t.Errorf("%d evictions cost a second", totals.CostlyEvictions)
	}
}

func TestNoViewerOnAPoorLineLosesToAJoiner(t *testing.T) {
	seen := firstShowing(t, scenario.RandomLines, 822343, 200, breachOf(check.LostToJoiner))
	knownbug.Open(t, "In a small audience on poor lines with room short, a viewer can lose seconds while a joiner is let in.", seen)
}
