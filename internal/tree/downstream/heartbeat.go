package downstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// mostLooks bounds the siblings that are searched for a leaf's heartbeat, because a server may have thousands of leaves.
const mostLooks = 64

// orphansPerSlot bounds a server's children for each free slot of a peer that it names to its leaves as a fallback.
// If the server failed, they would all dial that peer at once. They can ask other servers instead.
const orphansPerSlot = 16

// quickUplink, times the full picture's rate, sends a slice so fast that a child can judge its own downlink by it.
const quickUplink = 1.5

// lastHeartbeat is what a child was last told.
type lastHeartbeat struct {
	at       unit.Instant
	demand   uint32 // the most for any class
	queued   bool   // its datagrams were meeting delay
	trial    wire.Trial
	bulletin *wire.SignedBulletin
}

// needed returns the upload without which a child of the full picture could be short of it, however fast its own line.
func (st *Subtree) needed() unit.Rate {
	if st.node.Small() {
		return 0
	}
	return st.node.Rate * unit.Rate(st.children.Len())
}

// heartbeat returns what to tell a child of its place, and notes that it has been told.
func (st *Subtree) heartbeat(now unit.Instant, ch *child) *wire.Heartbeat {
	p := &st.node.Position
	m := &wire.Heartbeat{
		Path: p.Path, Base: st.node.Store.Base(), Demand: st.demandFrom(ch), Calm: max(0, p.CalmUntil.Sub(now)),
		Prove: ch.audit.askedAt != 0, Queue: ch.link.LineQueue(now), Trial: st.children.trialOf(ch),
	}
	ch.link.Feedback(now) // the next heartbeat tells of the queue from here on
	m.Quick = st.node.Uplink.Line() >= max(st.node.Full().Rate.Times(quickUplink), st.needed())
	if holder := st.children.predecessor(ch); holder != nil {
		m.Sibling = holder.id().Tag()
	}
	bulletin := st.node.Bulletins.Signed
	if bulletin != ch.told.bulletin {
		m.Bulletin = bulletin
	}
	ch.told = lastHeartbeat{now, slices.Max(m.Demand[:]), m.Queue > lane.StrainQueue, m.Trial, bulletin}
	if p.IsRoot() { // nobody is outside this subtree, so the child's siblings must do
		m.Fallbacks, m.Ticket = st.around(now, ch)[1:], st.children.ticketFor(now, ch)
	} else {
		m.Fallbacks = p.Outside.Sample(st.node.Rand, wire.MaxFallbacks)
	}
	if st.node.Counterpart != nil && st.children.Len() > mostLooks && ch.rank.Size <= 1 && len(st.node.Full().Serving) > 1 {
		m.Fallbacks = slices.DeleteFunc(m.Fallbacks, func(o wire.Offer) bool { return int(o.Room)*orphansPerSlot < st.children.Len() })
	}
	if ch.rank.Slots > 0 || ch.rank.Size > 1 || ch.summary == nil || p.Scarce&nat.ServedBy(new(st.node.Conns.NAT.Self())) != 0 {
		if m.Outside = st.around(now, ch); st.node.Hidden() { // the child would name it to its own children
			m.Outside = m.Outside[1:]
		}
	}
	return m
}

// demandFrom shares the demand for permits among the children, by the room that each has below it.
func (st *Subtree) demandFrom(ch *child) (demand wire.ByClass[uint32]) {
	for class := range wire.ReachClassCount {
		if all := st.totals.Classes[class].Room; ch.summary != nil && all > 0 {
			share := min(1, float64(ch.summary.Classes[class].Room)/float64(all))
			wanted := tuning.DemandMargin*float64(st.node.Position.Demand[class]) + st.ownDemand[class]
			demand[class] = uint32(min(wanted*share+0.5, wire.MaxCount))
		}
	}
	return demand
}

// around returns peers near a child but outside its subtree: this node, a sibling or two, and one from further
// down or further out. Drawing them from close by keeps orphans at their depth, and spreads standbys over the whole tree.
func (st *Subtree) around(now unit.Instant, ch *child) []wire.Offer {
	n := st.node
	offers := append(make([]wire.Offer, 0, wire.MaxOffers), st.SelfOffer(now))
	offers[0].Room++ // the child's own slot, if it is the one that fails
	var below []wire.Offer
	looks := 0
	for sibling := range st.children.fromRandom() {
		if looks++; looks > mostLooks && (ch.leaf() || st.children.many()) {
			break
		}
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
