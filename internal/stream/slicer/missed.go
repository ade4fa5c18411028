package slicer

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
)

// overlapWithin is how close two chunks must begin to have pictures in common. It is a chunk's length, less the jitter of dates.
const overlapWithin = chunkTime - 2*paceJitter

// Missed returns, once each, the whole chunks that only this origin has had. They lie between two that one of the origins has signed,
// at a time for which the other has shown nothing else. It returns none from around a time off air, which the other may have left out.
func (b *Buffer) Missed(off offair.Stretches) (missed []*Take) {
	last := -1
	for i, t := range b.takes {
		t.settled = t.settled || t.Whole && b.skew.has(b.skew.otherPast, t.print)
		if !t.settled {
			continue
		}
		if last >= 0 {
			onAir := !off.Touch(b.takes[last].Made, t.Made.Sub(b.takes[last].Made))
			for _, between := range b.takes[last+1 : i] {
				between.settled = true
				if between.Whole && onAir && !b.otherFills(between, b.takes[last].Made) {
					missed = append(missed, between)
				}
			}
		}
		last = i
	}
	return missed
}

// otherFills reports whether the other origin has a chunk of its own for a take's time, as it does with another telescope or other cuts.
// That chunk may have begun at any time since the given one, because a camera's exposure can be long.
func (b *Buffer) otherFills(t *Take, since unit.Instant) bool {
	return slices.ContainsFunc(b.skew.otherPast, func(d dated) bool {
		return d.made > since && d.made.Sub(t.Made) < overlapWithin && !b.skew.has(b.skew.ownPast, d.print)
	})
}

// Archive signs chunks for the archive alone.
func (s *Slicer) Archive(now unit.Instant, takes []*Take) {
	for _, t := range takes {
		if t.Made.Sub(s.start.Made) > longestChunk {
			s.Skip()
		}
		s.signTakes(now, []*Take{t}, true)
	}
}

// Skip uses up a number, so that viewers know of a second that is missing.
func (s *Slicer) Skip() {
	if s.Epoch() != 0 && s.open == nil {
		s.numbers.next()
	}
}

// Unsigned says that this origin will not finish signing the open chunk, because it stands by now.
func (b *Buffer) Unsigned() {
	if t := b.receiving(); t != nil {
		t.settled, t.seq = false, 0
	}
}
