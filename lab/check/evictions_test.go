package check

import (
	"testing"

	"umbra/lab/invariant"
)

func TestAnEvictionPassesOnlyIfNoOtherPlaceExisted(t *testing.T) {
	// evict has a relay send its child away at 20 s. Another viewer, under the origin or under that child, has a free slot for a time.
	evict := func(from, to float64, underChild bool) func(run) {
		return func(r run) {
			relay, child, other := r.watcher(58), r.watcher(58), r.watcher(58)
			r.attach(relay, 0, 0)
			r.attach(child, 0, relay)
			r.attach(other, 0, 0)
			if underChild {
				r.attach(other, 1, child)
			}
			r.Observe(Observation{Kind: SawRoom, Proc: other, At: at(from), Size: 1})
			r.Observe(Observation{Kind: SawRoom, Proc: other, At: at(to)})
			r.Observe(Observation{Kind: SawEviction, Proc: relay, At: at(20), Child: child})
		}
	}
	for _, record := range []recordCase{
		{"a slot was free throughout", invariant.SentAway, evict(10, 30, false)},
		{"it was taken during the search", "", evict(10, 18, false)},
		{"it came free only at the end", "", evict(19, 30, false)},
		{"it was below the child", "", evict(10, 30, true)},
	} {
		t.Run(record.name, func(t *testing.T) { record.judge(t, newRun()) })
	}
}

func TestOnlyEvictionsThatCostASecondAreCounted(t *testing.T) {
	r := newRun()
	relay, unharmed, harmed := r.watcher(58), r.watcher(58), r.watcher(19)
	r.outage(harmed)
	for _, child := range []ProcID{unharmed, harmed} {
		r.Observe(Observation{Kind: SawEviction, Proc: relay, At: at(23), Child: child})
	}
	if costly := r.finish().CostlyEvictions; costly != 1 {
		t.Errorf("%d are counted; want 1", costly)
	}
}
