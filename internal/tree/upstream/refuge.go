package upstream

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// In a standing shortage, free slots are few and far apart, and an orphan may be refused by one relay after another.
// So the servers that the link names keep some upload for orphans alone. They offer it to nobody: a viewer whose time
// is running out dials them unasked. They then move it to a free slot at leisure, while it is fed.

const (
	// refugeAfter is how late an orphan is when it turns to those servers. Most have found a place by then.
	refugeAfter = 2200 * time.Millisecond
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
	u, r, servers := f.u, &f.refuge, f.u.supply.named
	lateness := u.player.Lateness(now)
	urgent := f.cutOff() && lateness > refugeAfter || lateness > tuning.LeafLateness
	if !urgent || now < r.dueAt || len(servers) == 0 || len(f.attempts) >= 2*maxAttempts || !u.HearsOfSmall() || u.indoors.bars(&f.search) {
		return
	}
	if r.dueAt == 0 {
		r.turn = u.node.Rand.IntN(len(servers))
	}
	r.turn, r.dueAt = r.turn+1, now.Add(refugeEvery)
	server := wire.Contact{Features: wire.Introduces | wire.AcceptsTCP, Way: wire.Way{Addr: servers[r.turn%len(servers)], Reach: wire.Open}}
	tried := server.Addr == u.parent.last.Addr || slices.ContainsFunc(f.attempts, func(a attempt) bool { return a.link.Peer.Addr == server.Addr })
	if tried || !u.node.Conns.CanReach(&server) {
		return
	}
	c := u.node.Conns.Dial(now, wire.Offer{Contact: server})
	if c != nil {
		l := &link{Conn: c}
		c.Role, f.attempts = l, slices.Insert(f.attempts, 0, attempt{link: l, began: now})
	}
}

// isRefuge reports whether the link names this node.
func (u *Upstream) isRefuge() bool {
	return slices.Contains(u.supply.named, u.node.Conns.NAT.Self().Addr)
}
