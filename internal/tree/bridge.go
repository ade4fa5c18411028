package tree

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/stream/slicer"
	"umbra/internal/tuning"
)

// lendFor is how long the archive's connections have the upload after a gateway has asked for a chunk.
const lendFor = 2 * time.Second

// outage is the last time for which an origin's stream reached none of its children.
type outage struct {
	from, to unit.Instant // to is zero while it lasts
	wokeAt   unit.Instant // from the process's last freeze, or when the run began
	// A run that has taken over a full crowd begins a bridge at bridgeAt, unless it has reached that crowd by then. Otherwise it is zero.
	bridgeAt unit.Instant
	lentAt   unit.Instant // when a gateway last fetched a chunk of the bridge, or zero once that is over lendFor ago
}

// steerBridge sends the small picture in place of the full one from when a full tree stops getting the stream until it has caught up again.
// Its slots have 2 to 6% to spare, so they would take a minute to clear the full picture's backlog. A tree with room clears it in seconds.
// journal/a-full-tree.md has the measurements.
func (o *Origin) steerBridge(now unit.Instant) {
	n, s := &o.node, o.Slicer
	if s == nil || n.Tuning.BridgeAfter == 0 {
		return
	}
	if now.Sub(o.outage.lentAt) > lendFor {
		o.outage.lentAt = 0
	}
	if n.Rounds.Since(now) > tuning.SlowRound { // this process was frozen, and has yet to read what its children sent
		o.outage.wokeAt = now
	}
	var partner identity.ID // it may be on this side of the line that has dropped
	if o.partner != nil {
		partner = o.partner()
	}
	reachedAt, children := o.down.ReachedAt(partner)
	// One child's reports may be lost, or it may have gone.
	patience := n.Tuning.BridgeAfter + tuning.SuspectAfter/time.Duration(max(1, children*children))
	reaches := children > 0 && now.Sub(max(reachedAt, o.outage.wokeAt)) < patience
	if reachedAt > o.outage.wokeAt {
		o.outage.bridgeAt = 0
	}
	switch {
	case !s.Bridging() && (!o.small || !o.onAir()):
	case !s.Bridging() && o.outage.bridgeAt != 0:
		if now >= o.outage.bridgeAt {
			o.outage.bridgeAt = 0
			o.beginBridge(now, o.outage.from, o.store.From(0).Seq)
		}
	case !s.Bridging():
		if !reaches && children >= 2 && n.Position.Tight {
			o.beginBridge(now, reachedAt, o.down.Children.OldestLacked())
		}
	case !o.small:
		s.EndBridge()
	case !reaches || reachedAt <= max(o.outage.from, o.outage.wokeAt):
		o.outage.to = 0
		s.BeginBridge(now, 0)
	case o.down.Children.AllJoinedAfter(o.outage.from): // it was they who were away, and not this node's line
		s.EndBridge()
	case o.outage.to == 0:
		o.outage.to = now
		if small := o.recovery.small; small != nil { // that tree has no smaller picture to catch up with
			small.lateAt, small.lateBy = now, now.Sub(o.outage.from)+tuning.SlowLead
		}
	case now.Sub(o.outage.to) >= min(o.outage.to.Sub(o.outage.from), n.Tuning.BridgeLingers):
		s.EndBridge()
	}
	if s.Bridging() && o.outage.to != 0 {
		o.census.Bridging(now, o.outage.from)
	}
}

// beginBridge is for an outage that began at a given time, and has kept viewers from the chunk with the number lacked.
func (o *Origin) beginBridge(now, outageFrom unit.Instant, lacked uint64) {
	o.outage.from, o.outage.to = outageFrom, 0
	o.Slicer.BeginBridge(now, lacked)
	o.store.ForgetBacklog()
}

// inherit makes the outage of a full crowd this run's own, which has just taken that crowd over.
func (o *Origin) inherit(now unit.Instant, plan *slicer.Succession) {
	o.outage.from = now.Add(-plan.Backlog(now))
	if o.outage.bridgeAt = o.outage.from.Add(o.node.Tuning.BridgeBacklog); plan.FromBridge {
		o.outage.bridgeAt = now
	}
}

// LendBridged is that of the Slicer. The chunk leaves on the archive's connections, which would otherwise wait for every slice that is being repaired.
func (o *Origin) LendBridged(now unit.Instant, seq uint64) *chunk.Chunk {
	c := o.Slicer.LendBridged(seq)
	if c != nil {
		o.outage.lentAt = now
	}
	return c
}

// OnBridged names what takes the seconds of the small picture that come in the full picture's stream.
func (v *Viewer) OnBridged(take func(playout.Bridged)) { v.player.OnBridged = take }
