package sim

import (
	"runtime"
	"slices"
	"testing"

	"umbra/lab/check"
	"umbra/lab/scenario"
)

// This test keeps the tree from falling back. It does not show that promise 4 holds, since it allows a few breaches:
// `umbra-lab random --lines` allows none. On these seeds the second release, b90d308, had lost-to-joiner in 13 schedules, and played 307,349 chunks.
func TestTotalsOverSchedulesWithHomeLines(t *testing.T) {
	if testing.Short() || raceDetector || runtime.GOMAXPROCS(0) < 4 {
		t.Skip("SKIPPED: it needs four cores, and neither -short nor -race")
	}
	t.Parallel()
	const seeds, mostLostToJoiner, mostOthers, leastPlayed = 200, 6, 3, 305_000
	counted := []string{check.LostToJoiner, check.TreeMisreported, NotBack}
	var totals Totals
	err := RunRandom(t.Context(), scenario.RandomLines, 1, seeds, runtime.GOMAXPROCS(0), nil, func(o Outcome) {
		totals.Add(o)
		for _, v := range o.Report.Violations {
			if t.Logf("umbra-lab replay --lines %d: %v", o.Report.Seed, v); !slices.Contains(counted, v.Kind) {
				t.Errorf("seed %d has %s, which no schedule may have", o.Report.Seed, v.Kind)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if t.Log(totals); totals.LostToJoiner > mostLostToJoiner || totals.OtherViolations > mostOthers || totals.Played < leastPlayed {
		t.Errorf("want at most %d and %d schedules with violations, and %d chunks played", mostLostToJoiner, mostOthers, leastPlayed)
	}
}
