package census

import (
	"iter"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// batchesIn yields the counts that a viewer with no parent has sent, as far as they are of use at this time on the origin's clock.
// A waiter counts in the seconds that began during its wait.
func batchesIn(now unit.Instant, m *wire.Ask) iter.Seq[wire.Batch] {
	return func(yield func(wire.Batch) bool) {
		for _, b := range m.Batches {
			if current(b.Second, secondOf(now)) && !yield(b) {
				return
			}
		}
		if m.Waiter == nil {
			return
		}
		for second := secondOf(now.Add(-min(m.Waiter.Waited, tuning.CountLife))) + 1; second <= secondOf(now); second++ {
			if !yield(wire.Batch{ID: m.Waiter.ID, Tally: wire.Tally{Second: second, People: wire.People{Queued: 1}}}) {
				return
			}
		}
	}
}

// maxTaken bounds the batches that a server takes for one second.
const maxTaken = 1 << 15

// taken is the IDs of one second's batches that a server has added to its own count.
type taken struct {
	second uint32
	ids    map[uint32]bool
}

// ReceiveAsk has a server take the counts of a viewer that has no parent, and pass them on with its own.
func (r *Relay) ReceiveAsk(origin unit.Instant, m *wire.Ask) {
	for b := range batchesIn(origin, m) {
		if r.taken == nil {
			r.taken = new([wire.MaxTallies]taken)
		}
		t := &r.taken[b.Second%wire.MaxTallies]
		if t.ids == nil || t.second != b.Second {
			*t = taken{b.Second, map[uint32]bool{}}
		}
		if !t.ids[b.ID] && len(t.ids) < maxTaken {
			t.ids[b.ID] = true
			r.held.add(b.Tally)
		}
	}
}
