package sim

import (
	"runtime"
	"testing"

	"umbra/lab/check"
	"umbra/lab/scenario"
)

func TestNothingFromOffAirIsPlayedOrArchivedUnderRandomFaults(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	err := RunRandom(t.Context(), scenario.RandomOffAir, 1, 12, runtime.GOMAXPROCS(0), nil, func(o Outcome) {
		for _, v := range o.Report.Violations {
			if v.Kind == check.OffAir || v.Kind == check.StaleReport || v.Kind == ReplayOmits {
				t.Errorf("seed %d: %+v", o.Report.Seed, v)
				return
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
