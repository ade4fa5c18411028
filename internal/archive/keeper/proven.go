package keeper

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/net/wire"
)

// routerMemory is how long a router may go on letting in the addresses that an earlier process wrote to.
const routerMemory = 5 * time.Minute

// openProof decides Keeper.Proven. The test of reach cannot, since the keeper writes to each peer that it asks for one.
type openProof struct {
	strangers func() []netip.Addr
	at        netip.AddrPort // where a stranger has reached the keeper
	from      time.Duration  // the node time from which strangers count
}

func (p *openProof) restore(node *membership.Node, strangers func() []netip.Addr) {
	p.strangers = strangers
	last := node.Roster.Record(node.Self)
	if last != nil && last.Proven {
		p.at = last.Addr
	}
	if node.Roster.Len() > 0 {
		p.from = node.Now() + routerMemory
	}
}

// holdsAt reports whether a stranger has reached the keeper at its present address, and no test has failed since.
func (p *openProof) holdsAt(node *membership.Node, own netip.AddrPort, open bool) bool {
	var heard []netip.Addr
	if p.strangers != nil {
		heard = p.strangers()
	}
	sameComputer := func(origin rpc.Contact) bool { return own.Addr().IsLoopback() && origin.Addr.Addr() == own.Addr() }
	switch {
	case !open:
		p.at = netip.AddrPort{}
	case slices.ContainsFunc(node.Network.Origins(), sameComputer), // a rehearsal, which has no router
		node.Now() >= p.from && slices.ContainsFunc(heard, func(a netip.Addr) bool { return cameFromOutside(a, own.Addr()) }):
		p.at = own
	}
	return p.at == own
}

// cameFromOutside reports whether a sender's datagram has passed what a fetcher's would, on its way to an address.
func cameFromOutside(sender, own netip.Addr) bool {
	return sender.Is4() == own.Is4() && wire.ScopeOf(sender) == wire.ScopeOf(own) && wire.HostOf(sender) != wire.HostOf(own)
}
