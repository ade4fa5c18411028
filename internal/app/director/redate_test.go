package director

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

func TestOnlyMarkersThatWereClickedFollowACorrectedClock(t *testing.T) {
	const clickedMS = 1_800_000_000_000
	at := unit.Instant(clickedMS * time.Millisecond)
	dr, clicks := draft{now: at}, map[decision.Key]click{}
	for _, name := range []string{"clicked", "typed since"} {
		dr.putMarker(0, name, timedValue(clickedMS, name))
		clicks[markerKey(name)] = click{timedValue(clickedMS, name), at}
	}
	dr.putMarker(0, "typed since", timedValue(clickedMS-5000, "typed since"))
	for _, ahead := range []time.Duration{0, time.Hour, time.Hour, -time.Minute} {
		dr = draft{Set: dr.Set}
		dr.redate(clicks, ahead)
		for name, want := range map[string]int64{"clicked": clickedMS + ahead.Milliseconds(), "typed since": clickedMS - 5000} {
			if got, _ := readTimed(dr.Get(markerKey(name)).Value); got != want {
				t.Errorf("with the right time %v ahead, %q is %d ms off", ahead, name, got-want)
			}
		}
	}
}
