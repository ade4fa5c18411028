package downstream

import (
	"math"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/local"
	"umbra/internal/tree/permit"
	"umbra/internal/tree/promotion"
	"umbra/internal/tree/waitlist"
	"umbra/internal/tuning"
)

// Subtree is what a node knows of the peers below it, from its children's summaries.
type Subtree struct {
	// Pool holds the permits that have reached the node.
	Pool permit.Pool
	// TakesClients says that the node is open, has a large upload, and can assist more peers.
	TakesClients bool
	// SendUp sends openings to the parent, and TakeOwn gives some to the node's own viewer. Only a viewer's small node has them.
	SendUp  func(now unit.Instant, m *wire.Openings)
	TakeOwn func(now unit.Instant, offers []wire.Offer)

	node        *local.Node
	source      Source
	children    *Children
	counterpart *Subtree // in the other picture's tree, or nil
	ownWait     waitlist.Branch
	guests      permit.Pool // of the relays that the node introduces

	totals  wire.Totals
	evicted uint32 // of totals.Size, those who hang below a child that the upload does not feed, or are one
	matcher promotion.Matcher

	offeredAt   unit.Instant // when the node last put its own free slots in the pool
	offeredFree uint16
	booked      bool // from when it has all the standbys or rendezvous clients that it takes, until half have gone

	// What the node's own admitter wants: permits a second, and the joiners a second that it can answer.
	ownDemand wire.ByClass[float64]
	ownRoom   int
}

// Totals returns the figures of the last round.
func (st *Subtree) Totals() wire.Totals { return st.totals }

// Dependants returns how many viewers get the stream through the node, with itself. Evicted children must move in any case.
func (st *Subtree) Dependants() uint32 {
	if st.children.Len() > 0 && st.node.SlotsIn(st.node.Uplink.Capacity(), 1) == 0 {
		return 1
	}
	return max(1, st.totals.Size-min(st.evicted, st.totals.Size))
}

// Fed returns the number of the node's own children that the totals include.
func (st *Subtree) Fed() int { return st.children.count((*child).counts) }

// SpareUpload returns the upload that the children leave.
func (st *Subtree) SpareUpload() unit.Rate { return st.node.SpareUpload() }

// SetDemand says how many permits a second the node wants to hand out, and how many joiners a second it can answer.
func (st *Subtree) SetDemand(demand wire.ByClass[float64], room int) {
	st.ownDemand, st.ownRoom = demand, room
}

// SelfOffer describes this node. It shows no room unless the node is fit to take children.
func (st *Subtree) SelfOffer(now unit.Instant) wire.Offer {
	contact, hasRoom := st.source.Advertise(now)
	o := wire.Offer{Contact: contact, Depth: uint8(st.node.Position.Depth())}
	if st.booked {
		o.Features |= wire.Booked
	}
	if hasRoom && !st.node.Quitting && !st.node.Hidden() {
		o.Free, o.Room = uint16(st.children.free(now)), uint16(max(0, st.children.room()))
		if st.children.backlogged(now) {
			o.Room = o.Free
		}
	}
	return o
}

func (st *Subtree) plausible(ch *child, s *wire.Summary) bool {
	return st.node.Rate != 0 && s.Self.ID == ch.id() && s.Size > 0 && s.Size <= wire.MaxCount
}

// absorb takes a child's summary. What this node can see for itself overrides what the child says.
func (st *Subtree) absorb(now unit.Instant, ch *child, s *wire.Summary) {
	n := st.node
	var before uint32
	if ch.summary != nil {
		before = ch.summary.Safe
	}
	ch.summary, ch.rank = s, s.Rank
	ch.noteWaiters(now, s)
	nat.Describe(&ch.link.Peer.Contact, s.Self.Contact)
	ch.rank.Size, ch.rank.Slots = min(s.Size, max(1, s.Rank.Size)), min(s.Rank.Slots, uint16(min(tuning.MaxSlots, s.Rank.Upload/n.Rate)))
	if st.children.distrusted.Has(ch.id()) {
		ch.rank.Slots = 0
	}
	ch.lease.Rerank(int(ch.rank.Size), int(ch.rank.Slots), ch.rank.Age, st.roomFailed(ch))
	ch.rank.Size = uint32(ch.lease.Rank().Size)
	if s.Safe > before+1 && n.Position.Tight {
		n.Rounds.Hurry(now) // joiners are waiting for these slots
	}
	for _, o := range s.Free {
		o.Free, o.Depth = min(o.Free, tuning.MaxSlots), max(o.Depth, uint8(n.Position.Depth()+1))
		if o.Age += ch.link.RTT / 2; o.Age < tuning.OfferLife {
			st.Pool.Add(now, o, tuning.MaxPooled)
		}
	}
	for _, e := range s.Entries {
		if n.Conns.MayContact(e.Addr) {
			n.Entries.Add(now, e)
		}
	}
}

