package downstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/local"
	"umbra/internal/tree/permit"
	"umbra/internal/tuning"
)

// mover asks children to find another parent: when the upload no longer feeds them all, and when a better peer takes one's place.
type mover struct {
	node        *local.Node
	source      Source
	children    *Children
	subtree     *Subtree
	counterpart *mover // of the other picture, or nil

	clearAt       unit.Instant // when clearOpenHost next acts
	overfullSince unit.Instant // zero while the children fit the usual slots
}

// of returns the mover of the picture that a child gets.
func (mv *mover) of(ch *child) *mover {
	if mv.children.labelled(ch.label) == ch {
		return mv
	}
	return mv.counterpart
}

// invite asks a child to move: to the given places, or else to others that this node knows of. It does nothing if there is no place.
func (mv *mover) invite(now unit.Instant, ch *child, first ...wire.Offer) {
	offers := append(first, mv.subtree.suggest(&ch.rank, &ch.link.Peer.Contact, ch)...)
	if len(offers) > 0 {
		ch.lease.Invite(now)
		mv.sendLeave(now, ch, offers)
	}
}

// tell asks a child that must go to do so, and names the places that this node knows of.
func (mv *mover) tell(now unit.Instant, ch *child) {
	if ch.lease.MustGo() {
		mv.sendLeave(now, ch, mv.subtree.suggest(&ch.rank, &ch.link.Peer.Contact, ch))
	}
}

func (mv *mover) tellAll(now unit.Instant) {
	for _, ch := range mv.children.list {
		mv.tell(now, ch)
	}
}

func (mv *mover) sendLeave(now unit.Instant, ch *child, offers []wire.Offer) {
	state := ch.lease.State()
	mv.node.Conns.Send(now, ch.link.Conn, &wire.Leave{Search: state == ledger.Pressed, Urgent: state == ledger.Evicted, Offers: offers[:min(len(offers), wire.MaxOffers)]})
}

// invitePredecessor moves the child whose place a newcomer takes, once the newcomer has settled: to a slot
// of the newcomer's, or to the slot that the newcomer left. A newcomer can adopt it only once it has the stream.
// Others may get to those slots first, so an overbooked relay asks again with each of the newcomer's summaries.
func (mv *mover) invitePredecessor(now unit.Instant, newcomer *child, hasStream bool) {
	holder := mv.children.predecessor(newcomer)
	if newcomer.summary == nil || holder == nil || holder.lease.State() == ledger.Invited && !mv.children.overbooked() {
		return
	}
	self := newcomer.summary.Self
	if newcomer.lease.Adopts() && self.Reachable() && newcomer.summary.Size == 1 {
		self.Room = max(self.Room, newcomer.rank.Slots) // it shows none until it has caught up, which it cannot while both are fed
	}
	if newcomer.lease.Adopts() && (self.Room == 0 || !hasStream) {
		return
	}
	offers := slices.DeleteFunc(newcomer.oldPlace(), func(o wire.Offer) bool { return o.ID == holder.id() })
	if self.Room > 1 || self.Room > 0 && mv.node.Position.Tight || holder.rank.Size >= newcomer.rank.Size {
		offers = slices.Insert(offers, 0, self)
	} else if self.Room > 0 {
		offers = append(offers, self)
	}
	mv.invite(now, holder, offers...)
}

