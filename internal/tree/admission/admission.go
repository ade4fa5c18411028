// Package admission decides which joiners are let in and which must queue, and names the
// peers that joiners and orphans should try. It keeps nothing for any one viewer.
package admission

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

const (
	// answerBytes is about the size of a Welcome.
	answerBytes = 300
	// A budget allows at least leastBurst answers at once.
	leastBurst = 40
	// maxDraws bounds the search for places that suit one asker.
	maxDraws = 24
)

// Admission answers the questions that viewers send the origin.
type Admission struct {
	subtree *downstream.Subtree
	rand    *rand.Rand
	upload  unit.Rate

	gate             gate
	joiners, orphans unit.Bucket
}

// New returns the admission of an origin with the given key and upload.
func New(key ed25519.PrivateKey, upload unit.Rate, subtree *downstream.Subtree, random *rand.Rand) Admission {
	retryRate := upload.Times(tuning.QueueShare*tuning.JoinerShare).Bytes(time.Second) / answerBytes
	return Admission{subtree: subtree, rand: random, upload: upload, gate: newGate(key, retryRate)}
}

// Round takes the tree's newest totals, and sets what the origin's heartbeats tell the tree.
func (a *Admission) Round(now unit.Instant, p *local.Position) {
	totals := a.subtree.Totals()
	totals.Safe = max(totals.Safe, 1)
	a.gate.update(now, &totals)
	p.Audience, p.Scarce, p.Tight = totals.Size, a.gate.scarce, a.gate.tight || a.gate.scarce != 0
	p.Demand = tuning.DemandPerJoin*a.gate.demand() + min(float64(totals.Size)/4, tuning.IdleDemand)
}

// Tight reports whether the tree as a whole is short of room.
func (a *Admission) Tight() bool { return a.gate.tight }

// MostViewers returns how many viewers there can be at most, whatever peers claim.
func (a *Admission) MostViewers() uint32 { return a.gate.known }

// Spare returns how many more joiners without upload would be let in.
func (a *Admission) Spare() int { return max(0, a.gate.spare()) }

// Affords reports whether the upload allows one more answer, and counts it if so.
func (a *Admission) Affords(now unit.Instant, purpose wire.Purpose) bool {
	budget, share := &a.joiners, tuning.JoinerShare
	if purpose == wire.ToReattach {
		budget, share = &a.orphans, tuning.OrphanShare
	}
	rate := max(a.upload.Times(share), tuning.StrangerFloor)
	return budget.Take(now, rate, answerBytes, max(tuning.AnswerBurst, rate.Time(leastBurst*answerBytes)))
}

// Answer fills in the verdict and the offers of w.
func (a *Admission) Answer(now unit.Instant, from netip.AddrPort, m *wire.Ask, w *wire.Welcome) {
	c := chooser{Admission: a, now: now, asker: wire.Contact{Way: wire.Way{Addr: from, Reach: m.Reach}, Other: m.Other}}
	switch m.Purpose {
	case wire.ToReattach:
		a.gate.heardOf()
		a.gate.noteNeed(now, &c.asker)
		a.gate.noteOrphan(&c.asker, m.CutOff)
		w.Offers = c.forOrphan(m.Slots)
	case wire.ToJoin:
		j := a.gate.meet(now, from, m)
		if j.waited >= tuning.NeedShowsAfter {
			a.gate.noteNeed(now, &c.asker)
		}
		w.Shared, w.Ticket = j.shared, a.gate.ticket(now, from.Addr(), now.Add(-j.waited))
		if queue := c.admit(j, w); queue != nil {
			queue.enqueue(j, w, a.gate.retryRate)
			w.Offers = c.forMeasuring()
		} else {
			a.gate.count(j)
			a.gate.heardOf()
		}
	}
}

// chooser picks the offers for one asker.
type chooser struct {
	*Admission
	now    unit.Instant
	asker  wire.Contact
	spared wire.ReachClasses // relays that these classes can reach are not named
}

// admit gives a joiner its offers, or else returns the account in whose queue it must wait.
// A joiner is sent to scarce slots only if no others are on offer to it, and only as their account allows.
func (c chooser) admit(j joiner, w *wire.Welcome) (queue *account) {
	g, confined := &c.gate, nat.Confined(&c.asker, c.gate.scarce)
	if !g.admits(j) {
		return &g.account
	}
	othersQueue, among := g.total().queues[j.queue].length() > 0, nat.ClassesOf(&c.asker)
	if !confined {
		if w.Offers = c.sparing(g.scarce).forJoiner(j.slots, othersQueue); len(w.Offers) > 0 {
			return nil
		}
		among = g.scarce
	}
	scarce := g.scarceAccount(among)
	if scarce == nil {
		return &g.account
	}
	if !nat.Serves(&c.asker, scarce.class.Set()) {
		j.slots = 0
	}
	if scarce.admits(j) {
		w.Offers = c.forJoiner(j.slots, scarce.queue() > 0)
	}
	switch {
	case len(w.Offers) > 0:
		w.MayUseScarce = true
		scarce.count(j)
		return nil
	case confined:
		return &scarce.account
	}
	return &g.account
}

