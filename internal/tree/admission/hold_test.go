package admission

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

func TestALiarCanOnlyDelayJoiners(t *testing.T) {
	const step, whole = 250 * time.Millisecond, 20 * time.Minute
	var h Hold
	var held, stretch, longest time.Duration
	for at := time.Duration(0); at < whole; at += step {
		now := unit.Instant(time.Hour).Add(at)
		h.Told(now)
		if h.Judge(now, true, 30); !h.On() {
			stretch = 0
			continue
		}
		held, stretch = held+step, stretch+step
		longest = max(longest, stretch)
	}
	if longest < tuning.TellLateFor || longest > tuning.MostHeld || held > whole/tuning.HeldOneIn+tuning.MostHeld {
		t.Errorf("joiners waited for %v in all, and for %v at a stretch", held, longest)
	}
}

func TestJoinersWaitOnlyInASmallAudienceThatIsShortOfRoom(t *testing.T) {
	for _, c := range []struct {
		shortAgo time.Duration
		people   uint32
		wait     bool
	}{{0, 30, true}, {5 * time.Second, 30, true}, {time.Minute, 30, false}, {0, tuning.SmallAudience, false}} {
		var h Hold
		now := unit.Instant(time.Hour)
		h.Judge(now.Add(-c.shortAgo), true, c.people)
		h.Told(now)
		if h.Judge(now, false, c.people); h.On() != c.wait {
			t.Errorf("%+v does not hold", c)
		}
	}
}