// shed brings the number of children back to what the upload feeds.
func (mv *mover) shed(now unit.Instant) {
	cs := mv.children
	cs.measure()
	for _, ch := range slices.Clone(cs.list) {
		mv.followUp(now, ch)
	}
	cs.noteBacklog(now, cs.list)
	unfit := mv.counterpart != nil && !mv.node.Account.Ledger.Fits()
	if unfit {
		mv.counterpart.children.measure()
	}
	if !mv.node.Quitting {
		mv.node.Account.Ledger.Settle(now)
	}
	mv.tellAll(now)
	if unfit { // some of the counterpart's children may have to go
		mv.counterpart.tellAll(now)
	}
	// Credit runs out, and a full upload would take a minute to clear a long backlog. So one child at a time moves, if there is room.
	overfull := cs.Staying() > mv.node.MostFed() || cs.backlogged(now) && cs.Staying() > cs.slotsWithHeadroom()
	if overfull && cs.count(func(ch *child) bool { return ch.lease.Leaving() && !ch.suspect() && !ch.lease.MustGo() }) == 0 {
		mv.move(now, 1)
	}
	mv.clearOpenHost(now)
	// Headroom that orphans have borrowed is taken back, one child at a time, once the branch has mended.
	switch {
	case cs.Staying() <= mv.node.Slots():
		mv.overfullSince = 0
	case mv.overfullSince == 0:
		mv.overfullSince = now
	case now.Sub(mv.overfullSince) > tuning.BorrowFor && now >= mv.node.Position.CalmUntil:
		mv.overfullSince = now.Add(tuning.MoveTime - tuning.BorrowFor) // the next one is asked when this one has had its time
		mv.move(now, mv.movesDue())
	}
}

// clearOpenHost asks children that others could feed to move, while viewers that only open hosts can feed need their room for the small picture.
func (mv *mover) clearOpenHost(now unit.Instant) {
	n, count := mv.node, mv.toClear()
	if now < mv.clearAt || count <= 0 {
		return
	}
	mv.clearAt, count = now.Add(tuning.MoveTime), min(count, tuning.ManyChildren)
	easy := func(ch *child) bool {
		if n.Small() { // its branches bring it the permits for joiners
			return ch.movable(&nat.AnyHome) && ch.rank.Size < tuning.LargeSubtree
		}
		return ch.movable(&nat.AnyHome) && ch.rank.Size <= tuning.LargestToVacate && n.Store.Behind(ch.out.Next(n.Store)) <= tuning.PriorityBacklog
	}
	candidates := mv.children.lowest(count, easy)
	for range count {
		ch := candidates.firstToGo(easy)
		if ch == nil {
			return
		}
		mv.invite(now, ch, mv.placeOfItsOwn(now, ch)...)
	}
}

// toClear returns how many are asked at once.
func (mv *mover) toClear() int {
	const oneIn = 4
	if mv.node.OnlyForStrict() {
		return 1 + mv.children.Len()/oneIn
	}
	return mv.children.owedToStrict()
}

// owedToStrict returns how many of the full picture's children hold room that an open host is to keep for the small one.
func (cs *Children) owedToStrict() int {
	n := cs.node
	if n.Small() || !n.StrictArePressed() || !n.Conns.NAT.Open() || n.Position.IsRoot() {
		return 0
	}
	return max(0, n.Account.Booked()-n.Slots())
}

// movesDue returns how many of the children beyond the slots are asked to move together. A server may owe the small picture hundreds of slots.
func (mv *mover) movesDue() int {
	const turns = 3
	if mv.node.Counterpart == nil {
		return 1
	}
	return 1 + (mv.children.Staying()-mv.node.Slots())/turns
}

// move asks up to so many children to move, each if a place is known for it.
func (mv *mover) move(now unit.Instant, count int) {
	count = min(count, tuning.ManyChildren)
	candidates := mv.children.lowest(count, func(ch *child) bool { return ch.movable(&nat.AnyHome) }, (*child).settled)
	for range count {
		ch := easiest(candidates.firstToGo)
		if ch == nil {
			return
		}
		mv.invite(now, ch, mv.placeOfItsOwn(now, ch)...)
	}
}

// placeOfItsOwn returns a free slot that nobody else is sent to, for a child that makes room at an open host. A server asks
// hundreds to move at once, and they would otherwise all try the few highest places that it knows.
func (mv *mover) placeOfItsOwn(now unit.Instant, ch *child) []wire.Offer {
	if mv.counterpart == nil || ch.rank.Size >= tuning.LargeSubtree || !mv.node.Conns.NAT.Open() {
		return nil
	}
	offers := mv.subtree.TakeGuestsPermit(now, nil, &ch.link.Peer.Contact)
	return mv.subtree.TakePermit(now, offers, permit.Want{Asker: &ch.link.Peer.Contact, Closed: wire.StrictIPv4.Set(), First: true, Lot: mv.subtree.LotFor(&ch.link.Peer.Contact)})
}

