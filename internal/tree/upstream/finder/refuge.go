package finder

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/tree/upstream/search"
	"umbra/internal/tuning"
)

// In a standing shortage, free slots are few and far apart, and an orphan may be refused by one relay after another.
// So the servers that viewers know of keep some upload for orphans alone. They offer it to nobody: a viewer whose time
// is running out dials them unasked. They then move it to a free slot at leisure, while it is fed.

// refugeEvery is how soon an orphan tries the next of those servers, in case the last has failed too.
const refugeEvery = 500 * time.Millisecond

// refuge is an orphan's round of the link's servers.
type refuge struct {
	turn  int
	dueAt unit.Instant
}

// seekRefuge dials the next server, ahead of all other candidates, if the viewer is about to lose chunks.
func (f *Finder) seekRefuge(now unit.Instant) {
	r := &f.refuge
	inHand := f.Player.InHand(now)
	if f.Standing.StandsIn {
		inHand = max(inHand, f.Counterpart.InHand(now))
	}
	urgent := f.CutOff() && inHand < tuning.Slipping || inHand < tuning.EnoughToMove
	if f.Node.Small() && !nat.NeedsOpen(new(f.Node.Conns.NAT.Self())) {
		urgent = urgent && inHand < tuning.EnoughToJoin // any relay could feed it, so it leaves the servers to those who have no choice
	}
	if !urgent || now < r.dueAt || len(f.Asker.Named()) == 0 || len(f.Attempts) >= 2*search.MaxAttempts || !f.Viewer.HearsOfSmall() || f.Guide.StayIn {
		return
	}
	servers := f.Asker.Servers()
	if r.dueAt == 0 {
		r.turn = f.Node.Rand.IntN(len(servers))
	}
	r.turn, r.dueAt = r.turn+1, now.Add(refugeEvery)
	server := search.OpenAt(servers[r.turn%len(servers)])
	tried := server.Addr == f.Parent.Last.Addr || slices.ContainsFunc(f.Attempts, func(a search.Attempt) bool { return a.Link.Peer.Addr == server.Addr })
	if !tried && f.Node.Conns.CanReach(&server.Contact) {
		f.DialFirst(now, server)
	}
}
