package keeper

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/net/wire"
)

// routerMemory is how long a router may go on letting in the addresses that an earlier process wrote to.
const routerMemory = 5 * time.Minute

// openProof decides Keeper.Proven. The test of reach cannot, since the keeper writes to each peer that it asks for one.
type openProof struct {
	strangers func() []netip.Addr
	wroteTo   func(netip.Addr) bool
	at        netip.AddrPort // where a stranger has reached the keeper
	shutAt    netip.AddrPort // where a station has found it shut to strangers, in this run
	from      time.Duration  // the node time from which strangers count
}

func (p *openProof) restore(node *membership.Node, cfg Config) {
	p.strangers, p.wroteTo = cfg.Strangers, cfg.WroteTo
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
		p.at, p.shutAt = own, netip.AddrPort{}
	}
	return p.at == own
}

// wantsKnock reports whether a client's knock would prove the keeper, which has had no verdict yet.
func (k *Keeper) wantsKnock(client netip.Addr) bool {
	s, p := &k.self, &k.self.proof
	s.mu.Lock()
	defer s.mu.Unlock()
	undecided := s.open && !p.holdsAt(k.Node, s.addr, true) && !s.filtered && p.shutAt != s.addr
	return undecided && k.Now() >= p.from && p.wroteTo != nil && !p.wroteTo(client) && cameFromOutside(client, s.addr.Addr())
}

// takeShutOut has the keeper count as filtered until it is proven. Only a station is believed, or anybody could stop a small broadcast's archiving.
func (k *server) takeShutOut(_ context.Context, from rpc.Contact, grant catalogue.Grant) (rpc.None, error) {
	if err := k.authorised(from, grant); err != nil {
		return rpc.None{}, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	k.self.mu.Lock()
	k.self.proof.shutAt = k.self.addr
	k.self.mu.Unlock()
	k.publish(false)
	return rpc.None{}, nil
}

func (k *server) answerProven(context.Context, rpc.Contact, rpc.None) (bool, error) {
	k.publish(false)
	own := k.Roster.Record(k.Self)
	return own != nil && own.Proven, nil
}

// cameFromOutside reports whether a sender's datagram has passed what a fetcher's would, on its way to an address.
func cameFromOutside(sender, own netip.Addr) bool {
	return sender.Is4() == own.Is4() && wire.ScopeOf(sender) == wire.ScopeOf(own) && wire.HostOf(sender) != wire.HostOf(own)
}
