package downstream

import (
	"math/rand/v2"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tree/permit"
	"umbra/internal/tree/promotion"
	"umbra/internal/tuning"
)

// TakePermit adds a permit from the pool to offers, if there is one. It spares the slots of the
// classes that are short of room, and does not use up a relay while the asker's class is short.
func (st *Subtree) TakePermit(now unit.Instant, offers []wire.Offer, w permit.Want) []wire.Offer {
	w.Spared, w.Except = st.node.Bulletins.Newest.Tight|st.node.Position.Scarce, offers
	if !w.First && st.node.Position.MostDemand() > 2*tuning.UrgentDemand { // a rush would use up the open relays before the bulletin could say so
		w.Spared |= wire.StrictIPv4.Set()
	}
	w.Evenly = st.node.Position.Short&^w.Closed != 0 && !w.First
	w.Via = st.node.Conns.NAT.Self().Addr
	if st.node.Small() || w.Lot != nil {
		w.Spared |= wire.StrictIPv4.Set()
		w.Lot = st.node.Rand
		w.Backstop = len(offers) > 0
	}
	if o, ok := st.Pool.Take(now, w); ok {
		offers = append(offers, o)
	}
	return offers
}

// LotFor returns the lot by which a viewer that must move gets its places, or nil if it gets the highest. In a crowd, all would try the same
// few, and each refusal costs a browser seconds. A leaf loses nothing by going deeper.
func (st *Subtree) LotFor(mover *wire.Contact) *rand.Rand {
	if st.node.Counterpart == nil || st.node.Position.Audience <= tuning.StandbyCrowd || mover.Features.Has(wire.Branch) {
		return nil
	}
	return st.node.Rand
}

// redirect returns places for a peer that has been refused. Many others are
// told what suggest knows, so a leaf first gets a permit, which is all that a joiner can use.
func (st *Subtree) redirect(now unit.Instant, asker *wire.Contact, m *wire.Attach) (offers []wire.Offer) {
	w := permit.Want{Asker: asker, First: m.Intent != wire.Join || m.Rank.Slots > 0}
	if !w.First {
		w.Closed = st.node.Closed() | st.node.Bulletins.Newest.Needy
	}
	if m.Intent != wire.Join {
		w.Lot = st.LotFor(asker)
	}
	if m.Rank.Size <= 1 && (m.Intent != wire.Join || m.Permit != wire.Permit{}) {
		offers = st.TakePermit(now, []wire.Offer{{Contact: wire.Contact{ID: st.node.ID}}}, w)[1:]
	}
	if m.Intent != wire.Join {
		offers = st.TakeGuestsPermit(now, offers, asker)
	}
	if len(offers) > 0 && m.Intent == wire.Need && offers[0].Features.Has(wire.FeedsLeaves) { // all who are refused here hear of the same highest places
		offers = st.TakePermit(now, offers, w)
	}
	if len(offers) > 0 && st.node.Small() && st.node.Position.Audience > tuning.LargeCrowd { // the highest places are long gone
		return offers
	}
	for _, o := range st.suggest(&m.Rank, asker, nil) {
		if len(offers) < wire.MaxOffers && m.Intent != wire.Join && !permit.Lists(offers, o.ID) {
			offers = append(offers, o)
		}
	}
	return offers
}

// suggest returns places for a peer that cannot be here, highest first. If the peer
// is a child, none of them is in its own subtree, as far as this node can tell.
func (st *Subtree) suggest(rank *wire.Rank, peer *wire.Contact, ch *child) []wire.Offer {
	n := st.node
	var offers []wire.Offer
	add := func(o *wire.Offer) {
		if nat.Compatible(peer, &o.Contact) && !permit.Lists(offers, o.ID) && (ch == nil || o.ID != ch.id()) {
			offers = append(offers, *o)
		}
	}
	addFree := func(list ...wire.Offer) {
		for i := range list {
			if o := &list[i]; o.Free > 0 && o.ID != n.ID {
				add(o)
			}
		}
	}
	for _, other := range st.children.some() {
		if other == ch || !other.counts() || n.Quitting {
			continue
		}
		// A branch that is late lists no places, but its free slots are as good as any to a peer that is just as late.
		if other.staying() {
			addFree(other.summary.Self)
			addFree(other.summary.Fallbacks...)
		}
		for i := range other.summary.Places {
			if p := &other.summary.Places[i]; promotion.Deserves(rank, p, n.Tuning.Probation) {
				add(&p.Offer)
			}
		}
	}
	addFree(n.Position.Outside.All()...)
	addFree(st.source.Fallbacks()...)
	n.Rand.Shuffle(len(offers), func(i, j int) { offers[i], offers[j] = offers[j], offers[i] })
	if st.LotFor(peer) == nil {
		slices.SortStableFunc(offers, local.ByDepth)
	}
	return offers[:min(len(offers), wire.MaxOffers)]
}

// RandomPlace draws from all that the node knows: its pool, its own slots and its children's
// summaries. A holder that is not known counts as too large to displace. The draw may find nothing.
func (st *Subtree) RandomPlace(now unit.Instant) (wire.Place, bool) {
	random, children, unknown := st.node.Rand, st.children.list, wire.Rank{Size: wire.MaxCount}
	if pooled := st.Pool.Len(); random.IntN(pooled+4) < pooled*3/4 {
		o, ok := st.Pool.Random(now, random)
		return wire.Place{Offer: o}, ok
	}
	i := random.IntN(len(children) + 1)
	if i == len(children) {
		own := wire.Place{Offer: st.SelfOffer(now), Holder: unknown}
		if ch := st.children.weakest(func(ch *child) bool { return ch.summary != nil }); ch != nil {
			own.Holder = ch.rank
		}
		return own, !st.node.Hidden()
	}
	s := children[i].summary
	if !children[i].counts() || len(s.Places)+len(s.Fallbacks) == 0 {
		return wire.Place{}, false
	}
	if i = random.IntN(len(s.Places) + len(s.Fallbacks)); i < len(s.Places) {
		return s.Places[i], true
	}
	return wire.Place{Offer: s.Fallbacks[i-len(s.Places)], Holder: unknown}, true
}

// ReserveHighestPlace returns the highest place that matches, among the node's own and those in its children's
// summaries. Nobody else is sent to it for a moment.
func (st *Subtree) ReserveHighestPlace(now unit.Instant, match func(*wire.Place) bool) (best wire.Place, found bool) {
	consider := func(p *wire.Place) {
		if (!found || p.Depth < best.Depth) && match(p) && !st.matcher.Taken(p) {
			best, found = *p, true
		}
	}
	if own := st.ownPlace(now); own != nil {
		consider(own)
	}
	for _, ch := range st.children.some() {
		if ch.summary != nil && ch.staying() {
			for i := range ch.summary.Places {
				consider(&ch.summary.Places[i])
			}
		}
	}
	if found {
		st.matcher.Reserve(best.ID, now.Add(tuning.JoinTime))
	}
	return best, found
}

// RandomLeaf draws a child, and returns it if it has no children itself.
func (st *Subtree) RandomLeaf() (wire.Offer, bool) {
	for ch := range st.children.fromRandom() {
		if ch.counts() && ch.summary.Size == 1 {
			return ch.summary.Self, true
		}
		break
	}
	return wire.Offer{}, false
}
