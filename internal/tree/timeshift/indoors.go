package timeshift

import (
	"cmp"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// Screens that are next to each other in a building's tree give each other the past, in either direction.
// So only one that is ahead of all those fetches it from outside.

// kinPerSearch leaves a search time to ask outside too. The screen above is always asked, and the others in turn.
const kinPerSearch = 2

// nextOfKin returns the screen to ask next.
func (s *seeker) nextOfKin(usable func(*wire.Contact) bool) (wire.Contact, bool) {
	kin := s.tree.Kin()
	for f := &s.search; f.kin < min(len(kin), kinPerSearch); {
		id := kin[0]
		if f.kin++; f.kin > 1 {
			s.kinTurn++
			id = kin[1+s.kinTurn%(len(kin)-1)]
		}
		if peer := (wire.Contact{ID: id, Way: wire.Way{Addr: wire.IndoorAddr(id)}}); usable(&peer) {
			return peer, true
		}
	}
	return wire.Contact{}, false
}

// shareIndoors reports whether a feed stays in the building. It then has the best picture that there is, for as long as its viewer is kin.
func (fd *feeder) shareIndoors(now unit.Instant, f *feed) bool {
	if !f.Indoors() {
		return false
	}
	if !fd.tree.GivesIndoors() || !slices.Contains(fd.tree.Kin(), f.Peer.ID) {
		fd.refuse(now, f, wire.Stale)
		return true
	}
	f.booked, f.full, fd.indoors = cmp.Or(f.costs[chunk.Full], f.costs[chunk.Small], f.booked), true, append(fd.indoors, f)
	return true
}

// sendIndoors sends those feeds what their paths take, and returns when they take more.
func (fd *feeder) sendIndoors(now unit.Instant) unit.Instant {
	next := unit.Never
	for _, f := range fd.indoors {
		for f.granted && fd.nextPart(now, f) != nil {
			if ready := f.path.ReadyAt(now); ready > now {
				next = min(next, ready)
				break
			}
			fd.serve(now, f)
		}
	}
	return next
}
