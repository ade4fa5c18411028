package admission

import (
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/permit"
	"umbra/internal/tree/promotion"
	"umbra/internal/tuning"
)

// maxDraws bounds the search for places that suit one asker.
const maxDraws = 24

// take adds a permit, if there is one whose relay none of the closed classes can reach.
func (q *question) take(offers []wire.Offer, closed wire.ReachClasses, first bool) []wire.Offer {
	return q.Subtree.TakePermit(q.now, offers, permit.Want{Asker: &q.asker, Closed: closed, First: first})
}

// forLeaf returns a permit for a joiner that is not known to bring room, and a second while room is ample.
func (q *question) forLeaf(closed wire.ReachClasses) []wire.Offer {
	offers := q.take(nil, closed, false)
	if len(offers) == 0 && q.Gate == nil { // Most permits that were passed on go unused while the class is not short.
		return q.take(nil, closed, true)
	}
	if full := q.Node.Closed() & q.Node.Bulletins.Newest.Tight; len(offers) > 0 && !full.Has(q.class) {
		offers = q.take(offers, closed|full, false)
	}
	return offers
}

// firstPictureOffers leaves a joiner one more to try, if both that it dials at first are full.
const firstPictureOffers = 3

// forFirstPicture returns permits for a joiner that has no picture, and no time to ask again.
func (q *question) forFirstPicture(closed wire.ReachClasses) (offers []wire.Offer) {
	if !nat.NeedsOpen(&q.asker) && q.Node.Position.Scarce.Has(wire.StrictIPv4) && q.Gate == nil {
		closed |= wire.StrictIPv4.Set()
	}
	for range firstPictureOffers {
		offers = q.take(offers, closed, true)
	}
	return offers
}

// forEntryPeer returns batches of permits for another entry peer.
func (q *question) forEntryPeer() (batches []wire.Offer) {
	for range wire.MaxOffers {
		batches = q.Subtree.TakePermit(q.now, batches, permit.Want{Asker: &q.asker, Closed: q.Node.Closed(), Batch: true, First: q.Node.Small()})
	}
	return batches
}

// forRelay returns places for a joiner that brings room. It may use the reserve, because it gives back what it takes.
// A weaker peer's place comes first if that is much higher. Otherwise weak relays would form a chain, each in the last one's free slot.
func (q *question) forRelay(closed wire.ReachClasses) []wire.Offer {
	slots := q.ask.Slots
	offers := q.take(nil, closed, true)
	if len(offers) == 0 && slots > 1 {
		offers = q.take(nil, 0, true)
	}
	offers = q.Subtree.TakeGuestsPermit(q.now, offers, &q.asker)
	place, found := q.Subtree.ReserveHighestPlace(q.now, func(p *wire.Place) bool {
		higher := len(offers) == 0 || int(p.Depth)+tuning.LeastLevelsGained <= int(offers[0].Depth)
		return higher && addsRoom(slots, p) && nat.Compatible(&q.asker, &p.Contact)
	})
	if found && !permit.Lists(offers, place.ID) {
		offers = append([]wire.Offer{place.Offer}, offers...)
	}
	return q.fill(offers, wire.MaxOffers-1, func(p *wire.Place) bool { return addsRoom(slots, p) })
}

// forNeed names the origin itself if it can help, free slots, relays with emergency headroom, and last the places of leaves.
func (q *question) forNeed(repeats bool) []wire.Offer {
	var offers []wire.Offer
	if q.Node.Small() && len(q.Node.Full().Serving) > 0 && !nat.NeedsOpen(&q.asker) { // the server's own room is for those who can reach no other
		offers = q.forFirstPicture(0)
		if len(offers) == firstPictureOffers {
			return offers
		}
	}
	if self := q.Subtree.SelfOffer(q.now); self.Room > 0 || q.Gate != nil && !q.Node.Hidden() && len(q.Gate.needs) < maxNeeds/4 && (q.ask.Slots > 1 && q.Node.Position.Tight || q.Node.Rand.IntN(4) == 0) {
		offers = append(offers, self)
	}
	if !repeats {
		offers = q.Subtree.TakeGuestsPermit(q.now, q.Subtree.TakeGuestsPermit(q.now, offers, &q.asker), &q.asker)
		offers = q.Subtree.TakePermit(q.now, offers, permit.Want{Asker: &q.asker, First: true, Lot: q.Subtree.LotFor(&q.asker)})
	}
	if !repeats && q.Node.Small() && len(offers) < wire.MaxOffers-1 {
		offers = q.take(offers, 0, true)
	}
	offers = q.fill(offers, wire.MaxOffers-1, func(p *wire.Place) bool { return p.Room > 0 })
	if len(offers) < 2 && nat.NeedsOpen(&q.asker) { // a relay may be open, and not have found that out yet
		q.asker = nat.AtBest(q.asker)
		offers = q.fill(offers, wire.MaxOffers-1, func(p *wire.Place) bool { return p.Room > 0 && !p.Features.Has(wire.Browser) })
	}
	return q.fill(offers, wire.MaxOffers, func(p *wire.Place) bool { return p.Holder.Size <= 1 })
}

// forMeasuring names peers for a queued joiner to measure its upload against. Each times only a few joiners at once,
// so the node's own leaves are named too: a tree that is all leaves has no other place to draw than the origin's.
func (q *question) forMeasuring() []wire.Offer {
	var offers []wire.Offer
	if q.Subtree.TakesClients { // the joiner has a way here already, and can stay to be introduced
		offers = append(offers, q.Subtree.SelfOffer(q.now))
	}
	if leaf, ok := q.Subtree.RandomLeaf(); ok && nat.Compatible(&q.asker, &leaf.Contact) {
		offers = append(offers, leaf)
	}
	return q.fill(offers, 2, func(p *wire.Place) bool { return p.Holder.Size > 0 || q.Node.Rand.IntN(4) == 0 })
}

// addsRoom reports whether a joiner with the given slots adds to the tree by taking a place and adopting its holder.
func addsRoom(slots uint16, p *wire.Place) bool {
	h := &p.Holder
	return h.Size > 0 && promotion.MaySink(h, int(p.Depth)) && slots > h.Slots && (h.Size == 1 || slots > h.Slots+1 && h.Size < wire.MaxCount)
}

// fill adds random places that match, up to count offers in all.
func (q *question) fill(offers []wire.Offer, count int, match func(*wire.Place) bool) []wire.Offer {
	for draws := 0; draws < maxDraws && len(offers) < count; draws++ {
		if p, ok := q.Subtree.RandomPlace(q.now); ok && match(&p) && nat.Compatible(&q.asker, &p.Contact) && !permit.Lists(offers, p.ID) {
			offers = append(offers, p.Offer)
		}
	}
	return offers
}
