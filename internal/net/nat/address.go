package nat

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const maxContacted = 48

// address is what is known of the peer's address in one family. It assumes a NAT or a firewall until a stranger's datagram gets through.
type address struct {
	way wire.Way // without Via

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

func (a *address) open() bool { return a.way.Reach == wire.Open }

func (a *address) sentTo(now unit.Instant, host netip.Addr) {
	if a.open() {
		return
	}
	a.contacted = slices.DeleteFunc(a.contacted, func(c contacted) bool { return c.host == host })
	if len(a.contacted) == maxContacted {
		a.forgotAt = a.contacted[0].at
	}
	a.contacted = bounded.Push(a.contacted, contacted{host, now}, maxContacted)
}

func (a *address) seenByOrigin(now unit.Instant, addr netip.AddrPort, origin netip.Addr) {
	if addr.Addr() != a.way.Addr.Addr() {
		a.testingSince = 0
		a.assumeNAT(now)
		a.sentTo(now, origin)
	} else if a.open() {
		return // its port may be a mapped one, which outgoing datagrams do not show
	}
	a.way.Addr = addr
}

func (a *address) seenByPeer(addr netip.AddrPort) (moved bool) {
	switch {
	case addr.Addr() != a.way.Addr.Addr():
		return true
	case a.open():
	case addr.Port() != a.way.Addr.Port():
		a.way.Reach = wire.Symmetric
	default:
		a.way.Reach = wire.Cone
	}
	return false
}

func (a *address) mapped(now unit.Instant, addr netip.AddrPort) {
	switch {
	case !addr.IsValid():
		a.assumeNAT(now)
	case addr.Addr() == a.way.Addr.Addr(): // otherwise there is another NAT beyond the router
		a.way.Addr, a.way.Reach = addr, wire.Open
	}
}

func (a *address) assumeNAT(now unit.Instant) {
	a.way.Reach, a.testAt, a.backoff = wire.Cone, now, 0
}

// dueTest returns the nonce that a stranger should be asked to send, if a test is due, and sets the time of the next.
func (a *address) dueTest(now unit.Instant, random *rand.Rand) (nonce uint32, due bool) {
	if a.open() || now < a.testAt {
		return 0, false
	}
	if a.testingSince == 0 {
		a.testingSince, a.nonce = now, random.Uint32()
	}
	a.testAt = now.Add(a.backoff.Next(random, tuning.FirstReachTest, tuning.LastReachTest))
	return a.nonce, true
}

func (a *address) testArrived(now unit.Instant, from netip.Addr, nonce uint32, connected bool) {
	if a.testingSince != 0 && nonce == a.nonce && a.stranger(now, from, connected) {
		a.way.Reach, a.contacted = wire.Open, nil
	}
}

// stranger reports whether no NAT could have let host in.
func (a *address) stranger(now unit.Instant, host netip.Addr, connected bool) bool {
	if host == a.way.Addr.Addr() {
		return wire.ScopeOf(host) != wire.Public // peers on one machine have no NAT between them
	}
	recent := func(c contacted) bool { return c.host == host && now.Sub(c.at) <= tuning.NATMemory }
	forgotten := a.forgotAt != 0 && now.Sub(a.forgotAt) <= tuning.NATMemory
	return !connected && !forgotten && !slices.ContainsFunc(a.contacted, recent)
}
