package downstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// collapse notices that a failure has cut most of a full crowd off from the origin. The tree then grows back only as fast as
// its large branches get places there, so the origin keeps its credit for them. journal/a-full-tree.md has the measurements.
type collapse struct {
	peak   uint32 // the largest that the tree has lately been
	peakAt unit.Instant
	until  unit.Instant
}

// note takes the tree's size. An origin that hears few of its children is cut off itself, and they will come back with their branches.
func (c *collapse) note(now unit.Instant, size uint32, tight, hearsChildren bool) {
	fell := c.peak >= tuning.SmallAudience && size < c.peak/tuning.CollapsedToOneIn
	if fell && tight && hearsChildren {
		c.until = now.Add(tuning.RegrowFor)
	}
	if fell || size >= c.peak || now.Sub(c.peakAt) > tuning.CollapseWithin {
		c.peak, c.peakAt = size, now
	}
}

// noteCollapse runs in each round. Without the small picture, a leaf that got no credit would have nothing to watch.
func (cs *Children) noteCollapse(now unit.Instant) {
	if n := cs.node; n.Position.IsRoot() && n.Counterpart != nil && !n.Small() {
		cs.collapse.note(now, n.Position.Audience, n.Position.Tight, 2*n.Account.Heard() > cs.Len())
	}
}

// regrows reports whether the tree has just collapsed.
func (b *bid) regrows() bool { return b.now < b.collapse.until }
