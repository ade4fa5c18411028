package ask

import (
	"net/netip"
	"slices"

	"umbra/internal/net/wire"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// takeServers believes only the link's servers, and those that they have named, about which servers the viewer should use.
// It reports whether they are so many that the viewer need ask no other entry peer.
func (a *Asker) takeServers(from netip.AddrPort, m *wire.Welcome) (enough bool) {
	n := a.Node
	if len(m.Servers) == 0 || !slices.Contains(a.named, from) && !slices.Contains(n.OwnServers(), from) {
		return false
	}
	n.TakeServers(m.Servers)
	a.introducers = m.Entries
	return len(m.Servers) == wire.MaxAssigned
}

// Servers returns those that the viewer turns to: its own, and the link's if it has too few. A parent that has fallen silent is left out.
func (a *Asker) Servers() []netip.AddrPort {
	own, named := a.Node.OwnServers(), a.named
	servers := slices.Clone(own)
	for i := 0; i < len(named) && len(own) < wire.MaxAssigned; i++ {
		addr := named[(i+int(uint16(a.Node.ID.Tag())))%len(named)]
		if !slices.Contains(own, addr) {
			servers = append(servers, addr)
		}
	}
	if i := slices.Index(servers, a.Parent.Last.Addr); i >= 0 && len(servers) > 1 && a.Parent.Trouble == parent.Silent {
		servers = slices.Delete(servers, i, i+1)
	}
	return servers
}

// nextServer may be called only if the viewer has servers of its own.
func (a *Asker) nextServer() netip.AddrPort {
	servers := a.Servers()
	a.serverTurn++
	return servers[(a.serverTurn-1)%len(servers)]
}

// SparesOrigin reports whether the viewer leaves the origin alone. When a server fails, thousands have the same question,
// and their handshakes alone would fill the origin's downlink.
func (a *Asker) SparesOrigin() bool {
	n, size := a.Node, max(1, a.Standing.Size())
	oneOfMany := n.Crowd() == 0 || n.Crowd()/size > tuning.MostCallers // a joiner may not have heard yet
	return oneOfMany && !n.BelongsAtTop() && len(n.OwnServers()) > 0 && a.unanswered < 3*wire.MaxAssigned && n.Position.Depth() != 1
}

// abandonOthers ends a joiner's other calls once one has been answered. An overloaded server would otherwise
// spend most of its handshakes on joiners that no longer need it, and never catch up.
func (a *Asker) abandonOthers(originToo bool) {
	for _, q := range a.open {
		if !a.Node.Small() && (originToo || !q.toOrigin) {
			a.Node.Conns.Abandon(q.to)
		}
	}
}

// AbandonDial does the same for the open program that a dial was waiting for. A question may be waiting for one of the viewer's servers.
func (a *Asker) AbandonDial(peer *wire.Contact) {
	program, n := peer.Via, a.Node
	if peer.Reach == wire.Open {
		program = peer.Addr
	}
	if servers := n.OwnServers(); len(servers) > 0 && !slices.Contains(servers, program) && !slices.Contains(a.named, program) {
		n.Conns.Abandon(program)
	}
}

// IsAssigned reports whether viewers are assigned to this node. Without a roster, they know those that the link names.
func (a *Asker) IsAssigned() bool {
	self := a.Node.Conns.NAT.Self()
	if serving := a.Node.Full().Serving; len(serving) > 0 {
		return slices.ContainsFunc(serving, func(s wire.Server) bool {
			return s.Addr() == self.Addr || self.Other != nil && s.Addr() == self.Other.Addr
		})
	}
	return slices.Contains(a.named, self.Addr)
}
