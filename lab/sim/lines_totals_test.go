package sim

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

// Any breach of promise 4 here is an open bug. Until there is none, the totals keep the tree from falling back.
// On these seeds the second release, b90d308, had lost-to-joiner in 13 schedules, and played 307,349 chunks.
func TestTotalsOverSchedulesWithHomeLines(t *testing.T) {
	if testing.Short() || raceDetector || runtime.GOMAXPROCS(0) < 4 {
		t.Skip("SKIPPED: it needs four cores, and neither -short nor -race")
	}
	t.Parallel()
	const seeds, mostLostToJoiner, mostOthers, leastPlayed = 200, 6, 3, 305_000
	counted := []string{check.LostToJoiner, check.TreeMisreported, NotBack}
	var totals Totals
	var breaches []error
	err := RunRandom(t.Context(), scenario.RandomLines, 1, seeds, runtime.GOMAXPROCS(0), nil, func(o Outcome) {
		totals.Add(o)
		for _, v := range o.Report.Violations {
			if breaches = append(breaches, fmt.Errorf("umbra-lab replay --lines %d: %v", o.Report.Seed, v)); !slices.Contains(counted, v.Kind) {
				t.Errorf("seed %d has %s, which no schedule may have", o.Report.Seed, v.Kind)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	// About one schedule in seventy has it, so these may have none by chance.
	for first := uint64(1 + seeds); len(breaches) == 0 && first < 10*seeds; first += 50 {
		err := RunRandom(t.Context(), scenario.RandomLines, first, 50, runtime.GOMAXPROCS(0), nil, func(o Outcome) {
			if found := breachOf(check.LostToJoiner)(o.Report); found != nil {
				breaches = append(breaches, fmt.Errorf("umbra-lab replay --lines %d: %v", o.Report.Seed, found))
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	knownbug.Open(t, "In a small audience on poor lines with room short, a viewer can lose seconds while a joiner is let in.", errors.Join(breaches...))
	if t.Log(totals); totals.LostToJoiner > mostLostToJoiner || totals.OtherViolations > mostOthers || totals.Played < leastPlayed {
		t.Errorf("want at most %d and %d schedules with violations, and %d chunks played", mostLostToJoiner, mostOthers, leastPlayed)
	}
}