// sparing returns a chooser that leaves out the relays which the given classes can reach.
func (c chooser) sparing(classes wire.ReachClasses) chooser {
	c.spared = classes
	return c
}

// suits reports whether the asker may be sent to a relay.
func (c chooser) suits(relay *wire.Contact) bool {
	return nat.Compatible(&c.asker, relay) && !nat.Serves(relay, c.spared)
}

// forJoiner names two free slots, or one while others queue, and adds places to fall back on. Open relays
// are few and are all that some peers can reach, so others are named first. But one open relay
// is always included, because a newcomer cannot know yet what it can reach. If that relay has no slot for it, it learns its NAT there.
func (c chooser) forJoiner(slots uint16, othersQueue bool) []wire.Offer {
	count, openOnly := 2, nat.NeedsOpen(&c.asker) && c.gate.scarce == 0 && !c.gate.tight
	if othersQueue {
		count = 1
	}
	offers := c.withHigherPlace(c.reserve(nil, count), slots)
	open := chooser{Admission: c.Admission, now: c.now, asker: nat.AtWorst(c.asker)}
	if len(offers) > 0 && !nat.Compatible(&open.asker, &offers[0].Contact) && !nat.Compatible(&open.asker, &offers[len(offers)-1].Contact) {
		offers = open.fill(offers, len(offers)+1, func(p *wire.Place) bool { return hasRoom(p) || c.spared != 0 })
	}
	if len(offers) == 0 && slots == 0 && !openOnly {
		return nil
	}
	return c.fill(offers, 2*count-1+min(1, int(slots)), func(p *wire.Place) bool {
		return p.Free > 0 || addsRoom(slots, p) || openOnly && p.Room > 0
	})
}

// withHigherPlace puts a weaker peer's place before the free slots, if a joiner that brings room would be
// much higher there. Otherwise a trickle of weak relays would form a chain, each in the last one's free slot.
func (c chooser) withHigherPlace(free []wire.Offer, slots uint16) []wire.Offer {
	if slots == 0 {
		return free
	}
	place, found := c.subtree.ReserveHighestPlace(c.now, func(p *wire.Place) bool {
		higher := len(free) == 0 || int(p.Depth)+tuning.LeastLevelsGained <= int(free[0].Depth)
		return higher && p.Holder.Size > 0 && addsRoom(slots, p) && c.suits(&p.Contact)
	})
	if !found {
		return free
	}
	return append([]wire.Offer{place.Offer}, free...)
}

// forOrphan names the origin itself now and then, free slots, relays with emergency headroom, and last the places of leaves.
func (c chooser) forOrphan(slots uint16) []wire.Offer {
	var offers []wire.Offer
	if self := c.subtree.SelfOffer(c.now); self.Room > 0 || slots > 1 && c.gate.tight || c.rand.IntN(4) == 0 {
		offers = append(offers, self)
	}
	if wanted := len(offers) + 2; !nat.Confined(&c.asker, c.gate.scarce) {
		offers = c.sparing(c.gate.scarce).reserve(offers, 2)
		offers = c.reserve(offers, wanted-len(offers))
	} else {
		offers = c.reserve(offers, 2)
	}
	offers = c.fill(offers, wire.MaxOffers-1, hasRoom)
	return c.fill(offers, wire.MaxOffers, func(p *wire.Place) bool { return p.Holder.Size <= 1 })
}

// forMeasuring names peers for a queued joiner to measure its upload against. Each times only a few joiners at once,
// so the origin's own leaves are named too: a tree that is all leaves has no other place to draw than the origin's.
func (c chooser) forMeasuring() []wire.Offer {
	var offers []wire.Offer
	if leaf, ok := c.subtree.RandomLeaf(); ok && nat.Compatible(&c.asker, &leaf.Contact) {
		offers = append(offers, leaf)
	}
	return c.fill(offers, 2, func(p *wire.Place) bool { return p.Holder.Size > 0 || c.rand.IntN(4) == 0 })
}

// addsRoom reports whether a joiner with the given slots adds to the tree by taking a place and adopting its holder.
func addsRoom(slots uint16, p *wire.Place) bool {
	return slots > p.Holder.Slots && (p.Holder.Size == 1 || slots > p.Holder.Slots+1 && p.Holder.Size < wire.MaxCount)
}

func hasRoom(p *wire.Place) bool { return p.Room > 0 }

func (c chooser) reserve(offers []wire.Offer, count int) []wire.Offer {
	return c.subtree.ReserveSlots(c.now, offers, count, func(o *wire.Offer) bool { return c.suits(&o.Contact) })
}

// fill adds random places that match, up to count offers in all.
func (c chooser) fill(offers []wire.Offer, count int, match func(*wire.Place) bool) []wire.Offer {
	for draws := 0; draws < maxDraws && len(offers) < count; draws++ {
		if p, ok := c.subtree.RandomPlace(c.now); ok && match(&p) && c.suits(&p.Contact) && !local.Lists(offers, p.ID) {
			offers = append(offers, p.Offer)
		}
	}
	return offers
}
