package downstream

import (
	"iter"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

// A leaf that looks back keeps its lease, and is sent hollow slices. This file tells package timeshift what upload that frees.

// mostHollow bounds one request, so that a child whose word of its return is lost soon gets the video again.
const mostHollow = 3 * time.Second

func (l *link) onHollow(now unit.Instant, m *wire.Hollow) {
	if l.child != nil {
		l.child.hollowUntil = now.Add(min(m.For, mostHollow))
	}
}

func (ch *child) hollow(now unit.Instant) bool { return now < ch.hollowUntil }

// Hollow returns how many of the children are being sent no video.
func (cs *Children) Hollow(now unit.Instant) int {
	return cs.count(func(ch *child) bool { return ch.hollow(now) })
}

// IsHollow reports whether a peer is one of those.
func (cs *Children) IsHollow(now unit.Instant, id identity.ID) bool {
	ch := cs.named(id)
	return ch != nil && ch.hollow(now)
}

// Relays returns the connections to the children that can feed others.
func (cs *Children) Relays() iter.Seq[*conn.Conn] {
	return func(yield func(*conn.Conn) bool) {
		for _, ch := range cs.list {
			if !ch.leaf() && !ch.suspect() && !yield(ch.link.Conn) {
				return
			}
		}
	}
}
