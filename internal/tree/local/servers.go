package local

import (
	"net/netip"

	"umbra/internal/net/wire"
	"umbra/internal/tree/roster"
)

// Crowd returns the peers in both pictures' trees, as far as the process knows.
func (n *Node) Crowd() uint32 {
	if n.Counterpart == nil {
		return n.Position.Audience
	}
	return n.Position.Audience + n.Counterpart.Position.Audience
}

// Served reports whether the node is an origin with two pictures, whose crowd can ask servers instead.
func (n *Node) Served() bool {
	return n.Position.IsRoot() && n.Counterpart != nil && n.Full().HasServers
}

// ServersFor returns the servers that are assigned to a viewer. Only a server knows any.
func (n *Node) ServersFor(viewer netip.AddrPort) []wire.Server {
	return roster.Assign(viewer.Addr(), n.Full().Serving)
}

// OwnServers returns those that are assigned to this process. The caller must not change them.
func (n *Node) OwnServers() []netip.AddrPort { return n.Full().ownServers }

// TakeServers replaces OwnServers with those of assigned that the node may contact, if there are any.
func (n *Node) TakeServers(assigned []wire.Server) {
	var own []netip.AddrPort
	for _, s := range assigned {
		if n.Conns.MayContact(s.Addr()) && s.Addr() != n.Conns.NAT.Self().Addr {
			own = append(own, s.Addr())
		}
	}
	if len(own) > 0 {
		n.Full().ownServers = own
	}
}