// followUp deals with a child that has not settled, is silent, or has not moved when it was asked to.
func (mv *mover) followUp(now unit.Instant, ch *child) {
	l, n := &ch.lease, mv.node
	fellSilent := !l.Silent() && ch.dormant(now)
	l.SetSilent(l.Silent() || fellSilent)
	switch {
	case l.State() != ledger.Pressed:
	case n.Rounds.Since(now) >= 2*tuning.SlowRound: // this node was frozen, so the child has not searched while it was fed
		l.Extend(max(0, l.MoveTime-l.Left(now)))
	case fellSilent:
		l.Extend(now.Sub(ch.link.HeardAt)) // its line has stalled for that long already
	case !mv.source.Flowing(now):
		l.Extend(n.Rounds.Since(now)) // the child costs nothing then, and the whole tree may be waiting for the stream
	case ch.dormant(now):
		l.Extend(n.Rounds.Since(now)) // it is sent no stream, and cannot search while its line stalls
	}
	switch {
	case l.State() == ledger.Evicted && l.Left(now) <= 0 && n.Uplink.Limit != 0 && n.Uplink.Limit < n.Rate:
		n.Conns.Close(now, ch.link.Conn) // the owner has switched relaying off, so what is left can never feed it
	case l.MustGo() && n.Full().Allowance.Relaying != local.Relays && now.Sub(n.Full().Allowance.Since) > tuning.HandOverLimit:
		n.Conns.Close(now, ch.link.Conn)
	case n.IsPhone() && now.Sub(ch.link.HeardAt) > mv.children.timeout() && n.Rounds.Since(now) < 2*tuning.SlowRound:
		n.Conns.Close(now, ch.link.Conn)
	case ch.summary == nil && now.Sub(l.Since()) > tuning.SettleTime:
		n.Conns.Close(now, ch.link.Conn)
	case l.WaitsInVain(now):
		mv.callOff(now, ch)
	case l.State() == ledger.Evicted && l.Left(now) <= 0 && n.OverProcessor():
		n.Conns.Close(now, ch.link.Conn) // the line has room to go on feeding it, but that would take the time that the others need
	}
}

// callOff ends a newcomer's wait for a sibling's place. The sibling stays and the newcomer goes, unless it has
// no place to go back to, and has taken in so many orphans that its subtree is over twice as large.
// The children have paid for a joiner's feed with their time, and get that back before the next trial.
func (mv *mover) callOff(now unit.Instant, newcomer *child) {
	cs, holder := mv.children, mv.children.predecessor(newcomer)
	newcomer.lease.Release()
	switch {
	case newcomer.lease.Adopts() && holder != nil && newcomer.lease.Rank().Outnumbers(holder.lease.Rank()):
		newcomer.lease.Keep()
	case newcomer.onTrial():
		if holder != nil {
			holder.failedMoves++
		}
		cs.waryUntil = now.Add(tuning.MostTrialRest)
		cs.distrusted.Add(newcomer.id(), now.Add(tuning.FirstTrialRetry))
		newcomer.lease.Press(now)
	default:
		if cs.room() < 0 {
			newcomer.lease.Press(now)
		}
		cs.distrusted.Add(newcomer.id(), now.Add(tuning.DistrustFor))
		mv.invite(now, newcomer, newcomer.oldPlace()...)
	}
}

// oldPlace returns the parent that a climber has left, or nothing.
func (ch *child) oldPlace() []wire.Offer {
	if ch.intent != wire.Climb || ch.oldParent.ID.IsZero() {
		return nil
	}
	return []wire.Offer{ch.oldParent}
}
