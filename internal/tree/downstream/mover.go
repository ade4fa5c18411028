package downstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// mover asks children to find another parent: when the upload no longer feeds them all, and when a better peer takes one's place.
type mover struct {
	node     *local.Node
	children *Children
	subtree  *Subtree

	overfullSince unit.Instant // zero while the children fit the usual slots
}

// dismiss asks a child to move: to the given places, or else to others that this node knows of.
// A request that is not urgent is dropped if there is no place.
func (mv *mover) dismiss(now unit.Instant, ch *child, urgent bool, first []wire.Offer) {
	if ch.urgent {
		return
	}
	mv.sendTo(now, ch, urgent, append(first, mv.subtree.suggest(&ch.rank, &ch.link.Peer.Contact, ch)...))
}

// sendTo asks a child to move to one of the given places.
func (mv *mover) sendTo(now unit.Instant, ch *child, urgent bool, offers []wire.Offer) {
	if len(offers) == 0 && !urgent {
		ch.leaveBy = 0
		return
	}
	ch.leaveBy, ch.urgent = now.Add(tuning.MoveTime+tuning.MoveTrips*tuning.Distance(ch.link.RTT)), urgent
	mv.node.Conns.Send(now, ch.link.Conn, &wire.Leave{Urgent: urgent, Offers: offers[:min(len(offers), wire.MaxOffers)]})
}

// displaceVictim moves the child whose place a newcomer takes, once the newcomer has settled: to a slot
// of the newcomer's, or to the slot that the newcomer left. A newcomer can adopt it only once it has the stream.
// Others may get to those slots first, so an overbooked relay asks again with each of the newcomer's summaries.
func (mv *mover) displaceVictim(now unit.Instant, newcomer *child, hasStream bool) {
	victim := newcomer.victim
	if newcomer.summary == nil || victim == nil || newcomer.displaced && (!victim.leaving() || !mv.children.overbooked()) {
		return
	}
	self := newcomer.summary.Self
	if newcomer.adopts && self.Reachable() && newcomer.summary.Size == 1 {
		self.Room = max(self.Room, newcomer.rank.Slots) // it shows none until it has caught up, which it cannot while both are fed
	}
	if newcomer.adopts && (self.Room == 0 || !hasStream) {
		return
	}
	var offers []wire.Offer
	if newcomer.intent == wire.Climb && newcomer.oldParent.ID != victim.id() {
		offers = append(offers, newcomer.oldParent)
	}
	if self.Room > 1 || self.Room > 0 && mv.node.Position.Tight || victim.rank.Size >= newcomer.rank.Size {
		offers = slices.Insert(offers, 0, self)
	} else if self.Room > 0 {
		offers = append(offers, self)
	}
	leaveBy := victim.leaveBy
	if mv.dismiss(now, victim, false, offers); newcomer.displaced {
		victim.leaveBy = leaveBy // it gets no more time
	}
	newcomer.displaced = true
}

// shed brings the number of children back to what the upload feeds.
func (mv *mover) shed(now unit.Instant) {
	cs := mv.children
	for _, ch := range slices.Clone(cs.list) {
		mv.followUp(now, ch)
	}
	cs.noteBacklog(now)
	cs.noteRest(now)
	if n := mv.node; n.Uplink.Unsure() {
		// Only the other upload is in doubt. The owner's limit, and a line that has failed, are not.
		for most := n.Allowed(n.SlotsIn(n.Uplink.Unyielded(), n.Tuning.FullCost)); cs.count((*child).fedInFull) > most; {
			mv.dismiss(now, cs.lightest((*child).fedInFull), true, nil)
		}
		for _, ch := range cs.list {
			if !ch.leaving() {
				mv.dismiss(now, ch, false, nil)
			}
		}
		return
	}
	for !cs.fit() {
		mv.dismiss(now, cs.firstToGo(func(*child) bool { return true }), true, nil)
	}
	// Credit runs out, and a full upload would take a minute to clear a long backlog. So one child at a time moves, if there is room.
	overfull := cs.Staying() > mv.node.MostFed() || cs.backlogged(now) && cs.Staying() > max(1, mv.node.UsualSlots())
	if overfull && cs.count(func(ch *child) bool { return ch.leaving() && !ch.suspect() && !ch.urgent }) == 0 {
		mv.moveOne(now)
	}
	// Headroom that orphans have borrowed is taken back, one child at a time, once the branch has mended.
	switch {
	case cs.Staying() <= mv.node.Slots():
		mv.overfullSince = 0
	case mv.overfullSince == 0:
		mv.overfullSince = now
	case now.Sub(mv.overfullSince) > tuning.BorrowFor && now >= mv.node.Position.CalmUntil:
		mv.overfullSince = now.Add(tuning.MoveTime - tuning.BorrowFor) // the next one is asked when this one has had its time
		mv.moveOne(now)
	}
}

