// Package nat works out how other peers can reach this one, from the addresses that they report
// and the datagrams that get through, and which way leads to another peer. It has no I/O and no clock.
package nat

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// Reachability is what a peer knows of its own addresses.
type Reachability struct {
	// Traits asks the carrier of the peer's datagrams.
	Traits func() Traits
	// Server says that the peer is meant to be open, so that its tests never become rare.
	Server bool

	id identity.ID
	// main is in the family over which the peer asks the origin for a place. Only a dual-stack peer learns the other.
	main, other address
	mapped      netip.AddrPort // what the router says that it forwards

	testedFirstUntil unit.Instant
}

// New returns the reachability of a peer that starts with the given assumption.
func New(id identity.ID, reach wire.Reach) *Reachability {
	return &Reachability{Traits: func() Traits { return Traits{} }, id: id, main: address{way: wire.Way{Reach: reach}}}
}

// Self returns the peer's addresses as others see them, and who can reach it there. It names no introducers.
func (r *Reachability) Self() wire.Contact {
	traits := r.Traits()
	self := wire.Contact{ID: r.id, Features: traits.features(r.mapped.IsValid()), Way: r.main.way}
	self.Reach = traits.reach(self.Way)
	if r.main.onlyByTCP {
		self.Features &^= wire.Introduces
	}
	if r.other.way.Addr.IsValid() {
		self.Other = new(r.other.way)
		self.Other.Reach = traits.reach(*self.Other)
	}
	return self
}

// Open reports whether anyone can reach the peer at its main address.
func (r *Reachability) Open() bool { return r.main.open() }

// OnlyByTCP reports whether the peer is open towards a host only as far as TCP shows. Peers on UDP may then still need an introducer.
func (r *Reachability) OnlyByTCP(host netip.Addr) bool { return r.facing(host).onlyByTCP }

// TestDue reports whether the peer would now test whether strangers get through to its main address.
func (r *Reachability) TestDue(now unit.Instant) bool {
	traits := r.Traits()
	return !traits.Browser && !traits.OverTCP && !r.main.open() && now >= r.main.testAt
}

// TestsFirst reports whether a server should be tested itself before it tests a host, which would then be no stranger to it for minutes.
// Its own test is then due. It does so only now and then, so that two servers cannot wait for each other.
func (r *Reachability) TestsFirst(now unit.Instant, host netip.Addr) bool {
	a := r.facing(host)
	if _, known := a.contacts.recent(now, host); !r.Server || a.proved() || known || now < r.testedFirstUntil {
		return false
	}
	a.testAt, r.testedFirstUntil = now, now.Add(tuning.LastServerTest)
	return true
}

// TestedFor returns how long the peer has been testing whether strangers get through to its main address.
func (r *Reachability) TestedFor(now unit.Instant) time.Duration { return now.Sub(r.main.testingSince) }

// facing returns the address that a host sees, or the main one if there is none in that family.
func (r *Reachability) facing(host netip.Addr) *address {
	if r.other.way.Addr.IsValid() && r.other.way.SameFamily(host) {
		return &r.other
	}
	return &r.main
}

// Contacted records that the peer has sent to a host. invited is false if that was on a connection which the host had opened uninvited.
func (r *Reachability) Contacted(now unit.Instant, host netip.Addr, invited bool) {
	r.facing(host).sentTo(now, host, invited)
}

// Answered records that the peer has answered a host's question. That opens no NAT, but keeps one open.
func (r *Reachability) Answered(now unit.Instant, host netip.Addr) {
	r.facing(host).contacts.renew(now, host)
}

// Uninvited reports whether a datagram from a host has come without this peer's having sent there first, while that could still tell it something.
func (r *Reachability) Uninvited(now unit.Instant, host netip.Addr) bool {
	a := r.facing(host)
	c, _ := a.contacts.recent(now, host)
	return !a.proved() && !c.invited && !a.atHome(host) && wire.ScopeOf(host) == wire.Public
}

// DialledBy takes a peer that has connected uninvited. One that can reach only open peers shows that this one is open, or was until it restarted.
// So a server finds that out even if every host in the broadcast was its child.
func (r *Reachability) DialledBy(peer *wire.Contact) {
	if strict(peer.Reach) {
		r.ReachedBy(peer.Addr.Addr(), peer.Reach == wire.OverTCP)
	}
}

