package failover

import (
	"slices"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
)

// The process that dated an end can die before the other origin has met its clock. Its successor has that clock on disk,
// and compares it with the other origin's. Until then, the other origin remembers what it had signed when it heard of the end.

// unplacedEnd is a stretch whose clock the node has yet to meet.
type unplacedEnd struct {
	offair.Stretch
	released []release // by the time that word of it came
}

// maxUnplaced is far more ends than an operator makes in one split.
const maxUnplaced = 32

// saveClockOfEnd keeps a clock for later processes, though the node may never sign by it.
func (b *Broadcaster) saveClockOfEnd(clock uint64) {
	lead, _ := b.lead(clock)
	if b.cfg.OnClock != nil && clock != b.signedRun && !b.cfg.SignedClocks.has(clock) {
		b.cfg.OnClock(SignedClock{Run: clock, Lead: lead - b.wall.lead, Last: b.reserved})
	}
}

// tellOfSavedClocks compares each earlier process's clock that dated an end with the other origin's, once for each clock of that one.
func (b *Broadcaster) tellOfSavedClocks(now unit.Instant, others uint64) {
	set := b.cfg.Decisions
	for _, off := range set.OffAir() {
		if off.Clock == others || !b.cfg.SignedClocks.has(off.Clock) {
			continue
		}
		if dated := b.onClock(off, others); dated.Clock != 0 {
			set = set.WithEndClock(now, off.Clock, others, dated.From.Sub(off.From))
		}
	}
	b.adopt(set)
}

// awaitClocks notes stretches that the node has just heard of, for nameMissed. It returns the set with what can be said meanwhile.
func (b *Broadcaster) awaitClocks(now unit.Instant, set decision.Set, news offair.Stretches) decision.Set {
	for _, off := range slices.Backward(news) {
		end := unplacedEnd{Stretch: off}
		if !b.late.after.ended(off) {
			end.released = slices.Clone(b.late.released)
		}
		if off.Clock != 0 {
			b.late.unplaced = append(b.late.unplaced, end)
			set = b.withGuessedMissed(now, set, end)
		}
	}
	return set
}

// withGuessedMissed names this origin's chunks by their dates, if the end's clock may have been lost with a disk.
// Readers then know that they are in doubt, as they do already if the other origin has said that this one was not told.
func (b *Broadcaster) withGuessedMissed(now unit.Instant, set decision.Set, end unplacedEnd) decision.Set {
	b.learnClock(set, end.Clock)
	isOwn := func(m offair.Missed) bool { return chunk.SameOrigin(m.Last, b.ownNumber()) }
	if _, known := b.lead(end.Clock); known || b.partner.present(now) || slices.ContainsFunc(set.MissedOf(offair.Stretches{end.Stretch}), isOwn) {
		return set
	}
	for _, last := range end.released {
		if end.To == unit.Never || end.From < last.until && b.late.startedAt.Add(b.clock.offset) < end.To {
			set = set.WithReport(now, offair.Report{Missed: offair.Missed{Stretch: end.On(last.clock, 0), Last: last.seq, Assumed: true}, End: end.Stretch})
		}
	}
	return set
}

// nameMissed adds to a set this origin's chunks from each stretch whose clock is known by now, and returns those stretches.
func (b *Broadcaster) nameMissed(now unit.Instant, set decision.Set) (_ decision.Set, placed offair.Stretches) {
	var waiting []unplacedEnd
	for _, end := range b.late.unplaced {
		b.learnClock(set, end.Clock)
		if _, known := b.lead(end.Clock); known {
			set, placed = b.withMissed(now, set, end.Stretch, end.released), append(placed, end.Stretch)
		} else {
			waiting = bounded.Push(waiting, end, maxUnplaced)
		}
	}
	b.late.unplaced = waiting
	return set, placed
}

// learnClock works out the lead of a clock that the node has not met, if the set compares it with one that it has.
func (b *Broadcaster) learnClock(set decision.Set, clock uint64) {
	if _, known := b.lead(clock); known {
		return
	}
	for _, c := range set.ComparedWith(clock) {
		if lead, known := b.lead(c.Clock); known {
			b.late.assumed[clock] = lead - c.Ahead
			return
		}
	}
}
