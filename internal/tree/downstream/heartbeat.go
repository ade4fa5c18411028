package downstream

import (
	"math"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// lastHeartbeat is what a child was last told.
type lastHeartbeat struct {
	at       unit.Instant
	demand   uint16
	queued   bool // its datagrams were meeting delay
	bulletin *wire.SignedBulletin
}

// heartbeat returns what to tell a child of its place, and notes that it has been told.
func (st *Subtree) heartbeat(now unit.Instant, ch *child) *wire.Heartbeat {
	p := &st.node.Position
	m := &wire.Heartbeat{
		Path: p.Path, Demand: st.demandFrom(ch), Calm: max(0, p.CalmUntil.Sub(now)),
		Prove: ch.audit.askedAt != 0, Queue: ch.link.Feedback(now).Queue,
	}
	bulletin := st.node.Bulletins.Signed
	if bulletin != ch.told.bulletin {
		m.Bulletin = bulletin
	}
	ch.told = lastHeartbeat{now, m.Demand, m.Queue > lane.StrainQueue, bulletin}
	if p.IsRoot() { // nobody is outside this subtree, so the child's siblings must do
		m.Fallbacks = st.around(now, ch)[1:]
	} else {
		m.Fallbacks = p.Outside.Sample(st.node.Rand, wire.MaxFallbacks)
	}
	if ch.rank.Slots > 0 || ch.rank.Size > 1 || ch.summary == nil {
		m.Outside = st.around(now, ch)
	}
	return m
}

// demandFrom shares the demand for slots among the children, by the room that each has below it.
func (st *Subtree) demandFrom(ch *child) uint16 {
	if ch.summary == nil {
		return 0
	}
	share := float64(st.unused(&ch.summary.Totals)) / float64(max(1, st.unused(&st.totals)))
	return uint16(min(st.node.Position.Demand*tuning.DemandMargin*min(share, 1), math.MaxUint16/4))
}

// unused estimates the free slots in a subtree.
func (st *Subtree) unused(t *wire.Totals) int64 {
	slots := t.Slots
	if st.node.Position.Tight {
		slots = t.Safe
	}
	return max(0, int64(slots)-int64(t.Size)+1)
}

// around returns peers near a child but outside its subtree: this node, a sibling or two, and one from further
// down or further out. Drawing them from close by keeps orphans at their depth, and spreads standbys over the whole tree.
func (st *Subtree) around(now unit.Instant, ch *child) []wire.Offer {
	n := st.node
	offers := append(make([]wire.Offer, 0, wire.MaxOffers), st.SelfOffer(now))
	offers[0].Room++ // the child's own slot, if it is the one that fails
	var below []wire.Offer
	for sibling := range st.children.fromRandom() {
		if sibling == ch || sibling.summary == nil || !sibling.staying() {
			continue
		}
		if sibling.summary.Self.Room > 0 && len(offers) < wire.MaxOffers-1 {
			offers = append(offers, sibling.summary.Self)
		}
		if len(below) == 0 {
			below = sibling.summary.Fallbacks
		}
	}
	if len(below) > 0 && (n.Position.IsRoot() || len(offers) < wire.MaxOffers-1 || n.Rand.IntN(3) > 0) {
		below = below[n.Rand.IntN(len(below)):]
		offers = append(offers, below[:min(len(below), wire.MaxOffers-len(offers))]...)
	}
	return append(offers, n.Position.Outside.Sample(n.Rand, wire.MaxOffers-len(offers))...)
}