// roomFailed reports whether a child cannot feed anyone: it has failed to show the upload for one, or it came as a joiner and says so itself.
func (st *Subtree) roomFailed(ch *child) bool {
	stopped := ch.summary.Safe == 0 || ch.rank.Upload < st.node.Rate
	return ch.audit.failed && ch.link.shown < st.node.Rate || !ch.audit.failed && ch.intent == wire.Join && stopped
}

// Update adds the node's slots and its children's totals to t, and issues permits for the slots that are free.
func (st *Subtree) Update(now unit.Instant, t wire.Totals) {
	n, self, fed := st.node, st.SelfOffer(now), uint32(st.Fed())
	t.Slots, t.Safe = uint32(n.UsualSlots()), uint32(n.SafeSlots())
	if n.Hidden() {
		t.Slots, t.Safe = fed, fed
	}
	if !n.Position.IsRoot() {
		t.Widest = fed
	}
	if n.IsPhone() {
		t.BelowPhones = uint16(fed)
	}
	for class := range nat.ServedBy(&self.Contact).All {
		if c := &t.Classes[class]; self.Reachable() && !n.Position.OnTrial {
			c.Usual, c.Fed, c.Room, c.Free = t.Slots, fed, uint32(self.Room), uint32(self.Free)
			if n.IsPhone() { // room stays short for as long as the others alone would be
				c.Usual = 0
			}
		}
	}
	st.guests.Expire(now)
	st.children.sort()
	st.evicted = 0
	for _, ch := range st.children.list {
		if ch.counts() && !st.children.held(ch) {
			t.Classes[nat.ClassOf(&ch.link.Peer.Contact)].Viewers++
			below := ch.summary.Totals
			// Servers belong at the top of the tree. Word of one counts towards the reserve only from a child that has shown nearly all that an audit can.
			if ch.link.shown < min(lane.FirstTop, n.Rate.Times(tuning.ProbedSlots)).Times(0.85) {
				below.Widest = min(below.Widest, tuning.ProbedSlots)
			}
			t.Add(&below)
			if ch.lease.State() == ledger.Evicted {
				st.evicted += below.Size
			}
		}
	}
	st.children.phonesBelow = t.BelowPhones > 0
	if self.Room > self.Free {
		self.Free = min(self.Room, max(self.Free, uint16(st.children.freeSoon(now))))
	}
	st.totals, self.Free = t, st.permitsFor(now, self)
	if self.Free != st.offeredFree || self.Free > 0 && now.Sub(st.offeredAt) >= tuning.OfferEvery {
		self.Permit = n.Permits.Batch(now)
		st.Pool.Add(now, self, tuning.MaxPooled)
		st.offeredAt, st.offeredFree = now, self.Free
	}
}

// permitsFor returns how many of the free slots in the node's own offer are for joiners. Those of a late node
// suit viewers who are as late. It offers joiners some too, because the whole tree may be this late.
func (st *Subtree) permitsFor(now unit.Instant, self wire.Offer) uint16 {
	switch {
	case !st.source.Behind(now):
		return self.Free
	case st.source.InHand(now) < tuning.NoPermits && !(st.node.Small() && st.node.LateLikeAll(playout.MostInHand-st.source.InHand(now))):
		return 0
	}
	return self.Free - min(self.Free, tuning.KeptForLate)
}

// Promote starts the moves that would improve the subtree. If self is not nil, the node would itself climb, with that rank.
func (st *Subtree) Promote(now unit.Instant, self *wire.Rank) {
	n, m := st.node, &st.matcher
	m.Begin(now, n.Position.Depth(), n.Tuning.Probation)
	st.children.distrusted.Expire(now)
	if now < n.Position.CalmUntil || !st.source.Flowing(now) || st.source.Late(now) || n.Quitting {
		return
	}
	own := st.ownPlace(now)
	if own != nil {
		m.AddPlace(*own)
	}
	for _, ch := range st.children.list {
		if ch.summary != nil && ch.staying() && !st.children.distrusted.Has(ch.id()) {
			st.gather(ch)
		}
	}
	for _, advice := range m.Match(now, own) {
		st.Advise(now, advice)
	}
	if self != nil && st.worthClimbing(self) {
		m.AddClimber(wire.Climber{Depth: uint8(n.Position.Depth()), Rank: *self})
	}
	m.Trim()
}

// worthClimbing reports whether a move of the node's would gain more than it costs. A crowd that is short of room soon fills any free slot.
// A small branch that takes one first hardly lowers the tree, but it spoils a joiner's permit, and its old slot stands empty for seconds.
func (st *Subtree) worthClimbing(self *wire.Rank) bool {
	p := &st.node.Position
	crowded := p.Audience > tuning.LargeCrowd && (st.node.Small() || p.Full.Has(wire.OverIPv4))
	return !crowded || promotion.Weight(self) >= tuning.LargeSubtree
}

