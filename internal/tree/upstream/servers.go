package upstream

import (
	"math"
	"net/netip"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/roster"
	"umbra/internal/tuning"
)

// enlistment keeps a server on the origin's roster.
type enlistment struct {
	nonce           uint64
	ticket          wire.Ticket
	dueAt, listedAt unit.Instant
}

// enlist tells the origin that the node is a server which anyone can reach, if it is one and that is due. Either origin may be the one that acts.
func (u *Upstream) enlist(now unit.Instant) {
	n, e := u.node, &u.supply.enlistment
	if u.counter.person || n.Small() || now < e.dueAt {
		return
	}
	e.dueAt = now.Add(tuning.EnlistEvery)
	if now.Sub(e.listedAt) > tuning.RosterLasts {
		n.Serving = nil
	}
	self, slots := n.Conns.NAT.Self(), n.SlotsIn(n.Uplink.Capacity(), n.Tuning.SafeCost)
	way := nat.WayIn(&self, netip.IPv4Unspecified())
	open := way != nil && way.Reach == wire.Open && self.Features.Has(wire.AcceptsTCP)
	if !open || !n.Uplink.Declared() || slots == 0 || n.Quitting || len(u.supply.named) == 0 || !u.HearsOfSmall() {
		return
	}
	e.nonce = n.Rand.Uint64()
	for _, origin := range n.Conns.Origins {
		if origin.Addr().Is4() && !slices.Contains(n.Conns.Origins, way.Addr) {
			n.Conns.SendPlain(now, origin, &wire.Roster{Nonce: e.nonce, Ticket: e.ticket, Slots: uint16(min(slots, math.MaxUint16)), Port: way.Addr.Port()})
		}
	}
}

func (u *Upstream) onRoster(now unit.Instant, m *wire.Roster) {
	e := &u.supply.enlistment
	if e.nonce == 0 || m.Nonce != e.nonce {
		return
	}
	e.ticket = m.Ticket
	if len(m.Servers) > 0 {
		u.node.Serving, e.listedAt = roster.Serving(m, u.supply.named), now
	}
}

// takeServers believes only the link's servers, and those that they have named, about which servers the viewer should use.
// It reports whether they are so many that the viewer need ask no other entry peer.
func (a *asker) takeServers(from netip.AddrPort, m *wire.Welcome) (enough bool) {
	n := a.u.node
	if len(m.Servers) == 0 || !slices.Contains(a.u.supply.named, from) && !slices.Contains(n.OwnServers(), from) {
		return false
	}
	n.TakeServers(m.Servers)
	a.introducers = m.Entries
	return len(m.Servers) == wire.MaxAssigned
}

// servers returns those that the viewer turns to: its own, and the link's if it has too few. A parent that has fallen silent is left out.
func (u *Upstream) servers() []netip.AddrPort {
	own, named := u.node.OwnServers(), u.supply.named
	servers := slices.Clone(own)
	for i := 0; i < len(named) && len(own) < wire.MaxAssigned; i++ {
		addr := named[(i+int(uint16(u.node.ID.Tag())))%len(named)]
		if !slices.Contains(own, addr) {
			servers = append(servers, addr)
		}
	}
	if i := slices.Index(servers, u.parent.last.Addr); i >= 0 && len(servers) > 1 && u.monitor.trouble == silent {
		servers = slices.Delete(servers, i, i+1)
	}
	return servers
}

// nextToAsk returns the entry peer that the last answer has put first, or else the next of the viewer's servers.
// If those are silent or have long been of no use, the entry peers have every other turn.
func (a *asker) nextToAsk(now unit.Instant) netip.AddrPort {
	if len(a.u.node.OwnServers()) == 0 || a.entryIsNext {
		a.entryIsNext = false
		return a.nextEntry()
	}
	a.entryIsNext = a.unanswered >= wire.MaxAssigned || now.Sub(a.askingSince) > tuning.ServersFirstFor
	return a.nextServer()
}

// nextServer may be called only if the viewer has servers of its own.
func (a *asker) nextServer() netip.AddrPort {
	servers := a.u.servers()
	a.serverTurn++
	return servers[(a.serverTurn-1)%len(servers)]
}

// sparesOrigin reports whether the viewer leaves the origin alone. When a server fails, thousands have the same question,
// and their handshakes alone would fill the origin's downlink.
func (a *asker) sparesOrigin() bool {
	n, size := a.u.node, max(1, a.u.down.Subtree.Totals().Size)
	oneOfMany := n.Crowd() == 0 || n.Crowd()/size > tuning.MostCallers // a joiner may not have heard yet
	return oneOfMany && len(n.OwnServers()) > 0 && a.unanswered < 3*wire.MaxAssigned && n.Position.Depth() != 1
}

// abandonOthers ends a joiner's other calls once one has been answered. An overloaded server would otherwise
// spend most of its handshakes on joiners that no longer need it, and never catch up.
func (a *asker) abandonOthers(originToo bool) {
	for _, q := range a.open {
		if !a.u.node.Small() && (originToo || !q.toOrigin) {
			a.u.node.Conns.Abandon(q.to)
		}
	}
}

// abandonDial does the same for the open program that a dial was waiting for. A question may be waiting for one of the viewer's servers.
func (u *Upstream) abandonDial(peer *wire.Contact) {
	program, n := peer.Via, u.node
	if peer.Reach == wire.Open {
		program = peer.Addr
	}
	if servers := n.OwnServers(); len(servers) > 0 && !slices.Contains(servers, program) && !slices.Contains(u.supply.named, program) {
		n.Conns.Abandon(program)
	}
}
