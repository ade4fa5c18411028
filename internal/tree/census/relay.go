package census

import (
	"iter"
	"math/rand/v2"
	"slices"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// Relay is a viewer's part of the count. It must not be copied once it is in use.
type Relay struct {
	// Device is added to each second in which the viewer is watching.
	Device wire.Devices
	// Gateway says that the viewer serves HLS.
	Gateway bool

	second  uint32  // the newest in which the viewer has counted itself
	held    tallies // not passed on yet
	repeat  bool    // the last Count has been sent only once
	batches []wire.Batch
	taken   *[wire.MaxTallies]taken // nil unless the viewer is a server
	awaited *Link                   // a child far down a long list that had not been heard from at the last look, or nil
	roll    roll
}

// Due reports whether a new second has begun at this time on the origin's clock, so that CountSelf must be called.
// A clock that is corrected a little backwards does not bring a second round again.
func (r *Relay) Due(origin unit.Instant) bool {
	now := secondOf(origin)
	return origin != 0 && (now > r.second || !current(r.second, now))
}

// CountSelf adds the viewer to the second that has begun.
func (r *Relay) CountSelf(origin unit.Instant, self wire.People) {
	r.CountPlaying(origin, self, wire.Picture{})
}

// CountPlaying is CountSelf for a viewer that has a picture to report on.
func (r *Relay) CountPlaying(origin unit.Instant, self wire.People, picture wire.Picture) {
	r.second = secondOf(origin)
	own := wire.Tally{Second: r.second, People: self, Picture: picture}
	if self.Watching > 0 {
		own.Devices = r.Device
	}
	if r.Gateway {
		own.Gateways = 1
	}
	r.held.add(own)
}

// CountWait adds the viewer to the queue of each second that began after from, and no later than to. Both are on the origin's clock.
// The batches have the ID that it had as a waiter, so the receiver skips the seconds in which it has counted that already.
func (r *Relay) CountWait(id uint32, from, to unit.Instant) {
	for second := secondOf(max(from, to.Add(-tuning.CountLife))) + 1; second <= secondOf(to); second++ {
		r.batches = bounded.Push(r.batches, wire.Batch{ID: id, Tally: wire.Tally{Second: second, People: wire.People{Queued: 1}}}, wire.MaxTallies)
	}
}

// CountStuck adds why the viewer is queued to the second in which it has counted itself.
func (r *Relay) CountStuck(why wire.Stuck) { r.held.add(wire.Tally{Second: r.second, Stuck: why}) }

// CountGiven adds what a phone passes on to the second in which it has counted itself.
func (r *Relay) CountGiven(given wire.Given) { r.held.add(wire.Tally{Second: r.second, Given: given}) }

// CountComing says, in the second in which the person has been counted, that Person.ComesToSmall holds.
func (r *Relay) CountComing() { r.held.add(wire.Tally{Second: r.second, Came: 1}) }

// CountHollow says, in the second in which the person has been counted, that the viewer has lent its slot.
func (r *Relay) CountHollow() { r.held.add(wire.Tally{Second: r.second, Hollow: 1}) }

// Receive takes a child's Count.
func (r *Relay) Receive(from *Link, m *wire.Count) { from.receive(r.second, m, &r.held) }

// Send returns the Count that is due to the parent, or nil. One is due as soon as all children have been heard from,
// so that a second's count reaches the origin in a few round trips. A round passes on what came late, and repeats the last Count once.
func (r *Relay) Send(parent *Link, children iter.Seq[*Link], round bool) *wire.Count {
	completed := parent.complete != r.second && r.heardAll(children, round)
	if !completed && !round && !r.holdsMany(parent) {
		return nil
	}
	held := r.take()
	if !completed && len(held) == 0 && !r.repeat {
		return nil
	}
	if completed {
		parent.complete = r.second
	}
	for _, t := range held {
		parent.passed.add(t)
	}
	r.repeat = len(held) > 0
	return &wire.Count{Complete: parent.complete, Tallies: parent.passed.list(r.second)}
}

// heardAll reports whether all children have completed the newest second. Between rounds, a server looks again only once the child that it waits for has.
func (r *Relay) heardAll(children iter.Seq[*Link], round bool) bool {
	if r.awaited != nil && r.awaited.complete < r.second && !round {
		return false
	}
	r.awaited = nil
	heard, unheard := r.roll.call(children, r.second)
	if heard > tuning.ManyChildren {
		r.awaited = unheard
	}
	return unheard == nil
}

// A roll is a look through the children. A relay takes one at nearly every packet, and a loop over an iter.Seq would allocate each time.
type roll struct {
	second  uint32
	heard   int
	unheard *Link
	visit   func(*Link) bool
}

// call returns the first child that has not completed a second, or nil, and how many come before it.
func (r *roll) call(children iter.Seq[*Link], second uint32) (heard int, unheard *Link) {
	if r.visit == nil {
		r.visit = func(child *Link) bool {
			if child.complete < r.second {
				r.unheard = child
				return false
			}
			r.heard++
			return true
		}
	}
	r.second, r.heard, r.unheard = second, 0, nil
	children(r.visit)
	return r.heard, r.unheard
}

// holdsMany reports whether a late count is large enough to matter. It would be too old to use if it waited for a round at every level.
func (r *Relay) holdsMany(parent *Link) bool {
	for i := range r.held {
		late := &r.held[i]
		many := admitted(late.People)
		if many < tuning.ManyCounted {
			continue
		}
		if passed, ok := parent.passed.at(late.Second); ok && many*tuning.ManyCounted >= admitted(passed.People) {
			return current(late.Second, r.second)
		}
	}
	return false
}

// HoldsNew reports whether any counts have not been sent at all.
func (r *Relay) HoldsNew() bool { return r.held.count(r.second) > 0 }

// Holds reports whether any counts wait to be passed on, or to be repeated.
func (r *Relay) Holds() bool {
	return r.HoldsNew() || slices.ContainsFunc(r.batches, func(b wire.Batch) bool { return current(b.Second, r.second) })
}

// Batches returns what a viewer with no parent tells the origin or a server. Earlier batches are repeated, in case a question was lost.
func (r *Relay) Batches(random *rand.Rand) []wire.Batch {
	r.batches = r.Told()
	for _, t := range r.take() {
		if t.People == (wire.People{}) {
			continue // a batch cannot tell of gateways
		}
		r.batches = bounded.Push(r.batches, wire.Batch{ID: random.Uint32(), Tally: t}, wire.MaxTallies)
	}
	return slices.Clone(r.batches)
}

// Told returns the batches that have been sent, and are still of use.
func (r *Relay) Told() []wire.Batch {
	r.batches = slices.DeleteFunc(r.batches, func(b wire.Batch) bool { return !current(b.Second, r.second) })
	return slices.Clone(r.batches)
}

// ForgetTold must be called before batches go to another party, which could not know a repeated one for a repeat.
func (r *Relay) ForgetTold() { r.batches = nil }

// take returns the telling tallies that are held, and forgets all. The list is good until the next is added.
func (r *Relay) take() []wire.Tally {
	held := slices.DeleteFunc(r.held, func(t wire.Tally) bool { return !telling(&t, r.second) })
	r.held = held[:0]
	return held
}