// ReachedBy takes a stranger that has got through uninvited, which shows that this peer is open.
func (r *Reachability) ReachedBy(host netip.Addr, overTCP bool) {
	a, traits := r.facing(host), r.Traits()
	throughMapping := r.forwarded(a).IsValid() && r.forwarded(a) != a.way.Addr // then it is not known which address the peer dialled
	if a.way.Addr.IsValid() && a.way.SameFamily(host) && !throughMapping && !traits.Browser && !traits.OverTCP {
		a.provedOpen(overTCP)
	}
}

// SeenByOrigin takes the peer's main address as the origin saw it, and reports whether that is on a new host or in the other family.
// The other address should then be asked for again. After a new host it is forgotten, as the peer may be on another network.
func (r *Reachability) SeenByOrigin(now unit.Instant, addr netip.AddrPort, origin netip.Addr) (changed bool) {
	if changed = r.main.way.Addr.IsValid() && !r.main.way.SameFamily(addr.Addr()); changed {
		r.main, r.other = r.other, r.main
	}
	if addr.Addr() != r.main.way.Addr.Addr() {
		if changed = true; r.main.way.Addr.IsValid() {
			r.ForgetOther()
		}
	}
	r.main.seenByOrigin(now, addr, origin)
	return changed
}

// Doubted reports whether the origin should be asked again for the main address, and for the other.
func (r *Reachability) Doubted() (main, other bool) {
	if traits := r.Traits(); traits.Browser || traits.OverTCP { // each of their connections has a port of its own
		return false, false
	}
	return r.main.doubted, r.other.doubted
}

// OtherSeenByOrigin takes the peer's address in the other family, as the origin signed it.
func (r *Reachability) OtherSeenByOrigin(now unit.Instant, addr netip.AddrPort, origin netip.Addr) {
	if !r.main.way.SameFamily(addr.Addr()) {
		r.other.seenByOrigin(now, addr, origin)
	}
}

// ForgetOther says that the peer has an address in only one family.
func (r *Reachability) ForgetOther() { r.other = address{} }

// SeenByPeer takes the peer's address as another peer saw it, and reports whether that is on
// another host. Only the origin is believed about a new host, so the caller should then ask it.
func (r *Reachability) SeenByPeer(now unit.Instant, addr netip.AddrPort, isOrigin bool) (moved bool) {
	return r.facing(addr.Addr()).seenByPeer(now, addr, isOrigin)
}

// Disputed reports whether a peer has seen this one on another network, and the origin has not said anything since.
func (r *Reachability) Disputed() bool { return r.main.disputed }

// Mapped says that the router now forwards this public IPv4 address to the peer's socket, or that it has stopped if addr is zero.
// The address is used only once a stranger's datagram has come through it.
func (r *Reachability) Mapped(now unit.Instant, addr netip.AddrPort) {
	r.facing(netip.IPv4Unspecified()).mappingChanged(now, r.mapped)
	r.mapped = addr
}

// forwarded returns what a router may forward to an IPv4 address: what it says that it does, or else the peer's own port. It may be zero.
func (r *Reachability) forwarded(a *address) netip.AddrPort {
	host, port := a.way.Addr.Addr(), r.Traits().Port
	switch {
	case !host.Is4():
	case r.mapped.IsValid():
		return r.mapped
	case port != 0:
		return netip.AddrPortFrom(host, port)
	}
	return netip.AddrPort{}
}

// DueTest returns what to ask of a neighbour, if a test of one of the addresses is due, and otherwise nil.
func (r *Reachability) DueTest(now unit.Instant, random *rand.Rand) *wire.Check {
	if traits := r.Traits(); traits.Browser || traits.OverTCP {
		return nil
	}
	tested, longest := &r.main, tuning.LastReachTest
	if r.Server {
		longest = tuning.LastServerTest
	}
	check := tested.dueTest(now, random, r.forwarded(tested), longest)
	if !r.other.way.Addr.IsValid() {
		return check
	}
	if check == nil {
		tested = &r.other
		check = tested.dueTest(now, random, r.forwarded(tested), longest)
	}
	if check != nil { // the lane may be in either family, so the address must be named
		check.Addr = cmp.Or(check.Addr, tested.way.Addr)
	}
	return check
}

// TestArrived takes a datagram with a nonce. connected says whether the peer has a connection to its sender's host.
func (r *Reachability) TestArrived(now unit.Instant, from netip.Addr, nonce uint32, connected bool) {
	r.facing(from).testArrived(now, from, nonce, connected)
}
