package membership

import (
	"slices"
	"testing"
	"time"
)

func TestRivalsAreCalledUntilOneGivesWay(t *testing.T) {
	const second = time.Second
	r, old, successor := newRoster(), recordOf(1, 1, 1), recordOf(2, 1, 1)
	for _, rec := range []*Record{old, successor, recordOf(3, 2, 1)} {
		r.Add(0, rec, 0)
	}
	now := time.Duration(0)
	calls := func(until time.Duration, hostIsUp bool) (at []time.Duration) {
		for ; now < until; now += second {
			if hostIsUp {
				r.Reached(now, successor.Key)
			}
			for _, group := range r.Rivals(now, 10*second, second, 8) {
				if at = append(at, now/second); len(group) != 2 {
					t.Fatalf("%d keepers are rivals", len(group))
				}
				r.Missed(now, old.Key)
			}
		}
		return at
	}
	if at := calls(100*second, true); !slices.Equal(at, []time.Duration{0, 1, 3, 7, 15, 31, 63, 95}) {
		t.Errorf("with nothing settled, called at %d", at)
	}
	if at := calls(200*second, false); at != nil {
		t.Errorf("with the whole host asleep, called at %d", at)
	}
	r.Displace(now, old.Key)
	keepers, _ := r.View(now, nil)
	for _, k := range keepers {
		if k.Open != (k.Key != old.Key) {
			t.Errorf("after one gave way: %+v", k)
		}
	}
	if at := calls(300*second, true); at != nil {
		t.Errorf("with all settled, called at %d", at)
	}
	r.Add(now, old, 0) // hearsay
	if at := calls(301*second, true); len(at) != 1 {
		t.Error("hearsay brought it back unchecked")
	}
}
