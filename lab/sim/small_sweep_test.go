package sim

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"umbra/lab/check"
	"umbra/lab/invariant"
	"umbra/lab/knownbug"
	"umbra/lab/report"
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
	var totals Totals
	var dark []error
	schedules := 0
	for _, sweep := range []struct {
		flag     string
		generate func(uint64) *scenario.Scenario
		first    uint64
		count    int
	}{{"--lines ", scenario.RandomLines, 1, 200}, {"--backup ", scenario.RandomBackup, 2, 30}, {"", scenario.Random, 2, 110}} {
		generate := func(seed uint64) *scenario.Scenario { return scenario.WithSmall(sweep.generate(seed)) }
		err := RunRandom(t.Context(), judgingJoiners(generate), sweep.first, sweep.count, runtime.GOMAXPROCS(0), nil, func(o Outcome) {
			totals.Add(o)
			if seconds := darkAfterRecovery(generate(o.Report.Seed), o.Report); seconds > 0 {
				dark = append(dark, fmt.Errorf("umbra-lab replay %s%d has %d dark seconds long after its faults", sweep.flag, o.Report.Seed, seconds))
			}
			for i, v := range slices.DeleteFunc(slices.Clone(o.Report.Violations), isIdleOrphan) {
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
	t.Log(totals)
	for _, found := range open {
		t.Log(found)
	}
	if len(open) > schedules/30 {
		t.Errorf("the known issues show in %d of %d schedules", len(open), schedules)
	}
	if len(dark) > schedules/50 || totals.CostlyEvictions > schedules/8 {
		t.Errorf("viewers stay dark in %d schedules, and %d evictions cost a second", len(dark), totals.CostlyEvictions)
	}
	knownbug.Open(t, "When room is short, some viewers can have no picture for over 15 s, though the upload would carry the small one for all.", errors.Join(dark...))
}

// darkAfterRecovery returns the seconds without any picture from 15 s after the last fault or arrival on,
// if 85% of the safe slots would have carried the small picture for everybody since then.
func darkAfterRecovery(s *scenario.Scenario, r *report.Report) (dark int64) {
	calm := int(calmFrom(s, r)) + 1
	for _, second := range r.Timeline[min(calm, len(r.Timeline)):] {
		if float64(second.Running)*s.Stream.SmallMbps > 0.85*float64(second.SafeSlots)*s.Stream.Mbps {
			return 0
		}
		if second.AtS >= calm+recoveryLimit {
			dark += second.Dark
		}
	}
	return dark
}
