package failover

import (
	"slices"
	"strings"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

// This file has what a Broadcaster does with the operator's decisions until the other origin has confirmed them.
// That one may have decided otherwise meanwhile. The later decision holds, and both consoles say so.

// unconfirmed are the operator's decisions at this process that the other origin is not known to have.
type unconfirmed struct {
	made decision.Set
	// endMadeAt is when the End among them was made, in the machine's time.
	endMadeAt unit.Instant
}

// Direct is Decide for decisions that the operator has just made.
func (b *Broadcaster) Direct(decisions ...decision.Decision) {
	b.unconfirmed.made = b.unconfirmed.made.Merge(decisions...)
	b.Decide(decisions...)
}

// noteConflicts records which of the operator's decisions stood in an earlier set, and have just lost to the other origin's.
func (b *Broadcaster) noteConflicts(now unit.Instant, earlier decision.Set) {
	var kinds []string
	for _, own := range b.unconfirmed.made.All() {
		if earlier.Get(own.Key) == own && !decision.SaySame(own, b.cfg.Decisions.Get(own.Key)) {
			kinds = append(kinds, own.Key.Kind())
		}
	}
	if len(kinds) > 0 {
		kinds = append(kinds, b.cfg.Decisions.Conflicts(now)...)
		slices.Sort(kinds)
		b.Decide(b.cfg.Decisions.Next(now, decision.Conflict, strings.Join(slices.Compact(kinds), " ")))
	}
}

// confirm is called when the two origins agree. It repeats an end or a reopening that has lost only because the other's clock was ahead.
func (b *Broadcaster) confirm(now unit.Instant) {
	own, madeAt := b.unconfirmed.made.Get(decision.End), b.unconfirmed.endMadeAt
	b.unconfirmed = unconfirmed{}
	if ended := own.Value != ""; own.Key != "" && ended != b.cfg.Ended && b.endPrecedes(b.cfg.Decisions, madeAt) {
		b.setEnded(now.Add(-b.clock.offset), madeAt, ended)
	}
}

// withOwnReopening repeats such a reopening before the end that it has lost to is carried out. That end would take the chunks since then out of the archive's queue.
func (b *Broadcaster) withOwnReopening(now unit.Instant, merged decision.Set) decision.Set {
	own, madeAt := b.unconfirmed.made.Get(decision.End), b.unconfirmed.endMadeAt
	stretches := merged.OffAir()
	if own.Key == "" || own.Value != "" || b.cfg.Ended || len(stretches) == 0 || stretches[0].To != unit.Never || !b.endPrecedes(merged, madeAt) {
		return merged
	}
	lead, _ := b.lead(stretches[0].Clock)
	merged = merged.WithEndAbove(decision.Date{Clock: stretches[0].Clock, At: madeAt.Add(lead)}, now.Add(lead-b.clock.offset), false)
	b.unconfirmed.made = b.unconfirmed.made.Merge(merged.Get(decision.End))
	return merged
}

// endPrecedes reports whether the end or reopening that stands in a set is known to have been made before some time of the machine.
func (b *Broadcaster) endPrecedes(set decision.Set, local unit.Instant) bool {
	end := set.Get(decision.End)
	for _, off := range set.OffAir() {
		lead, known := b.lead(off.Clock)
		switch {
		case !known || !b.hasMet(off.Clock):
		case off.To == unit.Never:
			return off.From < local.Add(lead)
		case off.To == end.At && end.Value == "":
			return off.To < local.Add(lead)
		}
	}
	return false
}

// catchUpWithin is how long a node that was frozen waits for what was decided at the other origin meanwhile.
const catchUpWithin = time.Second

// CatchingUp reports whether the node has just woken from a freeze, and has yet to get the other origin's latest decisions.
// Beacons that have waited in the socket are too old for that, so it takes one that answers a beacon from after the freeze.
func (b *Broadcaster) CatchingUp(local unit.Instant) bool {
	now, p := b.wake(local), &b.partner
	wokeAt := unit.Instant(p.wokeStamp - p.mask)
	return p.wokeStamp != 0 && now.Sub(wokeAt) < catchUpWithin && (unit.Instant(p.last.Echo-p.mask) < wokeAt || !p.agrees())
}
