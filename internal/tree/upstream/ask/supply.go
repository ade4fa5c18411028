package ask

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/roster"
	"umbra/internal/tuning"
)

// lookAroundEvery is how often a busy entry peer asks the origin for others, if the origin has two trees to answer for.
const lookAroundEvery = time.Second

// supply is how an entry peer gets what its own subtree lacks: permits, and other entry peers to refer joiners to.
type supply struct {
	enlistment enlistment
	turn       int
	lookedAt   unit.Instant
	parentAt   unit.Instant // when the parent was last asked, which is limited if that is the origin
}

// LookAround asks the origin for entry peers that the node can refer joiners to.
func (a *Asker) LookAround(now unit.Instant) {
	if a.Node.Counterpart == nil || now.Sub(a.lookedAt) >= lookAroundEvery {
		a.lookedAt = now
		a.AskOrigin(now, wire.ToLookAround)
	}
}

// Restock asks another peer for permits that suit joiners with the given reach.
func (a *Asker) Restock(now unit.Instant, reach wire.Reach) {
	if to := a.nextSupplier(now); to.IsValid() {
		a.send(now, question{to: to, purpose: wire.ToRestock, reach: reach})
	}
}

// nextSupplier returns the next entry peer, or zero. Most of the small picture's have few permits, so there
// the parent and the link's servers have their turns too. In a large crowd, the roster takes the place of the link.
func (a *Asker) nextSupplier(now unit.Instant) netip.AddrPort {
	s, above, small := &a.supply, a.Parent.Link, a.Node.Small()
	s.turn++
	serving := a.Node.Full().Serving
	switch {
	case small && s.turn%2 == 1 && above != nil && above.Peer.Reach == wire.Open && (a.Node.Position.Depth() > 1 || now.Sub(s.parentAt) >= tuning.QuickRound):
		s.parentAt = now
		return above.Peer.Addr
	case len(serving) > 1 && s.turn%4 != 0:
		if to := serving[a.Node.Rand.IntN(len(serving))].Addr(); to != a.Node.Conns.NAT.Self().Addr {
			return to
		}
	case small && s.turn%4 != 0 && len(a.named) > 0:
		if to := a.named[a.Node.Rand.IntN(len(a.named))]; to != a.Node.Conns.NAT.Self().Addr {
			return to
		}
	}
	if len(a.entries) == 0 {
		return netip.AddrPort{}
	}
	return a.nextEntry()
}

// enlistment keeps a server on the origin's roster.
type enlistment struct {
	nonce           uint64
	ticket          wire.Ticket
	dueAt, listedAt unit.Instant
}

// enlist tells the origin that the node is a server which anyone can reach, if it is one and that is due. Either origin may be the one that acts.
func (a *Asker) enlist(now unit.Instant) {
	n, e := a.Node, &a.enlistment
	if a.Standing.Person || n.Small() || now < e.dueAt {
		return
	}
	e.dueAt = now.Add(tuning.EnlistEvery)
	if now.Sub(e.listedAt) > tuning.RosterLasts {
		n.Serving = nil
	}
	self, slots := n.Conns.NAT.Self(), n.SlotsIn(n.Uplink.Capacity(), n.Tuning.SafeCost)
	way := nat.WayIn(&self, netip.IPv4Unspecified())
	open := way != nil && way.Reach == wire.Open && self.Features.Has(wire.AcceptsTCP)
	if !open || !n.Uplink.Declared() || slots == 0 || n.Quitting || len(a.named) == 0 || !a.Viewer.HearsOfSmall() {
		return
	}
	e.nonce = n.Rand.Uint64()
	for _, origin := range n.Conns.Origins {
		if origin.Addr().Is4() && !slices.Contains(n.Conns.Origins, way.Addr) {
			n.Conns.SendPlain(now, origin, &wire.Roster{Nonce: e.nonce, Ticket: e.ticket, Slots: uint16(min(slots, math.MaxUint16)), Port: way.Addr.Port()})
		}
	}
}

// OnRoster takes the origin's answer to that.
func (a *Asker) OnRoster(now unit.Instant, m *wire.Roster) {
	e := &a.enlistment
	if e.nonce == 0 || m.Nonce != e.nonce {
		return
	}
	e.ticket = m.Ticket
	if len(m.Servers) > 0 {
		a.Node.Serving, e.listedAt = roster.Serving(m, a.named), now
	}
}
