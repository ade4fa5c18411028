package upstream

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// lookAroundEvery is how often a busy entry peer asks the origin for others, if the origin has two trees to answer for.
const lookAroundEvery = time.Second

// supply is how an entry peer gets what its own subtree lacks: permits, and other entry peers to refer joiners to.
type supply struct {
	named      []netip.AddrPort // the entry peers in the link
	enlistment enlistment
	turn       int
	lookedAt   unit.Instant
	parentAt   unit.Instant // when the parent was last asked, which is limited if that is the origin
}

func (s *supply) addNamed(addrs []netip.AddrPort) {
	if s.named == nil {
		s.named = slices.Clip(addrs)
		return
	}
	for _, addr := range addrs {
		if !slices.Contains(s.named, addr) {
			s.named = append(s.named, addr)
		}
	}
}

// LookAround asks the origin for entry peers that the node can refer joiners to.
func (u *Upstream) LookAround(now unit.Instant) {
	if u.node.Twin == nil || now.Sub(u.supply.lookedAt) >= lookAroundEvery {
		u.supply.lookedAt = now
		u.asker.askOrigin(now, wire.ToLookAround)
	}
}

// Restock asks another peer for permits that suit joiners with the given reach.
func (u *Upstream) Restock(now unit.Instant, reach wire.Reach) {
	if to := u.nextSupplier(now); to.IsValid() {
		u.asker.send(now, question{to: to, purpose: wire.ToRestock, reach: reach})
	}
}

// nextSupplier returns the next entry peer, or zero. Most of the small picture's have few permits, so there
// the parent and the link's servers have their turns too. In a large crowd, the roster takes the place of the link.
func (u *Upstream) nextSupplier(now unit.Instant) netip.AddrPort {
	s, parent, small := &u.supply, u.parent.link, u.node.Small()
	s.turn++
	serving := u.node.Full().Serving
	switch {
	case small && s.turn%2 == 1 && parent != nil && parent.Peer.Reach == wire.Open && (u.node.Position.Depth() > 1 || now.Sub(s.parentAt) >= tuning.QuickRound):
		s.parentAt = now
		return parent.Peer.Addr
	case len(serving) > 1 && s.turn%4 != 0:
		if to := serving[u.node.Rand.IntN(len(serving))].Addr(); to != u.node.Conns.NAT.Self().Addr {
			return to
		}
	case small && s.turn%4 != 0 && len(s.named) > 0:
		if to := s.named[u.node.Rand.IntN(len(s.named))]; to != u.node.Conns.NAT.Self().Addr {
			return to
		}
	}
	if len(u.asker.entries) == 0 {
		return netip.AddrPort{}
	}
	return u.asker.nextEntry()
}
