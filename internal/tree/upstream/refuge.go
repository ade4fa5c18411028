package upstream

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// In a standing shortage, free slots are few and far apart, and an orphan may be refused by one relay after another.
// So the servers that viewers know of keep some upload for orphans alone. They offer it to nobody: a viewer whose time
// is running out dials them unasked. They then move it to a free slot at leisure, while it is fed.

const (
	// refugeAfter is how late an orphan is when it turns to those servers. Most have found a place by then.
	refugeAfter = 2200 * time.Millisecond
	// othersRefugeAfter is the same for a viewer of the small picture that any relay could feed. It leaves the refuge to those who have no choice.
	othersRefugeAfter = 3500 * time.Millisecond
	// refugeEvery is how soon it tries the next of them, in case the last has failed too.
	refugeEvery = 500 * time.Millisecond
)

// refuge is an orphan's round of the link's servers.
type refuge struct {
	turn  int
	dueAt unit.Instant
}

// seekRefuge dials the next server, ahead of all other candidates, if the viewer is about to lose chunks.
func (f *finder) seekRefuge(now unit.Instant) {
	u, r := f.u, &f.refuge
	lateness := u.player.Lateness(now)
	if u.claim.standsIn {
		lateness = min(lateness, u.twin.player.Lateness(now))
	}
	urgent := f.cutOff() && lateness > refugeAfter || lateness > tuning.LeafLateness
	if u.node.Small() && !nat.NeedsOpen(new(u.node.Conns.NAT.Self())) {
		urgent = urgent && lateness > othersRefugeAfter
	}
	if !urgent || now < r.dueAt || len(u.supply.named) == 0 || len(f.attempts) >= 2*maxAttempts || !u.HearsOfSmall() || u.indoors.bars(&f.search) {
		return
	}
	servers := u.servers()
	if r.dueAt == 0 {
		r.turn = u.node.Rand.IntN(len(servers))
	}
	r.turn, r.dueAt = r.turn+1, now.Add(refugeEvery)
	server := openAt(servers[r.turn%len(servers)])
	tried := server.Addr == u.parent.last.Addr || slices.ContainsFunc(f.attempts, func(a attempt) bool { return a.link.Peer.Addr == server.Addr })
	if tried || !u.node.Conns.CanReach(&server.Contact) {
		return
	}
	c := u.node.Conns.Dial(now, server)
	if c != nil {
		l := &link{Conn: c}
		c.Role, f.attempts = l, slices.Insert(f.attempts, 0, attempt{link: l, began: now})
	}
}

// openAt describes an open program that is known only by its address.
func openAt(addr netip.AddrPort) wire.Offer {
	return wire.Offer{Contact: wire.Contact{Features: wire.Introduces | wire.AcceptsTCP, Way: wire.Way{Addr: addr, Reach: wire.Open}}}
}

// isRefuge reports whether viewers are assigned to this node. Without a roster, they know those that the link names.
func (u *Upstream) isRefuge() bool {
	self := u.node.Conns.NAT.Self()
	if serving := u.node.Full().Serving; len(serving) > 0 {
		return slices.ContainsFunc(serving, func(s wire.Server) bool {
			return s.Addr() == self.Addr || self.Other != nil && s.Addr() == self.Other.Addr
		})
	}
	return slices.Contains(u.supply.named, self.Addr)
}
