package tree

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// learnEndFor is how long a restarted origin listens for the end. Peers that lost it ask again at least four times as often.
const learnEndFor = time.Minute

// ending lets an origin with an old or empty disk find out whether the broadcast was ended. Peers show it what
// its earlier runs signed, and the latest statement holds. So a peer that replays an old end is overruled by
// any other that has seen the show go on since.
type ending struct {
	report           func(ended bool)
	until            unit.Instant // zero once there is nothing to learn
	endedAt, onAirAt unit.Instant
	since            uint32 // the epoch of the last run that the disk knows of
}

func newEnding(now unit.Instant, cfg OriginConfig) ending {
	if cfg.LearnEnd == nil {
		return ending{}
	}
	return ending{report: cfg.LearnEnd, until: now.Add(learnEndFor), onAirAt: cfg.Decided, since: chunk.EpochOf(cfg.Reserved)}
}

// learnOfEnd takes the verified header of a peer's newest slice.
func (o *Origin) learnOfEnd(now unit.Instant, h chunk.SliceHeader) {
	e := &o.ending
	switch {
	case now >= e.until || h.Run == o.run || chunk.EpochOf(h.Seq) < e.since:
		return
	case h.Marks&chunk.Ended != 0:
		e.endedAt = max(e.endedAt, h.Time)
	default:
		e.onAirAt = max(e.onAirAt, h.Time)
	}
	if ended := e.endedAt > e.onAirAt; ended != o.Slicer.Ended() {
		o.setEnded(ended)
		e.report(ended)
	}
}

// SetEnded ends the broadcast, or puts it on air again. The operator's word outranks all that peers show.
func (o *Origin) SetEnded(ended bool) {
	o.ending = ending{}
	o.setEnded(ended)
}

func (o *Origin) setEnded(ended bool) {
	if ended {
		o.Slicer.End()
	} else {
		o.Slicer.Reopen()
	}
}

// onAir reports whether the source is sending.
func (o *Origin) onAir() bool {
	tip := o.store.Tip()
	return tip != nil && tip.Marks&(chunk.Idle|chunk.Ended) == 0
}

// EndProof returns the origin's signed word that the broadcast has ended, or nil if the viewer has none.
// As a later process's ViewerConfig.Witness, it tells an origin that has lost its disk.
func (v *Viewer) EndProof() *chunk.Proof {
	if tip := v.node.Store.Tip(); tip != nil && tip.Marks&chunk.Ended != 0 {
		return new(tip.Proof())
	}
	return nil
}

// RecallEnd tells a viewer that an earlier process saw the broadcast end. That holds until the origin says otherwise.
func (v *Viewer) RecallEnd(now unit.Instant) {
	const earlierRun = 1 // any run: the player has no slice to compare it with
	if v.node.Bulletins.Newest.Run == 0 && v.node.Store.Tip() == nil {
		v.player.Announce(earlierRun, true)
		v.node.Rounds.Now(now)
	}
}
