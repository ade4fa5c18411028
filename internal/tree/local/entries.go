package local

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// maxEntries bounds an EntryList.
const maxEntries = 160

// EntryList is the entry peers that a node has lately heard of, to refer joiners to.
type EntryList struct{ listed []listedEntry }

type listedEntry struct {
	wire.Entry
	at unit.Instant
}

// Add lists an entry peer. Its room is only its word, so that counts up to a bound.
func (l *EntryList) Add(now unit.Instant, e wire.Entry) {
	e.Room = min(max(e.Room, 1), tuning.MostEntryRoom)
	l.listed = slices.DeleteFunc(l.listed, func(old listedEntry) bool { return old.Addr == e.Addr || now.Sub(old.at) > tuning.OfferLife })
	l.listed = bounded.Push(l.listed, listedEntry{e, now}, maxEntries)
}

// Draw returns up to count entry peers that a viewer at the given address can reach, each with a chance in proportion to its room.
func (l *EntryList) Draw(now unit.Instant, random *rand.Rand, count int, viewer netip.AddrPort) (addrs []netip.AddrPort) {
	outside := wire.ScopeOf(viewer.Addr()) == wire.Public
	for _, e := range l.sample(now, random, count, func(e *wire.Entry) bool { return e.Addr.Addr().Is4() == viewer.Addr().Is4() && e.Addr != viewer }) {
		if !outside || wire.ScopeOf(e.Addr.Addr()) == wire.Public {
			addrs = append(addrs, e.Addr)
		}
	}
	return addrs
}

// Sample returns some of the entry peers for the node's parent, as Draw chooses them.
func (l *EntryList) Sample(now unit.Instant, random *rand.Rand) []wire.Entry {
	return l.sample(now, random, wire.MaxListedEntries, func(*wire.Entry) bool { return true })
}

// sample uses up a unit of each drawn peer's room, which spreads a burst of joiners.
func (l *EntryList) sample(now unit.Instant, random *rand.Rand, count int, match func(*wire.Entry) bool) (drawn []wire.Entry) {
	var weights [maxEntries]uint8
	total := 0
	for i := range l.listed {
		if e := &l.listed[i]; now.Sub(e.at) <= tuning.OfferLife && match(&e.Entry) {
			weights[i], total = e.Room, total+int(e.Room)
		}
	}
	for total > 0 && len(drawn) < count {
		i, at := 0, random.IntN(total)
		for ; at >= int(weights[i]); i++ {
			at -= int(weights[i])
		}
		e := &l.listed[i].Entry
		drawn, total, weights[i] = append(drawn, *e), total-int(weights[i]), 0
		e.Room = max(e.Room-1, 1)
	}
	return drawn
}

// ClaimEvery returns how often a relay claims its line from the origin. The whole audience then sends a bounded number a second.
func ClaimEvery(audience uint32) time.Duration {
	return max(tuning.LeastClaimEvery, time.Duration(audience)*time.Second/tuning.CrowdRate)
}
