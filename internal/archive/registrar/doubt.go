package registrar

// A run on a copy of its folder signs its first checkpoints with a doubt, which makes every list short. This file has that doubt end for readers too.

import (
	"context"
	"errors"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/base/task"
)

// takeBackDoubts signs the checkpoints of earlier runs again without their doubt, which this run has settled. Readers can
// otherwise tell that only from the dates, and those of this run may be the earlier ones. It needs the lock.
func (c *checkpointer) takeBackDoubts() {
	var settled []catalogue.Checkpoint
	for _, earlier := range archived.Doubting(c.node.Checkpoints.All()) {
		if c.latest.Paired && earlier.Machine != c.latest.Machine {
			continue // that run may be the other origin's, which speaks for itself
		}
		earlier.Serial, earlier.UnknownAfter = earlier.Serial+1, 0
		settled = append(settled, earlier)
	}
	if len(settled) > 0 {
		c.node.Freshness.AmendCheckpoints(settled)
		c.doubtIsOut.Store(true)
	}
}

// tellDoubtHasEnded tells an item's holders, before that is called archived. The origin may die before gossip would, and nobody else can end the doubt.
func (r *Registrar) tellDoubtHasEnded(ctx context.Context, holders []*placement.Keeper) {
	c := r.checkpointer
	if !c.doubtIsOut.Load() || r.unknownAfter() != 0 {
		return
	}
	task.Lock(ctx, &c.telling)
	defer c.telling.Unlock()
	if c.doubtIsOut.Load() {
		ctx, cancel := task.WithTimeout(ctx, ackLife)
		defer cancel()
		c.sign()
		c.doubtIsOut.Store(errors.Join(r.exchangeWith(ctx, holders)...) != nil) // the next item tries again
	}
}
