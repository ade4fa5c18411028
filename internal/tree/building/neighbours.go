package building

import (
	"net/netip"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree/ledger"
	"umbra/internal/tuning"
)

// maxNeighbours is above a screen's children, its parent and a crowd of callers.
const maxNeighbours = 96

// neighbour is a screen to which there is a local path.
type neighbour struct {
	id      identity.ID
	said    *wire.Hello // nil until it has been heard
	heardAt unit.Instant
	told    *wire.Hello // nil if it is owed a hello at once
	toldAt  unit.Instant
	// neededAt is when it was met, or was last this screen's parent or child.
	neededAt  unit.Instant
	refusedAt unit.Instant  // when it last failed to give this screen a place
	lease     *ledger.Lease // nil unless it is a child
}

func (s *Screen) neighbour(id identity.ID) *neighbour {
	if i := slices.IndexFunc(s.neighbours, func(n *neighbour) bool { return n.id == id }); i >= 0 {
		return s.neighbours[i]
	}
	return nil
}

func (s *Screen) heardFrom(id identity.ID) bool {
	n := s.neighbour(id)
	return n != nil && n.said != nil
}

// greet returns the neighbour with that ID, and adds it if it is new. It returns nil if there are too many.
func (s *Screen) greet(now unit.Instant, id identity.ID) *neighbour {
	n := s.neighbour(id)
	if n == nil && len(s.neighbours) < maxNeighbours {
		n = &neighbour{id: id, heardAt: now, neededAt: now}
		s.neighbours = append(s.neighbours, n)
	}
	return n
}

func (s *Screen) onHello(now unit.Instant, from netip.AddrPort, m *wire.Hello) {
	if from != wire.IndoorAddr(m.ID) || m.ID == s.node.ID || len(m.Path) != int(m.Depth)+1 || m.Path[m.Depth] != m.ID.Tag() {
		return
	}
	// The last hellos of a neighbour that is being forgotten must not start it all again.
	if s.neighbour(m.ID) == nil && !m.Greets && !m.Asks && !m.Grants {
		return
	}
	n := s.greet(now, m.ID)
	if n == nil {
		return
	}
	if m.Greets || m.Asks && n.lease == nil {
		n.told = nil
	}
	n.said, n.heardAt, s.metAt = m, now, now
	s.family.onHello(now, n)
}

// forget lets go of the neighbours that are silent or of no use.
func (s *Screen) forget(now, readUpTo unit.Instant) {
	s.neighbours = slices.DeleteFunc(s.neighbours, func(n *neighbour) bool {
		if n.lease != nil || n == s.family.parent || n == s.family.asked || n.id == s.family.parentsHeir() || s.heir && n.said != nil && n.said.Keeps {
			n.neededAt = now
		}
		gone := readUpTo.Sub(n.heardAt) > tuning.SuspectAfter || now.Sub(n.neededAt) > tuning.KnownFor
		if gone {
			s.family.part(now, n)
		}
		return gone
	})
}

// sendHellos sends those that are due or have news.
func (s *Screen) sendHellos(now unit.Instant) {
	common := s.family.hello()
	for _, n := range s.neighbours {
		m := s.family.helloTo(n, common)
		if n.told == nil || now.Sub(n.toldAt) >= tuning.HelloEvery || urgent(n.told, &m) || m.Greets && now.Sub(n.toldAt) >= tuning.ReportGap {
			n.told, n.toldAt = new(m), now
			s.send(now, wire.IndoorAddr(n.id), &wire.Indoors{Hello: n.told})
		}
	}
}

// urgent reports whether a change cannot wait for the next hello. Sizes can, or each arrival would stir the whole building.
func urgent(old, m *wire.Hello) bool {
	return old.Asks != m.Asks || old.Grants != m.Grants || old.Heir != m.Heir || old.Flowing != m.Flowing || old.Sound != m.Sound || old.WantsSmall != m.WantsSmall ||
		old.Head.Merit != m.Head.Merit || !slices.Equal(old.Path, m.Path) || old.Doors == 0 && m.Doors > 0
}