// ownPlace returns a free slot of this node's, or else the slot of its weakest child, or nil.
func (st *Subtree) ownPlace(now unit.Instant) *wire.Place {
	cs, self := st.children, st.SelfOffer(now)
	if self.Free > 0 {
		return &wire.Place{Offer: self}
	}
	ch := easiest(cs.newest().weakest)
	if ch == nil || st.node.Hidden() || !self.Reachable() || cs.Len()-cs.Staying() >= cs.movesAtOnce() || cs.room() < 0 || cs.owedToStrict() > 0 || ch.rank.Upload == 0 || !cs.mayDisplace(now) {
		return nil
	}
	return &wire.Place{Offer: self, Holder: ch.rank}
}

// gather gives the matcher a child's places and climbers.
func (st *Subtree) gather(ch *child) {
	depth := st.node.Position.Depth()
	for _, place := range ch.summary.Places {
		if int(place.Depth) > depth {
			st.matcher.AddPlace(place)
		}
	}
	for _, c := range ch.summary.Climbers {
		route, ok := c.Route.Through(ch.label)
		if c.Route == 0 { // the child itself, which may climb only on an upload that it has shown
			c.Rank, ok = ch.rank, ch.audit.tested() || ch.rank.Slots == 0
			// An overbooked relay could give the place that it leaves to nobody, nor take it back.
			ok = ok && (st.node.Position.Full == 0 || st.node.Account.Counted() <= st.node.MostKept())
		}
		if c.Route = route; ok && int(c.Depth) > depth {
			st.matcher.AddClimber(c)
		}
	}
}

// Advise passes advice one hop down its route.
func (st *Subtree) Advise(now unit.Instant, m wire.Advice) {
	label, rest := m.Route.Next()
	if ch := st.children.labelled(label); ch != nil {
		m.Route = rest
		st.node.Conns.Send(now, ch.link.Conn, &m)
	}
}

// RoundLength returns the time until the node's next round.
func (st *Subtree) RoundLength() time.Duration {
	if st.totals.Size >= tuning.QuickRoundSize || st.children.Len() > 0 && st.node.Position.MostDemand() >= tuning.UrgentDemand {
		return tuning.QuickRound
	}
	return tuning.SlowRound
}

// Summary returns what to tell the parent. The permits in it are no longer this node's to hand out.
func (st *Subtree) Summary(now unit.Instant, rank wire.Rank) *wire.Summary {
	s := &wire.Summary{Totals: st.totals, Rank: rank, Self: st.SelfOffer(now), Waiting: st.waitingToTell(now)}
	s.Places, s.Climbers = st.matcher.Unmatched()
	for ch := range st.children.fromRandom() {
		switch below := ch.summary; {
		case !ch.counts() || len(s.Fallbacks) == wire.MaxFallbacks:
		case below.Self.Room > 0:
			s.Fallbacks = append(s.Fallbacks, below.Self)
		case len(below.Fallbacks) > 0:
			s.Fallbacks = append(s.Fallbacks, below.Fallbacks[0])
		}
	}
	if s.Trim(); st.Pool.Len() > 0 {
		s.Free = st.Pool.Pass(now, st.wanted(), s.FreeRoom())
	}
	s.Entries = st.entries(now, &s.Self)
	return s
}

// wanted returns how many permits the parent wants in this round. It wants all those that a short class can use.
func (st *Subtree) wanted() (wanted wire.ByClass[int]) {
	p := &st.node.Position
	for class := range wire.ReachClassCount {
		if wanted[class] = int(math.Ceil(float64(p.Demand[class]) * st.RoundLength().Seconds())); p.Short.Has(class) {
			wanted[class] = wire.MaxCount
		}
	}
	return wanted
}

// entries returns some of the subtree's entry peers. The node is one if anyone can reach it, and it has permits.
func (st *Subtree) entries(now unit.Instant, self *wire.Offer) []wire.Entry {
	n := st.node
	entries := n.Entries.Sample(now, n.Rand)
	if st.Pool.Len() == 0 && st.totals.Size > 1 || !st.source.Flowing(now) || n.Quitting {
		return entries
	}
	stock := st.Pool.Stock()
	room := uint8(min(stock[nat.ClassOf(&self.Contact)], st.ownRoom, tuning.MostEntryRoom))
	for _, way := range [...]*wire.Way{self.Other, &self.Way} {
		if way != nil && way.Reach == wire.Open {
			entries = slices.Insert(entries, 0, wire.Entry{Addr: way.Addr, Room: room})
		}
	}
	return entries[:min(len(entries), wire.MaxListedEntries)]
}

// FeedsTooNarrow reports whether a peer is a child whose own line cannot carry the stream.
func (st *Subtree) FeedsTooNarrow(now unit.Instant, id identity.ID) bool {
	ch := st.children.named(id)
	return ch != nil && st.children.beyondHelp(now, ch)
}
