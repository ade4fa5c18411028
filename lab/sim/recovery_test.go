package sim

import (
	"path/filepath"
	"testing"

	"umbra/lab/scenario"
)

func TestHardSchedulesRecoverInTime(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	paths, _ := filepath.Glob("../../scenarios/recovery/*.toml")
	if len(paths) == 0 {
		t.Fatal("scenarios/recovery is empty")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(path)
			if err != nil {
				t.Fatal(err)
			}
			r := play(t, s, Options{Workers: 1})
			if !DemandRecovery(s, r) {
				t.Error("the crowd was too short of room for recovery to be demanded")
			}
			for _, v := range r.Violations {
				t.Error(v)
			}
		})
	}
}

// In this schedule two holders restart on old disks between their acks and the arrival of the entry, and the third's copy rots.
func TestAcksThatHaveGrownStaleArchiveNothing(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	err := RunRandom(t.Context(), scenario.Random, 101652, 1, 1, nil, func(o Outcome) {
		for _, v := range o.Report.Violations {
			t.Error(v)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
