package chunk

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
)

func TestALaterRunRepeatsByPlaceUnlessItsCountIsOff(t *testing.T) {
	last := Moment{Number(3, 50), unit.Instant(time.Hour)}
	for name, c := range map[string]struct {
		epoch, place uint32
		later        time.Duration
		want         bool
	}{
		"the same second, fed late":     {4, 50, 900 * time.Millisecond, true},
		"the next second, fed early":    {4, 51, 100 * time.Millisecond, false},
		"an earlier second":             {4, 47, -3 * time.Second, true},
		"it missed a minute, and is on": {4, 10, time.Second, false},
		"the last run missed a minute":  {4, 110, 0, true},
		"the same run":                  {3, 51, 0, false},
	} {
		if got := (Moment{Number(c.epoch, c.place), last.Time.Add(c.later)}).Repeats(last); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
