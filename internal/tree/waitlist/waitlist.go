// Package waitlist is the queue for the full picture, as the small picture's tree holds it.
//
// Nobody has the whole list. Each node knows a few figures of the waiters below each child, and passes their sum up.
// A free slot comes down as an opening, and each node sends it to the branch whose next waiter has the best claim.
// So a viewer that waits asks nobody, and the origin's work does not grow with the queue.
package waitlist

import (
	"iter"
	"math/rand/v2"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// Figures are those of the waiters of every class.
type Figures = wire.ByClass[wire.Waiters]

// offerStep is the least time for which an opening counts against a branch, which is enough for the next summary to show it. The most is twice that.
const offerStep = time.Second

// Add adds the waiters in more to sum.
func Add(sum, more *Figures) {
	for class, w := range more {
		if w.Count == 0 {
			continue
		}
		s := &sum[class]
		s.Mean += time.Duration(float64(w.Mean-s.Mean) * float64(w.Count) / float64(s.Count+w.Count))
		s.Count, s.First = min(s.Count+w.Count, wire.MaxCount), min(s.First+w.First, wire.MaxCount)
		s.Longest = max(s.Longest, w.Longest)
	}
}

// Branch is the waiters in one child's subtree, or the node's own viewer. The zero value has none.
type Branch struct {
	told   *Figures
	most   uint32 // the peers in the branch
	toldAt unit.Instant
	// offered counts the openings that were sent to the branch in the step that began at stepAt, and in the one before.
	offered [2]wire.ByClass[uint16]
	stepAt  unit.Instant
}

// Told takes the figures of a branch that has so many peers, and keeps the pointer. It is nil if nobody waits.
func (b *Branch) Told(now unit.Instant, waiting *Figures, peers uint32) {
	b.told, b.most, b.toldAt = waiting, peers, now
}

// Waiting adds the branch's waiters to sum, less those that an opening is on its way to.
func (b *Branch) Waiting(now unit.Instant, sum *Figures) {
	if b.told == nil {
		return
	}
	var left Figures
	for class := range wire.ReachClassCount {
		left[class] = b.left(now, class)
	}
	Add(sum, &left)
}

// left guesses at the figures once the last openings have been taken, as if the waits were spread evenly around their mean.
func (b *Branch) left(now unit.Instant, class wire.ReachClass) wire.Waiters {
	if b.told == nil || b.told[class].Count == 0 {
		return wire.Waiters{}
	}
	b.turnStep(now)
	w, gone := b.told[class], uint32(b.offered[0][class])+uint32(b.offered[1][class])
	count := min(w.Count, b.most)
	if gone >= count {
		return wire.Waiters{}
	}
	first, mean, since := min(w.First, count), min(w.Mean, w.Longest), now.Sub(b.toldAt)
	if gone <= first {
		return wire.Waiters{Count: count - gone, First: first - gone, Longest: w.Longest + since, Mean: mean + since}
	}
	drop := time.Duration(float64(w.Longest-mean) * float64(gone-first) / float64(count-1))
	return wire.Waiters{Count: count - gone, Longest: max(0, w.Longest-2*drop) + since, Mean: max(0, mean-drop) + since}
}

func (b *Branch) turnStep(now unit.Instant) {
	switch since := now.Sub(b.stepAt); {
	case since >= 2*offerStep:
		b.offered, b.stepAt = [2]wire.ByClass[uint16]{}, now
	case since >= offerStep:
		b.offered, b.stepAt = [2]wire.ByClass[uint16]{1: b.offered[0]}, b.stepAt.Add(offerStep)
	}
}

// Choose returns the owner of the branch that an opening goes to, and counts the opening against that branch.
func Choose[T any](now unit.Instant, branches iter.Seq2[T, *Branch], v *wire.Opening, random *rand.Rand) (owner T, found bool) {
	var chosen *Branch
	var best wire.Waiters
	candidates := 0
	for o, b := range branches {
		w := b.left(now, v.For)
		if w.Count == 0 {
			continue
		}
		candidates++
		// A lot gives each branch the same chance, because any figure may be a lie.
		if v.ByLot && random.IntN(candidates) == 0 || !v.ByLot && (chosen == nil || before(w, best)) {
			owner, chosen, best = o, b, w
		}
	}
	if chosen != nil {
		chosen.offered[0][v.For]++
	}
	return owner, chosen != nil
}

// before reports whether the next of a's waiters has a better claim than the next of b's.
func before(a, b wire.Waiters) bool {
	if (a.First > 0) != (b.First > 0) {
		return a.First > 0
	}
	return a.Longest > b.Longest
}
