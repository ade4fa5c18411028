package tree

import (
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// This file has what a node can say of whether the broadcast is on air.

// onAir reports whether the source is sending.
func (o *Origin) onAir() bool {
	tip := o.store.Tip()
	return tip != nil && tip.Marks&(chunk.Idle|chunk.Ended) == 0
}

// Witness returns the origin's newest signed word that the viewer has, or nil. It says whether the broadcast had ended.
// As a later process's ViewerConfig.Witness, it tells an origin that has lost its disk.
func (v *Viewer) Witness() *chunk.Proof { return v.up.Witness() }

// RecallEnd tells a viewer that an earlier process saw the broadcast end. That holds until the origin says otherwise.
func (v *Viewer) RecallEnd(now unit.Instant) {
	const earlierRun = 1 // any run: the player has no slice to compare it with
	if v.node.Bulletins.Newest.Run == 0 && v.node.Store.Tip() == nil {
		v.player.Announce(earlierRun, 0, true)
		v.node.Rounds.Now(now)
	}
}
