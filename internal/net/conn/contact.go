package conn

import (
	"net/netip"
	"slices"

	"umbra/internal/net/card"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
)

// MayContact reports whether the node may send to an address that a peer told it of.
func (t *Table) MayContact(addr netip.AddrPort) bool {
	return t.InScope(addr) && !t.mayBeDeviceAtHome(addr)
}

// InScope reports whether an address is public, or in an origin's own scope. That is all that is asked of one which the broadcast has signed.
func (t *Table) InScope(addr netip.AddrPort) bool {
	return wire.Public.Allows(addr) ||
		slices.ContainsFunc(t.Origins, func(o netip.AddrPort) bool { return wire.ScopeOf(o.Addr()).Allows(addr) })
}

// mayBeDeviceAtHome reports whether a stranger could have guessed the address to get at something behind the node's own router.
// In IPv6 such devices have public addresses. A link that leads into that network opens it, as a private link opens private addresses.
// A relay's usual port is no device's, and in a network with only IPv6 it is the only way to a relay there.
func (t *Table) mayBeDeviceAtHome(addr netip.AddrPort) bool {
	host := addr.Addr().Unmap()
	if host.Is4() || wire.ScopeOf(host) != wire.Public || card.Harmless(addr) || addr.Port() == wire.UsualPort || slices.Contains(t.entries, addr) {
		return false
	}
	network := wire.HostOf(host)
	if slices.ContainsFunc(t.Origins, func(o netip.AddrPort) bool { return network.Contains(o.Addr()) }) {
		return false
	}
	if t.AtHome != nil && t.AtHome(host) {
		return true
	}
	if own := nat.WayIn(new(t.NAT.Self()), host); own != nil {
		return network.Contains(own.Addr.Addr())
	}
	return t.connector != nil // a browser knows only the addresses at which it has been seen
}

// CanReach reports whether a dial to peer can succeed.
func (t *Table) CanReach(peer *wire.Contact) bool {
	self := t.NAT.Self()
	if peer.Features.Has(wire.FeedsLeaves) {
		self = t.Self()
	}
	if !nat.Compatible(&self, peer) {
		return false
	}
	to := t.towards(&self, *peer)
	to.Other = nil
	return nat.Compatible(&self, &to) && t.MayContact(to.Addr)
}

// towards returns the peer's contact with the way to dial in front. That is never a forbidden one if the peer has another.
func (t *Table) towards(self *wire.Contact, peer wire.Contact) wire.Contact {
	peer = nat.Towards(self, peer)
	if peer.Other != nil && !t.MayContact(peer.Addr) && t.MayContact(peer.Other.Addr) {
		peer.Way, peer.Other = *peer.Other, new(peer.Way)
	}
	return peer
}

// Self returns the node's contact with its Role. It names no introducers.
func (t *Table) Self() wire.Contact {
	self := t.NAT.Self()
	if t.Role != nil {
		self.Features |= t.Role()
	}
	return self
}
