package tree

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
)

// This file has all that package failover needs of the tree.

// Roles makes one node an Origin and a Viewer in turn. Its children stay when it changes roles. The zero value is ready.
type Roles struct{ relay relay }

// Node returns what the two roles share.
func (r *Roles) Node() *local.Node { return &r.relay.node }

// Down returns the node's children and its subtree.
func (r *Roles) Down() *downstream.Downstream { return &r.relay.down }

// Lead is what one of two origins adds to an OriginConfig.
type Lead struct {
	// Run names the clock that the run keeps from the last one, or is zero.
	Run uint64
	// Plan is nil unless the run takes over from another.
	Plan *slicer.Succession
	// Reached says that peers are already known to reach this node.
	Reached bool
	// Pair returns what the next bulletin says of the two origins.
	Pair func() *wire.Pair
	// Partner returns the other origin's name, or zero.
	Partner func() identity.ID
	// EndUnsure reports whether the other origin may have the show on air, though it has ended here.
	EndUnsure func(now unit.Instant) bool
	// Apart reports whether the show may have been ended at the other origin, unknown to this one.
	Apart func(now unit.Instant) bool
	// Shown takes the verified header of the newest slice that an asker has.
	Shown func(now unit.Instant, from netip.AddrPort, h chunk.SliceHeader)
	// Expected returns the audience that the operator wants room for now, or zero.
	Expected func(now unit.Instant) int
}

// Act makes the node the root.
func (r *Roles) Act(now unit.Instant, cfg OriginConfig, env Env, lead Lead) *Origin {
	o := newOrigin(now, cfg, env, &r.relay, lead.Run, lead.Plan)
	o.reached, o.pair, o.shown, o.endUnsure, o.apart = lead.Reached, lead.Pair, lead.Shown, lead.EndUnsure, lead.Apart
	o.expected, o.partner = lead.Expected, lead.Partner
	return o
}

// StandBy makes the node a viewer that never reports a stall.
func (r *Roles) StandBy(now unit.Instant, cfg ViewerConfig, env Env) *Viewer {
	if cfg.Carrier != nil { // an origin feeds no building, because it could not go on with that once it acts
		cfg.Carrier = struct{ conn.Carrier }{cfg.Carrier}
	}
	v := newViewer(now, cfg, env, &r.relay)
	v.up.ExemptFromWitnessing()
	return v
}

// Run names the origin's clock.
func (o *Origin) Run() uint64 { return o.run }

// Reached returns OriginStatus.Reached, at less cost.
func (o *Origin) Reached() bool { return o.reached }

// HasGateway reports whether a relay that serves HLS is in the tree.
func (o *Origin) HasGateway(now unit.Instant) bool { return o.census.HasGateway(now) }

// Withhold keeps so many permits back from joiners.
func (o *Origin) Withhold(permits int) { o.gate.Withheld = permits }

// Announce tells the children at once that this node is the root now.
func (o *Origin) Announce(now unit.Instant) {
	o.signBulletin(now)
	o.down.PositionChanged(now)
}

// Rejoin has a viewer that was the origin until now ask the other origin for a place. It stays on that run's clock.
func (v *Viewer) Rejoin(now unit.Instant, run uint64, origin identity.ID, addr netip.AddrPort) {
	v.player.Clock.Keep(now, run)
	v.up.Rejoin(now, origin, addr)
}

// Flowing reports whether the stream is coming.
func (v *Viewer) Flowing(now unit.Instant) bool { return v.source.Flowing(now) }

// Played returns Status.Played, at less cost.
func (v *Viewer) Played() uint64 { return v.player.Played }

// NotesSlice returns the newest slice that holds the operator's notes, or nil.
func (v *Viewer) NotesSlice() *chunk.Slice { return v.player.NotesSlice() }
