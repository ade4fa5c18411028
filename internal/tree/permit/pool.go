package permit

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// maxSuspects bounds the relays whose permits have been reported not to work.
const maxSuspects = 64

// handful is how many of one relay's permits are passed on together, if it has that many and no more are wanted.
const handful = tuning.ProbedSlots / 2

// backstopsPerUse is about how many backstops are handed out for each that takes a slot. The others are not counted as gone.
const backstopsPerUse = 3

// easyLots is how much likelier a relay is drawn that the viewer can dial without a new handshake at an introducer. In a rush those run out before the slots do.
const easyLots = 8

// mostOverbooked is how many permits an admitter draws by lot for one slot, if it has no others. Many go unused, and a chance is better than a referral.
const mostOverbooked = 3

// Pool holds the permits that have reached a node, one batch for each relay. Each permit is passed to the parent or
// handed to a joiner, and not both. The pool remembers those that it has passed on, for viewers that come before joiners.
type Pool struct {
	// RoomiestFirst passes on the largest and newest batches, and not the highest. A last slot high in the tree mostly goes to a climber before a joiner gets there.
	RoomiestFirst bool

	batches  []batch // highest in the tree first
	suspects []suspect
}

type batch struct {
	wire.Offer
	serves wire.ReachClasses
	issued unit.Instant
	// The lowest indexes go to the parent, and the highest to viewers.
	passed, given uint16
	arriveBy      unit.Instant // the viewers that were given some will have used them by then
	listedAbove   bool         // the parent holds an earlier batch of this relay's
	lent          bool         // those that were passed went to another entry peer, and not to the parent
	borrowed      bool         // it came from another entry peer, and goes no further
	lapses        uint8        // how many times in a row permits were handed out, and nobody came
	doubted       bool         // the relay is a suspect
}

type suspect struct {
	tag     identity.Tag
	reports int
	until   unit.Instant
}

// own returns how many of the permits are this node's to hand out.
func (b *batch) own() int { return max(0, int(b.Free)-int(b.passed)-int(b.given)) }

func (b *batch) aged(now unit.Instant) wire.Offer {
	o := b.Offer
	o.Age = now.Sub(b.issued)
	return o
}

// Add takes a relay's batch in place of its last one. An empty batch withdraws that. The deepest batches go if there are over limit.
func (p *Pool) Add(now unit.Instant, o wire.Offer, limit int) { p.add(now, batch{Offer: o}, limit) }

// Borrow takes a batch from another entry peer. That is only a stranger's word, so it replaces only another borrowed one, and few of its permits count.
// Whatever depth it claims, it goes in the middle of the pool, and takes no other's place there.
func (p *Pool) Borrow(now unit.Instant, o wire.Offer, limit int) {
	if len(p.batches) >= limit {
		p.batches = slices.DeleteFunc(p.batches, func(b batch) bool { return b.borrowed && b.own() == 0 })
	}
	if len(p.batches) >= limit {
		return
	}
	if len(p.batches) > 0 {
		o.Depth = p.batches[len(p.batches)/2].Depth
	}
	if o.Free = min(o.Free, handful); !slices.ContainsFunc(p.batches, func(b batch) bool { return b.ID == o.ID && !b.borrowed }) {
		p.add(now, batch{Offer: o, borrowed: true}, limit)
	}
}

func (p *Pool) add(now unit.Instant, b batch, limit int) {
	o := b.Offer
	b.serves, b.issued = nat.ServedBy(&o.Contact), now.Add(-o.Age)
	b.doubted = slices.ContainsFunc(p.suspects, func(s suspect) bool { return s.tag == o.ID.Tag() && s.reports >= tuning.FailuresToDoubt })
	if i := slices.IndexFunc(p.batches, func(b batch) bool { return b.ID == o.ID }); i >= 0 {
		old := &p.batches[i]
		if b.listedAbove = old.listedAbove || old.passed > 0 && !old.lent; old.arriveBy > b.issued {
			arrived := max(0, int(old.Free)-int(o.Free))
			b.given, b.arriveBy = uint16(max(0, int(old.given)-arrived-beyondBatch(&o))), old.arriveBy // the rest are still on their way
		}
		b.lapses = old.lapsesBefore(&b)
		p.batches = slices.Delete(p.batches, i, i+1)
	}
	if o.Free > 0 || b.listedAbove {
		at, _ := slices.BinarySearchFunc(p.batches, o.Depth, func(b batch, depth uint8) int { return cmp.Compare(b.Depth, depth) })
		p.batches = slices.Insert(p.batches, at, b)
		p.batches = p.batches[:min(len(p.batches), limit)]
	}
}

// beyondBatch returns how many joiners a server can surely take besides those of its batch. It passes on only as many permits as
// are wanted, so its batches do not shrink as joiners arrive. Without this, all who were ever sent there would seem to be on their way still.
func beyondBatch(o *wire.Offer) int {
	if o.Room <= 2*tuning.ProbedSlots {
		return 0
	}
	return max(0, int(o.Room)-int(o.Free)) / tuning.RoomPerPermit
}

