package local

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// maxListed bounds an OfferList and a Blocklist.
const maxListed = 8

// OfferList is the last few offers that heartbeats have brought. Old ones stay
// until new ones come, because an orphan has nothing better.
type OfferList struct {
	offers []wire.Offer
	at     []unit.Instant
}

// All returns the offers, oldest first. The caller must not change them.
func (l *OfferList) All() []wire.Offer { return l.offers }

// Add takes new offers.
func (l *OfferList) Add(now unit.Instant, offers []wire.Offer) {
	for _, o := range offers {
		l.Remove(o.ID)
		for len(l.at) > 0 && now.Sub(l.at[0]) > tuning.ListedFor {
			l.Remove(l.offers[0].ID)
		}
		l.offers, l.at = bounded.Push(l.offers, o, maxListed), bounded.Push(l.at, now, maxListed)
	}
}

// Remove forgets a peer's offer.
func (l *OfferList) Remove(id identity.ID) {
	if i := slices.IndexFunc(l.offers, func(o wire.Offer) bool { return o.ID == id }); i >= 0 {
		l.offers, l.at = slices.Delete(l.offers, i, i+1), slices.Delete(l.at, i, i+1)
	}
}

// Clear forgets all offers.
func (l *OfferList) Clear() { l.offers, l.at = l.offers[:0], l.at[:0] }

// Best returns a copy of the offers, highest in the tree first, and the newest first among equals.
func (l *OfferList) Best() []wire.Offer {
	offers := slices.Clone(l.offers)
	slices.Reverse(offers)
	slices.SortStableFunc(offers, ByDepth)
	return offers
}

// Sample returns up to count of the offers, from a random point on.
func (l *OfferList) Sample(r *rand.Rand, count int) []wire.Offer {
	if count = min(count, len(l.offers)); count == 0 {
		return nil
	}
	picked, start := make([]wire.Offer, count), r.IntN(len(l.offers))
	for i := range picked {
		picked[i] = l.offers[(start+i)%len(l.offers)]
	}
	return picked
}

// ByDepth orders offers from the highest in the tree.
func ByDepth(a, b wire.Offer) int { return cmp.Compare(a.Depth, b.Depth) }

// Blocklist is the last few peers that failed this node, each for a while.
type Blocklist []blocked

type blocked struct {
	id    identity.ID
	until unit.Instant
}

// Add lists a peer until the given time.
func (l *Blocklist) Add(id identity.ID, until unit.Instant) {
	*l = bounded.Push(*l, blocked{id, until}, maxListed)
}

// Has reports whether a peer is listed.
func (l Blocklist) Has(id identity.ID) bool {
	return slices.ContainsFunc(l, func(b blocked) bool { return b.id == id })
}

// Expire removes the peers whose time is up.
func (l *Blocklist) Expire(now unit.Instant) {
	*l = slices.DeleteFunc(*l, func(b blocked) bool { return now >= b.until })
}
