package sim

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"umbra/lab/check"
	"umbra/lab/invariant"
	"umbra/lab/scenario"
)

// openUnderRandomFaults are the violations that are known issues. Each has a test of its own that is expected to fail.
var openUnderRandomFaults = []string{check.LostToJoiner, invariant.SentAway, NotBack}

// These are the seeds of the other sweeps, with the small picture on, as it is by default.
// A violation fails the test unless it is a known issue, and so do known issues in over one schedule in thirty.
func TestRandomSchedulesWithBothPictures(t *testing.T) {
	if testing.Short() || raceDetector || runtime.GOMAXPROCS(0) < 4 {
		t.Skip("SKIPPED: it needs four cores, and neither -short nor -race")
	}
	t.Parallel()
	var open []string
	schedules := 0
	for _, sweep := range []struct {
		flag     string
		generate func(uint64) *scenario.Scenario
		first    uint64
		count    int
	}{{"--lines ", scenario.RandomLines, 1, 200}, {"--backup ", scenario.RandomBackup, 2, 30}, {"", scenario.Random, 2, 110}} {
		generate := func(seed uint64) *scenario.Scenario { return scenario.WithSmall(sweep.generate(seed)) }
		err := RunRandom(t.Context(), generate, sweep.first, sweep.count, runtime.GOMAXPROCS(0), nil, func(o Outcome) {
			for i, v := range o.Report.Violations {
				found := fmt.Sprintf("umbra-lab replay %s%d: %v", sweep.flag, o.Report.Seed, v)
				if !slices.Contains(openUnderRandomFaults, v.Kind) {
					t.Error(found)
				} else if i == 0 {
					open = append(open, found)
				}
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		schedules += sweep.count
	}
	for _, found := range open {
		t.Log(found)
	}
	if len(open) > schedules/30 {
		t.Errorf("the known issues show in %d of %d schedules", len(open), schedules)
	}
}