// lapsesBefore returns the lapses of the batch that replaces b.
func (b *batch) lapsesBefore(next *batch) uint8 {
	switch {
	case next.Free < b.Free:
		return 0
	case b.given > 0 && next.given == 0:
		return min(b.lapses+1, tuning.LapsesToLot)
	}
	return b.lapses
}

// Expire forgets the batches that are too old to hand out.
func (p *Pool) Expire(now unit.Instant) {
	p.batches = slices.DeleteFunc(p.batches, func(b batch) bool { return now.Sub(b.issued) > tuning.OfferLife })
	p.suspects = slices.DeleteFunc(p.suspects, func(s suspect) bool { return now >= s.until })
}

// Failed takes a viewer's word that a relay's permit did not work. After a few such reports its permits
// stop counting for a while, and are handed out only when there are no others.
func (p *Pool) Failed(now unit.Instant, tag identity.Tag) {
	i := slices.IndexFunc(p.suspects, func(s suspect) bool { return s.tag == tag })
	if i < 0 {
		p.suspects = bounded.Push(p.suspects, suspect{tag: tag}, maxSuspects)
		i = len(p.suspects) - 1
	}
	s := &p.suspects[i]
	if s.reports, s.until = s.reports+1, now.Add(tuning.DoubtFor); s.reports == tuning.FailuresToDoubt {
		for i := range p.batches {
			p.batches[i].doubted = p.batches[i].doubted || p.batches[i].ID.Tag() == tag
		}
	}
}

// Stock counts the node's own permits that each class can use.
func (p *Pool) Stock() (stock wire.ByClass[int]) {
	var bySet [1 << wire.ReachClassCount]int32
	for i := range p.batches {
		if b := &p.batches[i]; !b.doubted {
			bySet[b.serves] += int32(b.own())
		}
	}
	for set, count := range bySet {
		if count > 0 {
			for class := range wire.ReachClasses(set).All {
				stock[class] += int(count)
			}
		}
	}
	return stock
}

// Doubted counts the free slots of the relays whose permits have been reported not to work, of those that a class could use.
func (p *Pool) Doubted(class wire.ReachClass) (slots int) {
	for i := range p.batches {
		if b := &p.batches[i]; b.doubted && b.serves.Has(class) {
			slots += int(b.Room)
		}
	}
	return slots
}

// Pass takes out permits for the parent, highest first: as many as are wanted for each class and
// fit in room bytes, and one batch in any case. It also withdraws the batches that are used up.
func (p *Pool) Pass(now unit.Instant, wanted wire.ByClass[int], room int) (offers []wire.Offer) {
	idle := true
	for _, b := range p.unpassed() {
		most := 0
		for class := range b.serves.All {
			most = max(most, wanted[class])
		}
		if idle {
			most = max(most, 1)
		}
		count := min(b.own(), max(most, min(most, 1)*handful))
		if withdrawn := b.listedAbove && b.own() == 0; count == 0 && !withdrawn {
			continue
		}
		o := b.aged(now)
		if o.Free, room = uint16(count), room-o.Size(); room < 0 || len(offers) == wire.MaxFreeList {
			break
		}
		offers, b.passed, b.listedAbove, idle = append(offers, o), o.Free, false, idle && count == 0
		for class := range b.serves.All {
			wanted[class] -= count
		}
	}
	return offers
}

// unpassed returns the batches that could go to the parent, the best first.
func (p *Pool) unpassed() (list []*batch) {
	for i := range p.batches {
		if b := &p.batches[i]; b.passed == 0 && !b.borrowed {
			list = append(list, b)
		}
	}
	if p.RoomiestFirst {
		slices.SortStableFunc(list, func(a, b *batch) int {
			return cmp.Or(cmp.Compare(b.worth(), a.worth()), cmp.Compare(b.issued, a.issued))
		})
	}
	return list
}

// worth is how many joiners the parent could place, or keep from a full relay, by hearing of the batch.
func (b *batch) worth() int {
	if b.listedAbove && b.own() == 0 {
		return 2
	}
	return min(b.own(), handful)
}

// Want says which permit to hand out.
type Want struct {
	Asker *wire.Contact
	// Closed leaves out the relays that any of these classes can reach, and Spared puts them last.
	Closed, Spared wire.ReachClasses
	// Evenly takes from the relay with the most permits, and not from the highest. What is left is then spread
	// over many relays, and a relay that offers slots which it does not have is the first to be tried.
	Evenly bool
	// First says that the asker comes before other joiners, so it may have a permit that has been passed on.
	First bool
	// Lot, if it is not nil, chooses by chance, and numbers the permit by chance. Admitters that share a batch then seldom give out the same slot, and never the same permit.
	Lot *rand.Rand
	// Via is an introducer that the asker is connected to already.
	Via netip.AddrPort
	// Backstop, with Lot, says that the asker will use the permit only if another fails.
	Backstop bool
	// Batch asks for the key to a handful, for another entry peer to hand out.
	Batch bool
	// Except lists the offers that the asker has already.
	Except []wire.Offer
}

