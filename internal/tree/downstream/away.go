package downstream

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// away is the children that have left and may be back in a moment, as a page is that reloads.
// Joiners do not get their slots. Orphans do, since they are losing seconds now.
type away struct {
	children []absence
	// allUntil stands for the children that the node had before it was itself reloaded.
	allUntil unit.Instant
	// strict counts those that can reach only open hosts, with such children as have just fallen silent. It is as of the last round.
	strict int
}

type absence struct {
	id     identity.ID
	until  unit.Instant
	strict bool
}

// keepFor keeps the slot of a child that is leaving, for as long as it has asked. It keeps no more slots than the node has.
func (cs *Children) keepFor(now unit.Instant, peer *wire.Contact, asked time.Duration) {
	if a := &cs.away; len(a.children) < cs.node.MostKept() {
		a.children = append(a.children, absence{peer.ID, now.Add(min(asked, tuning.MostAway)), nat.NeedsOpen(peer)})
	}
}

// back reports whether a slot is kept for a peer, and stops keeping it.
func (a *away) back(id identity.ID) bool {
	before := len(a.children)
	a.children = slices.DeleteFunc(a.children, func(ch absence) bool { return ch.id == id })
	return len(a.children) < before
}

// noteAbsences runs in each round.
func (cs *Children) noteAbsences(now unit.Instant) {
	a := &cs.away
	a.children = slices.DeleteFunc(a.children, func(ch absence) bool { return now >= ch.until })
	if a.strict = 0; cs.node.Account.Heard() < cs.Len() {
		a.strict = cs.count(func(ch *child) bool {
			peer := &ch.link.Peer.Contact
			return ch.suspect() && peer.Features.Has(wire.Browser) && nat.NeedsOpen(peer)
		})
	}
	for _, ch := range a.children {
		if ch.strict {
			a.strict++
		}
	}
}

// awaitsStrict reports whether all the free upload is that of pages which may be reloading, and have no other relay to turn to. The asker has.
// A slot of the full picture would leave six of them dark.
func (b *bid) awaitsStrict() bool {
	small := b.counterpart
	if b.node.Small() {
		small = b.Children
	}
	if small == nil || nat.NeedsOpen(b.asker) {
		return false
	}
	kept := int(small.node.Rate * unit.Rate(small.away.strict) / max(1, b.node.Rate))
	return kept > 0 && b.roomInNeed() <= kept
}

// AwaitChildren says that the node is a page which had children before it was reloaded. They need its slots more than any joiner.
func (cs *Children) AwaitChildren(now unit.Instant) { cs.away.allUntil = now.Add(tuning.ReturnFor) }
