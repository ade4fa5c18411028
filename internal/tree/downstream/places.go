package downstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tree/promotion"
	"umbra/internal/tuning"
)

// ReserveSlots appends up to count free slots that match. Nobody else is sent to them.
func (st *Subtree) ReserveSlots(now unit.Instant, offers []wire.Offer, count int, match func(*wire.Offer) bool) []wire.Offer {
	return st.pool.reserve(now, offers, count, match)
}

// redirect returns places for a peer that has been refused. Many others are
// told what suggest knows, so a leaf first gets a slot that is reserved for it.
func (st *Subtree) redirect(now unit.Instant, asker *wire.Contact, rank *wire.Rank) []wire.Offer {
	var offers []wire.Offer
	if rank.Size <= 1 {
		offers = st.pool.reserve(now, nil, 1, func(o *wire.Offer) bool {
			return o.ID != st.node.ID && o.ID != asker.ID && nat.Compatible(asker, &o.Contact)
		})
	}
	for _, o := range st.suggest(rank, asker, nil) {
		if len(offers) < wire.MaxOffers && !local.Lists(offers, o.ID) {
			offers = append(offers, o)
		}
	}
	return offers
}

// suggest returns places for a peer that cannot be here, highest first. If the peer
// is a child, none of them is in its own subtree, as far as this node can tell.
func (st *Subtree) suggest(rank *wire.Rank, peer *wire.Contact, ch *child) []wire.Offer {
	return st.suggestSparing(0, rank, peer, ch)
}

// suggestSparing is suggest without the relays that the spared classes can reach.
func (st *Subtree) suggestSparing(spared wire.ReachClasses, rank *wire.Rank, peer *wire.Contact, ch *child) []wire.Offer {
	n := st.node
	var offers []wire.Offer
	add := func(o *wire.Offer) {
		if nat.Compatible(peer, &o.Contact) && !nat.Serves(&o.Contact, spared) && !local.Lists(offers, o.ID) && (ch == nil || o.ID != ch.id()) {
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
	for _, other := range st.children.list {
		if other == ch || other.summary == nil || n.Quitting {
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
	slices.SortStableFunc(offers, local.ByDepth)
	return offers[:min(len(offers), wire.MaxOffers)]
}

// RandomPlace draws from all that the node knows: its pool, its own slots and its children's
// summaries. A holder that is not known counts as too large to displace. The draw may find nothing.
func (st *Subtree) RandomPlace(now unit.Instant) (wire.Place, bool) {
	random, children, unknown := st.node.Rand, st.children.list, wire.Rank{Size: wire.MaxCount}
	if pooled := len(st.pool.entries); pooled > 0 && random.IntN(pooled+4) < pooled*3/4 {
		return wire.Place{Offer: st.pool.entries[random.IntN(pooled)].aged(now)}, true
	}
	i := random.IntN(len(children) + 1)
	if i == len(children) {
		own := wire.Place{Offer: st.SelfOffer(now), Holder: unknown}
		if ch := st.children.weakest(func(ch *child) bool { return ch.summary != nil }); ch != nil {
			own.Holder = ch.rank
		}
		return own, true
	}
	s := children[i].summary
	if s == nil || len(s.Places)+len(s.Fallbacks) == 0 {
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
	for _, ch := range st.children.list {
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
		if ch.summary != nil && ch.summary.Size == 1 {
			return ch.summary.Self, true
		}
		break
	}
	return wire.Offer{}, false
}