// choose returns the batch that suits a want best, of those that match, or nil.
func (p *Pool) choose(w Want, match func(*batch) bool) (best *batch) {
	bestCost, lots := 0, 0
	for i := range p.batches {
		b := &p.batches[i]
		left := b.own()
		if w.First {
			left = int(b.Free) - int(b.given)
		}
		spent := left <= 0
		if spent && !(w.First && w.Lot != nil && !w.Batch && int(b.given) < mostOverbooked*int(b.Free)) || w.Batch && (b.passed > 0 && !w.First || b.borrowed) || b.serves&w.Closed != 0 {
			continue
		}
		cost := bits.OnesCount8(uint8(b.serves&w.Spared)) << 16
		if b.doubted {
			cost += 1 << 20
		}
		if spent {
			cost, left = cost+1<<19, 1
		}
		if w.Lot != nil && b.Via.IsValid() && b.Via != w.Via && slices.ContainsFunc(w.Except, func(o wire.Offer) bool { return o.Via == b.Via }) {
			cost++ // one failed introducer would spoil both
		}
		if w.First && w.Lot == nil && !w.Batch && b.Features.Has(wire.FeedsLeaves) { // a leaf in need has time for few dials
			cost -= b.lots(left, w.Via)
		}
		if w.Evenly && w.Lot == nil {
			cost -= left
		}
		switch {
		case best != nil && (cost > bestCost || cost == bestCost && w.Lot == nil) || !match(b):
		case best == nil || cost < bestCost:
			best, bestCost, lots = b, cost, b.lots(left, w.Via)
		default:
			own := b.lots(left, w.Via)
			lots += own
			if w.Lot.IntN(lots) < own {
				best = b
			}
		}
	}
	return best
}

// lots returns the batch's weight in a lot. A relay's last slot may well be gone before the viewer comes, and a browser
// is slow to reach unless the viewer is connected to its introducer.
func (b *batch) lots(left int, via netip.AddrPort) int {
	lots := 2*min(left, handful) - 1
	if b.Via == via || !b.Features.Has(wire.Browser) {
		lots *= easyLots
	}
	return lots
}

// Take hands out one permit, or one batch.
func (p *Pool) Take(now unit.Instant, w Want) (wire.Offer, bool) {
	best := p.choose(w, func(b *batch) bool {
		return b.ID != w.Asker.ID && nat.Compatible(w.Asker, &b.Contact) && !Lists(w.Except, b.ID)
	})
	if best == nil {
		return wire.Offer{}, false
	}
	if w.Batch && w.First { // both admitters hand it out
		o := best.aged(now)
		o.Free = min((best.Free-best.given+1)/2, handful)
		best.given += o.Free / 2
		return o, true
	}
	if w.Batch {
		o := best.aged(now)
		o.Free = uint16(min(best.own(), handful))
		best.passed, best.lent = o.Free, true
		return o, true
	}
	o := best.give(now, tuning.JoinTime+nat.SetupTime(w.Asker, &best.Contact))
	if w.Lot != nil {
		o.Permit = Single(best.Permit, uint16(w.Lot.Uint32()))
		if w.Backstop && w.Lot.IntN(backstopsPerUse) > 0 {
			best.given--
		}
	}
	return o, true
}

// TakeOpening hands out one permit for a viewer of which only the class is known, so w has no asker.
func (p *Pool) TakeOpening(now unit.Instant, class wire.ReachClass, w Want) (wire.Opening, bool) {
	var best *batch
	for lapses := uint8(0); best == nil && lapses <= tuning.LapsesToLot; lapses++ { // a relay that nobody has come to may be out of reach
		best = p.choose(w, func(b *batch) bool { return b.serves.Has(class) && b.lapses == lapses })
	}
	if best == nil {
		return wire.Opening{}, false
	}
	return wire.Opening{Offer: best.give(now, tuning.OpeningTime), For: class, ByLot: best.lapses >= tuning.LapsesToLot}, true
}

// give hands out one of the permits, to a viewer that takes so long to use it.
func (b *batch) give(now unit.Instant, takes time.Duration) wire.Offer {
	b.given, b.arriveBy = b.given+1, now.Add(takes)
	o := b.aged(now)
	o.Permit = Single(b.Permit, b.Free-b.given)
	return o
}

// Random returns one of the relays, without a permit.
func (p *Pool) Random(now unit.Instant, random *rand.Rand) (wire.Offer, bool) {
	if len(p.batches) == 0 {
		return wire.Offer{}, false
	}
	o := p.batches[random.IntN(len(p.batches))].aged(now)
	o.Permit = wire.Permit{}
	return o, true
}

// Len returns the number of relays in the pool.
func (p *Pool) Len() int { return len(p.batches) }

// Lists reports whether one of the offers is from the given peer.
func Lists(offers []wire.Offer, id identity.ID) bool {
	return slices.ContainsFunc(offers, func(o wire.Offer) bool { return o.ID == id })
}
