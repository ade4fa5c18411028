package downstream

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// Progress is how far a child had got when it was last heard.
type Progress struct {
	Peer    identity.ID
	Addr    netip.AddrPort
	HeardAt unit.Instant
	Head    chunk.Pos // the first slice that it lacks
}

// Progress tells of each child.
func (cs *Children) Progress() (children []Progress) {
	for _, ch := range cs.list {
		children = append(children, Progress{ch.id(), ch.link.Peer.Addr, ch.link.HeardAt, ch.out.Head()})
	}
	return children
}

// OldestLacked returns the number of the oldest chunk that a child lacks a slice of. The store must not be empty.
func (cs *Children) OldestLacked() uint64 {
	store := cs.node.Store
	oldest := store.Tip().Seq
	for _, ch := range cs.list {
		if s := store.From(ch.out.Head()); s != nil {
			oldest = min(oldest, s.Seq)
		}
	}
	return oldest
}

// AllJoinedAfter reports whether every child that is heard has started afresh since then, and so has no backlog.
func (cs *Children) AllJoinedAfter(t unit.Instant) bool {
	return cs.count(func(ch *child) bool { return !ch.suspect() && (ch.intent != wire.Join || ch.lease.Since() <= t) }) == 0
}
