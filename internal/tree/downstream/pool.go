package downstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// pool holds offers of free slots on their way up the tree. Each offer is
// passed on only once, so that no two joiners are sent to one slot.
type pool struct {
	entries []pooled // highest in the tree first
}

type pooled struct {
	wire.Offer
	issued unit.Instant
	// How many of the slots have been given to joiners, and when last.
	reserved   uint16
	reservedAt unit.Instant
}

func (e *pooled) left() int { return int(e.Free) - int(e.reserved) }

func (e *pooled) aged(now unit.Instant) wire.Offer {
	o := e.Offer
	o.Age = now.Sub(e.issued)
	return o
}

func (p *pool) add(now unit.Instant, o wire.Offer, limit int) {
	e := pooled{Offer: o, issued: now.Add(-o.Age)}
	if i := slices.IndexFunc(p.entries, func(e pooled) bool { return e.ID == o.ID }); i >= 0 {
		if old := &p.entries[i]; old.reservedAt.Add(tuning.JoinTime) > e.issued {
			e.reserved, e.reservedAt = old.reserved, old.reservedAt
		}
		p.entries = slices.Delete(p.entries, i, i+1)
	}
	at, _ := slices.BinarySearchFunc(p.entries, e, func(a, b pooled) int { return local.ByDepth(a.Offer, b.Offer) })
	p.entries = slices.Insert(p.entries, at, e)
	p.entries = p.entries[:min(len(p.entries), limit)]
}

func (p *pool) expire(now unit.Instant) {
	p.entries = slices.DeleteFunc(p.entries, func(e pooled) bool { return now.Sub(e.issued) > tuning.OfferLife })
}

// pass takes out the best offers: at least one, and more until they add up to slots or take up room bytes.
// Those that a scarce class can use go first, and do not count towards slots, because the origin needs all of them.
func (p *pool) pass(now unit.Instant, slots float64, room int, scarce wire.ReachClasses) (offers []wire.Offer) {
	take := func(e *pooled) bool {
		if len(offers) == wire.MaxFreeList || room < e.Size() {
			return false
		}
		offers, room = append(offers, e.aged(now)), room-e.Size()
		return true
	}
	p.entries = slices.DeleteFunc(p.entries, func(e pooled) bool { return nat.Serves(&e.Contact, scarce) && take(&e) })
	passed := 0
	for ; passed < len(p.entries) && (passed == 0 || slots > 0) && take(&p.entries[passed]); passed++ {
		slots -= float64(p.entries[passed].Free)
	}
	p.entries = slices.Delete(p.entries, 0, passed)
	return offers
}

// reserve appends up to count offers that match and are not used up, and takes one slot from each.
func (p *pool) reserve(now unit.Instant, offers []wire.Offer, count int, match func(*wire.Offer) bool) []wire.Offer {
	for i := 0; i < len(p.entries) && count > 0; i++ {
		if e := &p.entries[i]; e.left() > 0 && match(&e.Offer) && !local.Lists(offers, e.ID) {
			e.reserved, e.reservedAt = e.reserved+1, now
			offers = append(offers, e.aged(now))
			count--
		}
	}
	return offers
}
