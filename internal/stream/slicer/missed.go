package slicer

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
)

// overlapWithin is how close two chunks must begin to have pictures in common. It is a chunk's length, less the jitter of dates.
const overlapWithin = chunkTime - 2*paceJitter

// Missed plans a late run for each stretch of whole chunks that only this origin has had, once. They lie between two that one of the origins has signed,
// at a time for which the other has shown nothing else. It plans none from around a time off air, which the other may have left out.
func (b *Buffer) Missed(off offair.Stretches) (plans []*Succession) {
	last := -1
	for i, t := range b.takes {
		t.settled = t.settled || t.Whole && b.skew.has(b.skew.otherPast, t.print)
		if !t.settled {
			continue
		}
		if last >= 0 {
			plans = append(plans, b.planLate(b.takes[last], b.takes[last+1:i], t, off)...)
		}
		last = i
	}
	return plans
}

// planLate settles the takes between two, and returns the plan for those that are to be archived, if any are.
func (b *Buffer) planLate(before *Take, between []*Take, next *Take, off offair.Stretches) []*Succession {
	var missed []*Take
	var least time.Duration
	there := b.othersDate(before)
	for _, t := range between {
		if t.settled = true; t.Break { // a stand-in goes back to its last keyframe, but the show lacked nothing before then
			least = chunkTime
		}
		if t.Whole && !b.otherFills(before.Made, max(least, t.Made.Sub(before.Made))) && !b.otherFills(there, max(least, t.dated.Sub(before.dated))) {
			missed = append(missed, t)
		}
	}
	if missed == nil || off.Touch(before.Made, next.Made.Sub(before.Made)) {
		return nil
	}
	plan := &Succession{late: true, after: before.seq, unshown: missed}
	for _, s := range b.signed {
		if b.skew.same(s.Print, before.print) {
			plan.after = s.Seq
		}
	}
	if b.skew.ownPast.repeats(before.print) {
		plan.after = 0 // its pictures do not say which chunk that was, so the dates must
	}
	return []*Succession{plan}
}

// othersDate returns the other origin's date for a take, or this one's if the other lacks it.
func (b *Buffer) othersDate(t *Take) unit.Instant {
	date, found := t.Made, false
	for _, d := range b.skew.otherPast {
		if b.skew.same(d.print, t.print) && (!found || d.made.Sub(t.Made).Abs() < date.Sub(t.Made).Abs()) {
			date, found = d.made, true
		}
	}
	return date
}

// otherFills reports whether the other origin has a chunk of its own for the time that is so long after a date, as it does with another
// telescope or other cuts. That chunk may have begun at any time since the date, because a camera's exposure can be long.
func (b *Buffer) otherFills(since unit.Instant, after time.Duration) bool {
	return slices.ContainsFunc(b.skew.otherPast, func(d dated) bool {
		return d.made > since && d.made.Sub(since)-after < overlapWithin && !b.skew.has(b.skew.ownPast, d.print)
	})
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
