package tree

import (
	"slices"
	"time"

	"umbra/internal/unit"
	"umbra/internal/wire"
)

const (
	// A relay offers its free slots every offerEvery. An offer is good for offerLife.
	offerEvery = 1400 * time.Millisecond
	offerLife  = 3500 * time.Millisecond
	// joinTime is how long a joiner takes to use an offer, and so to show in the next.
	joinTime = 500 * time.Millisecond
	// Bounds on a relay's pool and on the origin's.
	maxPooled       = 96
	maxPooledAtRoot = 1536
)

// pool holds offers of free slots on their way up the tree. Each offer is a
// token: it is passed on once, so that no two joiners are sent after one slot.
type pool struct {
	entries []pooled // highest in the tree first
	ownAt   unit.Instant
	ownFree uint8
}

type pooled struct {
	wire.Offer
	issued unit.Instant
	// How many of the slots the origin has named to joiners, and when last.
	named   uint8
	namedAt unit.Instant
}

func (e *pooled) left() int { return int(e.Free) - int(e.named) }

func (e *pooled) aged(now unit.Instant) wire.Offer {
	o := e.Offer
	o.Age = now.Sub(e.issued)
	return o
}

func (p *pool) add(now unit.Instant, o wire.Offer, limit int) {
	e := pooled{Offer: o, issued: now.Add(-o.Age)}
	if i := slices.IndexFunc(p.entries, func(e pooled) bool { return e.ID == o.ID }); i >= 0 {
		if old := &p.entries[i]; old.namedAt.Add(joinTime) > e.issued {
			e.named, e.namedAt = old.named, old.namedAt
		}
		p.entries = slices.Delete(p.entries, i, i+1)
	}
	at, _ := slices.BinarySearchFunc(p.entries, e, func(a, b pooled) int { return byDepth(a.Offer, b.Offer) })
	p.entries = slices.Insert(p.entries, at, e)
	p.entries = p.entries[:min(len(p.entries), limit)]
}

func (p *pool) expire(now unit.Instant) {
	p.entries = slices.DeleteFunc(p.entries, func(e pooled) bool { return now.Sub(e.issued) > offerLife })
}

// pass takes out the best offers: at least one, and more until they add up to slots or take up room bytes.
func (p *pool) pass(now unit.Instant, slots float64, room int) []wire.Offer {
	var offers []wire.Offer
	for i := range p.entries[:min(len(p.entries), wire.MaxFreeList)] {
		e := &p.entries[i]
		if room -= e.Size(); room < 0 || i > 0 && slots <= 0 {
			break
		}
		offers = append(offers, e.aged(now))
		slots -= float64(e.Free)
	}
	p.entries = slices.Delete(p.entries, 0, len(offers))
	return offers
}

// name appends up to count offers that match and are not used up, and debits them.
func (p *pool) name(now unit.Instant, offers []wire.Offer, count int, match func(*wire.Offer) bool) []wire.Offer {
	for i := 0; i < len(p.entries) && count > 0; i++ {
		if e := &p.entries[i]; e.left() > 0 && match(&e.Offer) && !lists(offers, &e.Offer) {
			e.named, e.namedAt = e.named+1, now
			offers = append(offers, e.aged(now))
			count--
		}
	}
	return offers
}

func lists(offers []wire.Offer, o *wire.Offer) bool {
	return slices.ContainsFunc(offers, func(have wire.Offer) bool { return have.ID == o.ID })
}

// offerOwn puts the node's own free slots in its pool, now and then, and at once when there are more.
func (n *Node) offerOwn(now unit.Instant, self wire.Offer) {
	p := &n.pool
	if self.Free > 0 && (now.Sub(p.ownAt) >= offerEvery || self.Free > p.ownFree) {
		p.add(now, self, n.poolLimit())
		p.ownAt = now
	}
	p.ownFree = self.Free
}

func (n *Node) poolLimit() int {
	if n.root != nil {
		return maxPooledAtRoot
	}
	return maxPooled
}

// redirect returns places for a peer that has been refused. What suggest knows, many others are told
// too. So the first is a slot from the pool, which nobody else is sent after.
func (n *Node) redirect(now unit.Instant, c *conn, m *wire.Attach) []wire.Offer {
	var offers []wire.Offer
	if m.Rank.Size <= 1 {
		offers = n.pool.name(now, nil, 1, func(o *wire.Offer) bool {
			return o.ID != n.cfg.Self && o.ID != c.peer.ID && o.Reach.Meets(c.peer.Reach)
		})
	}
	for _, o := range n.suggest(now, &m.Rank, c.peer.Reach, nil) {
		if len(offers) < wire.MaxOffers && !lists(offers, &o) {
			offers = append(offers, o)
		}
	}
	return offers
}

// suggest returns places for a peer that cannot be here, highest first. If the peer
// is a child, none of them is in its own subtree, as far as this node can tell.
func (n *Node) suggest(now unit.Instant, rank *wire.Rank, reach wire.Reach, ch *child) []wire.Offer {
	var offers []wire.Offer
	add := func(o *wire.Offer) {
		if o.Reach.Meets(reach) && !lists(offers, o) && (ch == nil || o.ID != ch.conn.peer.ID) {
			offers = append(offers, *o)
		}
	}
	addFree := func(list ...wire.Offer) {
		for i := range list {
			if o := &list[i]; o.Free > 0 && o.ID != n.cfg.Self {
				add(o)
			}
		}
	}
	for _, other := range n.children {
		if other == ch || other.summary == nil || n.quitBy != 0 {
			continue
		}
		// A branch that is late lists no places, but its free slots are as good as any to a peer that is just as late.
		if other.staying() {
			addFree(other.summary.Self)
			addFree(other.summary.Refuges...)
		}
		for i := range other.summary.Places {
			if p := &other.summary.Places[i]; mass(rank) > mass(&p.Holder) && (p.Holder.Size == 0 || n.outranks(rank, &p.Holder)) {
				add(&p.Offer)
			}
		}
	}
	addFree(n.place.outside.offers...)
	addFree(n.up.refuges.offers...)
	n.rand.Shuffle(len(offers), func(i, j int) { offers[i], offers[j] = offers[j], offers[i] })
	slices.SortStableFunc(offers, byDepth)
	return offers[:min(len(offers), wire.MaxOffers)]
}