// moveOne asks a child to move, if a place is known for it.
func (mv *mover) moveOne(now unit.Instant) {
	if ch := easiest(mv.children.firstToGo); ch != nil {
		mv.dismiss(now, ch, false, nil)
	}
}

// lighterThan returns a child that should go in place of one that has found no other place and now feeds many more, or could feed that child, or nil.
// Sizes are only the children's word, so the limits are those for a heavy orphan.
func (mv *mover) lighterThan(now unit.Instant, stuck *child) *child {
	if stuck.trial || now.Sub(mv.children.displacedAt) < tuning.EvictEvery {
		return nil
	}
	return mv.children.firstToGo(func(ch *child) bool {
		lighter := stuck.rank.Size > 2*ch.rank.Size || stuck.bringsRoom() && ch.leaf() && ch.movable(&stuck.link.Peer.Contact)
		return lighter && ch.summary != nil && ch.victim == nil && ch.rank.Size < tuning.LargeSubtree
	})
}

// followUp deals with a child that has not settled, is silent, or has not moved when it was asked to.
func (mv *mover) followUp(now unit.Instant, ch *child) {
	if ch.borrowed = ch.borrowed && mv.children.Len() > mv.node.SafeSlots(); !ch.displaced && !ch.staying() {
		ch.releaseVictim()
	}
	switch mv.settleTrial(now, ch); {
	case ch.urgent && now >= ch.leaveBy && mv.node.Uplink.Limit != 0 && mv.node.Uplink.Limit < mv.node.Rate:
		mv.node.Conns.Close(now, ch.link.Conn) // the owner has switched relaying off, so what is left can never feed it
	case ch.summary == nil && now.Sub(ch.since) > tuning.SettleTime:
		mv.node.Conns.Close(now, ch.link.Conn)
	case ch.dormant(now):
		ch.suspectAt = now
	case ch.urgent && mv.children.Staying() < mv.node.MostFed() && !mv.node.Quitting && (!ch.trial || ch.rank.Size > 1):
		ch.leaveBy, ch.urgent, ch.trial = 0, false, false // the upload is back, or another child has gone
	case ch.urgent && now >= ch.leaveBy && mv.lighterThan(now, ch) != nil:
		mv.dismiss(now, mv.lighterThan(now, ch), true, nil)
		ch.leaveBy, ch.urgent, ch.borrowed, mv.children.displacedAt = 0, false, false, now
	case ch.urgent:
		mv.node.Conns.Send(now, ch.link.Conn, &wire.Leave{Urgent: true, Offers: mv.subtree.suggest(&ch.rank, &ch.link.Peer.Contact, ch)})
	case ch.leaving() && now >= ch.leaveBy:
		// The child found no other place. The newcomer that came for its slot goes instead, unless its subtree is now over twice as large.
		ch.leaveBy = 0
		for _, other := range mv.children.list {
			switch {
			case other.victim != ch:
			case other.rank.Size > 2*ch.rank.Size:
				other.victim, other.trial = nil, false
			case other.trial:
				mv.failTrial(now, other)
			default:
				other.victim = nil
				mv.children.distrusted.Add(other.id(), now.Add(tuning.DistrustFor))
				mv.dismiss(now, other, mv.children.room() < 0, nil)
			}
		}
	}
}
