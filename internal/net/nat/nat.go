// Package nat works out how other peers can reach this one, from the addresses
// that they report and the datagrams that get through. It has no I/O and no clock.
package nat

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const maxContacted = 48

// Reachability assumes a NAT until a stranger's datagram gets through.
type Reachability struct {
	self wire.Contact // without Via

	testingSince unit.Instant
	nonce        uint32
	testAt       unit.Instant
	backoff      unit.Backoff

	// A NAT lets in the hosts that this peer has sent to, so their datagrams prove nothing.
	contacted []contacted
	forgotAt  unit.Instant // the time of the last contact that no longer fits in the list
}

type contacted struct {
	host netip.Addr
	at   unit.Instant
}

// New returns the reachability of a peer that starts with the given assumption.
func New(id identity.ID, reach wire.Reach) Reachability {
	return Reachability{self: wire.Contact{ID: id, Features: wire.AllFeatures, Reach: reach}}
}

// Self returns the peer's address as others see it, and who can reach it there.
func (r *Reachability) Self() wire.Contact { return r.self }

// Open reports whether anyone can reach the peer.
func (r *Reachability) Open() bool { return r.self.Reach == wire.Open }

// TestedFor returns how long the peer has been testing whether strangers get through.
func (r *Reachability) TestedFor(now unit.Instant) time.Duration { return now.Sub(r.testingSince) }

// Contacted records that the peer has sent to a host.
func (r *Reachability) Contacted(now unit.Instant, host netip.Addr) {
	if r.Open() {
		return
	}
	r.contacted = slices.DeleteFunc(r.contacted, func(c contacted) bool { return c.host == host })
	if len(r.contacted) == maxContacted {
		r.forgotAt = r.contacted[0].at
	}
	r.contacted = bounded.Push(r.contacted, contacted{host, now}, maxContacted)
}

// SeenByOrigin takes the peer's address as the origin signed it.
func (r *Reachability) SeenByOrigin(now unit.Instant, addr netip.AddrPort, origin netip.Addr) {
	if addr.Addr() != r.self.Addr.Addr() {
		r.testingSince = 0
		r.assumeNAT(now)
		r.Contacted(now, origin)
	} else if r.Open() {
		return // its port may be a mapped one, which outgoing datagrams do not show
	}
	r.self.Addr = addr
}

// SeenByPeer takes the peer's address as another peer saw it, and reports whether that is on
// another host. Only the origin is believed about a new host, so the caller should then ask it.
func (r *Reachability) SeenByPeer(addr netip.AddrPort) (moved bool) {
	switch {
	case addr.Addr() != r.self.Addr.Addr():
		return true
	case r.Open():
	case addr.Port() != r.self.Addr.Port():
		r.self.Reach = wire.Symmetric
	default:
		r.self.Reach = wire.Cone
	}
	return false
}

// Mapped says that the router now forwards this public address to the peer's socket, or that it has stopped if addr is zero.
func (r *Reachability) Mapped(now unit.Instant, addr netip.AddrPort) {
	switch {
	case !addr.IsValid():
		r.assumeNAT(now)
	case addr.Addr() == r.self.Addr.Addr(): // otherwise there is another NAT beyond the router
		r.self.Addr, r.self.Reach = addr, wire.Open
	}
}

func (r *Reachability) assumeNAT(now unit.Instant) {
	r.self.Reach, r.testAt, r.backoff = wire.Cone, now, 0
}

// DueTest returns the nonce that a stranger should be asked to send, if a test is due.
func (r *Reachability) DueTest(now unit.Instant, random *rand.Rand) (nonce uint32, due bool) {
	if r.Open() || now < r.testAt {
		return 0, false
	}
	if r.testingSince == 0 {
		r.testingSince, r.nonce = now, random.Uint32()
	}
	return r.nonce, true
}

// TestSent sets the time of the next test.
func (r *Reachability) TestSent(now unit.Instant, random *rand.Rand) {
	r.testAt = now.Add(r.backoff.Next(random, tuning.FirstReachTest, tuning.LastReachTest))
}

// TestArrived takes a datagram with a nonce. connected says whether the peer has a connection to its sender's host.
func (r *Reachability) TestArrived(now unit.Instant, from netip.Addr, nonce uint32, connected bool) {
	if r.testingSince != 0 && nonce == r.nonce && r.stranger(now, from, connected) {
		r.self.Reach, r.contacted = wire.Open, nil
	}
}

// stranger reports whether no NAT could have let host in.
func (r *Reachability) stranger(now unit.Instant, host netip.Addr, connected bool) bool {
	if host == r.self.Addr.Addr() {
		return wire.ScopeOf(host) != wire.Public // peers on one machine have no NAT between them
	}
	recent := func(c contacted) bool { return c.host == host && now.Sub(c.at) <= tuning.NATMemory }
	forgotten := r.forgotAt != 0 && now.Sub(r.forgotAt) <= tuning.NATMemory
	return !connected && !forgotten && !slices.ContainsFunc(r.contacted, recent)
}

// Compatible reports whether two peers can connect. A contact without an address is the origin, which suits all.
func Compatible(a, b *wire.Contact) bool {
	return a.Reach.Meets(b.Reach) && (!a.Addr.IsValid() || !b.Addr.IsValid() || a.Addr.Addr().Is4() == b.Addr.Addr().Is4())
}
