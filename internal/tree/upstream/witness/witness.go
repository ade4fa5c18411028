// Package witness tells the two origins of a broadcast when the stream stops. That is how the backup learns that it should
// take over, and how the viewer learns that it has. It also chooses the proof that shows an origin how far the broadcast had got.
package witness

import (
	"net/netip"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// Witness is one viewer's part in that.
type Witness struct {
	Exempt bool // the viewer is one of the origins, which must not confirm its own suspicion

	node   *local.Node
	player *playout.Player
	parent *parent.Parent
	proofs

	nonce  uint64
	sentAt unit.Instant
	// topAt is when the viewer was last next to the origin. If the stream stopped about then, it stays
	// a witness under another parent. Otherwise orphans that adopt each other would leave too few to confirm.
	topAt unit.Instant

	callDue   bool   // a bulletin has asked for a Call
	callNonce uint64 // of the last one
	mayCarry  int    // how many more beacons the viewer passes on before its next Call
}

// New returns the witness of a viewer. saved is the proof that an earlier process left, or nil.
func New(node *local.Node, player *playout.Player, parent *parent.Parent, saved *chunk.Proof) Witness {
	return Witness{node: node, player: player, parent: parent, proofs: proofs{saved: saved}}
}

// Testify reports a stall, and returns when to call it next.
func (w *Witness) Testify(now unit.Instant) unit.Instant {
	n, tip := w.node, w.node.Store.Tip()
	after, every := tuning.StalledAfter, tuning.StalledEvery
	since := w.parent.NewSliceAt
	if n.Position.Depth() == 1 {
		w.topAt = now
	}
	w.call(now)
	deep := n.Position.Depth() > 1 && since.Sub(w.topAt) > tuning.StalledAfter
	if deep {
		after, every = tuning.DeepStalledAfter, tuning.DeepStalledEvery
	}
	if !w.player.TwoOrigins || w.Exempt || tip == nil || n.Quitting || deep && w.parent.Trouble != parent.Silent {
		return unit.Never
	}
	every = min(max(every, w.sentAt.Sub(since)/8), tuning.LastStalledEvery)
	due, drained := max(since.Add(after), w.sentAt.Add(every)), n.Rounds.DrainUntil()
	if now < due || now < drained && n.Rounds.ReadUpTo(now) < due {
		return max(due, drained)
	}
	if w.sentAt < since || w.nonce == 0 {
		w.nonce = n.Rand.Uint64()
	}
	w.sentAt = now
	m := &wire.Stalled{Nonce: w.nonce, Tip: tip.Proof()}
	for _, origin := range n.Conns.Origins {
		n.Conns.SendPlain(now, origin, m)
	}
	return now.Add(every)
}

// call shows each origin that this viewer can reach it, if a bulletin has asked for that.
func (w *Witness) call(now unit.Instant) {
	n := w.node
	if !w.callDue || w.Exempt {
		return
	}
	w.callDue, w.callNonce, w.mayCarry = false, n.Rand.Uint64(), len(n.Conns.Origins)
	for _, origin := range n.Conns.Origins {
		n.Conns.SendPlain(now, origin, &wire.Call{Nonce: w.callNonce})
	}
}

// OnCall sends back the answer to a call.
func (w *Witness) OnCall(now unit.Instant, from netip.AddrPort, m *wire.Call) {
	if m.Cookie != 0 && m.Nonce == w.callNonce && slices.Contains(w.node.Conns.Origins, from) {
		w.node.Conns.SendPlain(now, from, new(*m))
	}
}

// OnBeacon passes one origin's word to the other, which it does not reach itself.
func (w *Witness) OnBeacon(now unit.Instant, from netip.AddrPort, m *wire.Beacon) {
	conns := &w.node.Conns
	if w.mayCarry == 0 || !slices.Contains(conns.Origins, from) {
		return
	}
	w.mayCarry--
	for _, origin := range conns.Origins {
		if origin != from {
			conns.SendPlain(now, origin, new(*m))
		}
	}
}

// FollowPair has the viewer call both origins, if a bulletin asks that of its depth.
func (w *Witness) FollowPair(pair *wire.Pair) {
	w.callDue = w.node.Position.Depth() <= int(pair.CallDepth) && pair.CallDepth > 0
}

// Believes reports whether the news that an origin has taken over answers the viewer's report of a stall that still lasts.
func (w *Witness) Believes(from netip.AddrPort, m *wire.Rally) bool {
	return m.Nonce == w.nonce && w.sentAt > w.parent.NewSliceAt && slices.Contains(w.node.Conns.Origins, from)
}
