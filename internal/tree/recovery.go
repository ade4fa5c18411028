package tree

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/admission"
	"umbra/internal/tuning"
)

// This file has what an origin's bulletins say to a full crowd after a fault. journal/a-full-tree.md has the measurements.

// What a chunk's lag is beyond the lateness of its last slice. A small chunk is made after the full one, and signed at a pace.
const (
	fullTakes  = time.Second
	smallTakes = 2 * time.Second
)

// recovery is a root's state for that.
type recovery struct {
	hold  admission.CrowdHold
	needy wire.ReachClasses
	small *recovery // in the full picture's root, that of the small one's; or nil
	// An outage that ended at lateAt has left the tree about lateBy late. The summaries need a few seconds to show that.
	lateAt unit.Instant
	lateBy time.Duration
}

// tookOver says that the run has taken over a full crowd, which is now late as a whole.
func (o *Origin) tookOver(at unit.Instant) {
	o.recovery.lateAt, o.recovery.lateBy, o.node.Position.CalmUntil = at, tuning.TakeoverDelay, at.Add(tuning.TakeoverCalm)
}

// delay returns wire.Bulletin.Delay. A tree with room has the upload to catch up with, however many search.
func (o *Origin) delay(now unit.Instant) time.Duration {
	t, takes := o.down.Subtree.Totals(), fullTakes
	if o.node.Small() {
		takes = smallTakes
	}
	var delay time.Duration
	if r := &o.recovery; now.Sub(r.lateAt) < tuning.DelayShowsIn {
		delay = r.lateBy
	}
	if t.Size >= tuning.SmallAudience && o.node.Full().Position.Tight {
		delay = max(delay, t.LagSum/time.Duration(t.Size)-takes)
	}
	if delay < tuning.LateAfter {
		return 0
	}
	return min(delay, o.node.Tuning.MostDelay).Truncate(wire.DelayStep)
}

// judgeNeedy decides wire.Bulletin.Needy afresh, and reports whether it has changed.
func (o *Origin) judgeNeedy(now unit.Instant) (changed bool) {
	r, was := &o.recovery, o.recovery.needy
	r.needy = r.hold.Judge(now, o.node.Tuning.NeedyWords)
	if o.node.Small() { // a joiner that is held back here has no picture at all, and with room beyond the reserve that would help nobody
		r.needy &^= o.gate.Surplus
	} else if o.node.Counterpart == nil { // the same goes for the only picture. Viewers whose own lines freeze send the word too.
		r.needy &= o.node.Position.Full
	}
	if r.small != nil && o.node.Counterpart != nil { // a full slot takes the upload of six small ones
		r.needy |= r.small.needy
		if o.delay(now) != 0 { // the free slots are what the tree catches up with, and joiners have the small picture meanwhile
			r.needy = wire.AllClasses
		}
	}
	return r.needy != was
}
