package nat

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// address is what is known of the peer's address in one family. It assumes a NAT or a firewall until a stranger's datagram gets through.
type address struct {
	way  wire.Way       // without Via
	seen netip.AddrPort // by the origin; it differs from way.Addr while a mapped port is in use

	seenAt   unit.Instant
	peerPort uint16 // as another peer last saw it, or zero
	// doubted says that a peer has seen another port than the origin did some time before. The NAT may only have changed it since.
	doubted bool
	// disputed says that the newest word on it is a peer's, who saw another public host.
	disputed bool

	testingSince unit.Instant
	nonce        uint32
	testAt       unit.Instant
	backoff      unit.Backoff

	// Tests alternate between the port that others see and the one that the router says it has mapped.
	mappingTest  wire.Check // zero until the present mapping is first tested
	testsMapping bool       // the last test was of the mapping

	contacts contacts
	// onlyByTCP says that the way is open, but that only strangers without UDP have shown that.
	onlyByTCP bool
}

func (a *address) open() bool { return a.way.Reach == wire.Open }

// proved reports whether there is nothing left to test.
func (a *address) proved() bool { return a.open() && !a.onlyByTCP }

// atHome reports whether a host is behind the peer's own router. In IPv6 each computer there has an address of its own.
func (a *address) atHome(host netip.Addr) bool {
	return wire.HostOf(host) == wire.HostOf(a.way.Addr.Addr())
}

func (a *address) sentTo(now unit.Instant, host netip.Addr, invited bool) {
	if !a.proved() {
		a.contacts.add(now, host, invited)
	}
}

func (a *address) seenByOrigin(now unit.Instant, addr netip.AddrPort, origin netip.Addr) {
	before := a.seen
	a.seen, a.seenAt, a.doubted, a.disputed = addr, now, false, false
	switch {
	case addr.Addr() != a.way.Addr.Addr():
		a.testingSince, a.mappingTest, a.peerPort = 0, wire.Check{}, 0
		a.assumeNAT(now)
		a.sentTo(now, origin, true)
	case a.open():
		return // its port may be a mapped one, which outgoing datagrams do not show
	case addr != before && addr.Port() == a.peerPort:
		a.way.Reach = wire.Cone
	}
	a.way.Addr = addr
}

func (a *address) seenByPeer(now unit.Instant, addr netip.AddrPort, isOrigin bool) (moved bool) {
	if host := addr.Addr(); a.way.SameFamily(host) && !host.IsPrivate() {
		a.disputed = !a.atHome(host)
	}
	switch {
	case addr.Addr() != a.way.Addr.Addr():
		return true
	case a.open():
	case isOrigin && addr.Port() == a.way.Addr.Port(): // even a symmetric NAT keeps the port that the origin saw for the origin
	case addr.Port() == a.way.Addr.Port():
		a.way.Reach, a.peerPort, a.doubted = wire.Cone, addr.Port(), false
	case isOrigin:
		a.doubted = true
	default:
		a.doubted = a.doubted || a.way.Reach == wire.Cone && now.Sub(a.seenAt) > tuning.PortLasts
		a.way.Reach, a.peerPort = wire.Symmetric, addr.Port()
	}
	return false
}

// mappingChanged stops using the old mapping, and has the new one, if there is one, tested at once.
func (a *address) mappingChanged(now unit.Instant, old netip.AddrPort) {
	if old.IsValid() && a.open() && a.way.Addr == old {
		a.way.Addr = a.seen
		a.assumeNAT(now)
	}
	a.mappingTest, a.testsMapping, a.testAt, a.backoff = wire.Check{}, false, now, 0
}

func (a *address) assumeNAT(now unit.Instant) {
	a.way.Reach, a.onlyByTCP, a.testAt, a.backoff = wire.Cone, false, now, 0
}

// dueTest returns what a stranger should be asked to send, if a test is due, and sets the time of the next.
func (a *address) dueTest(now unit.Instant, random *rand.Rand, mapped netip.AddrPort, longest time.Duration) *wire.Check {
	if a.proved() || now < a.testAt {
		return nil
	}
	if a.testingSince == 0 {
		a.testingSince, a.nonce = now, random.Uint32()
	}
	a.testAt = now.Add(a.backoff.Next(random, tuning.FirstReachTest, longest))
	// A mapping on another host than the one that others see has a second NAT beyond it.
	a.testsMapping = !a.testsMapping && mapped.IsValid() && mapped.Addr() == a.way.Addr.Addr() && mapped != a.way.Addr
	if !a.testsMapping {
		return &wire.Check{Nonce: a.nonce}
	}
	if a.mappingTest.Addr != mapped {
		a.mappingTest = wire.Check{Nonce: random.Uint32(), Addr: mapped}
	}
	return new(a.mappingTest)
}

func (a *address) testArrived(now unit.Instant, from netip.Addr, nonce uint32, connected bool) {
	overTCP := nonce == OverTCP(a.nonce) || a.mappingTest.Addr.IsValid() && nonce == OverTCP(a.mappingTest.Nonce)
	if overTCP {
		nonce = OverTCP(nonce)
	}
	throughMapping := a.mappingTest.Addr.IsValid() && nonce == a.mappingTest.Nonce
	if a.testingSince == 0 || nonce != a.nonce && !throughMapping || !a.stranger(now, from, connected) {
		return
	}
	if throughMapping {
		a.way.Addr = a.mappingTest.Addr
	}
	a.provedOpen(overTCP)
}

// OverTCP turns a test's nonce into the one that a tester without UDP sends, and back.
func OverTCP(nonce uint32) uint32 { return ^nonce }

func (a *address) provedOpen(overTCP bool) {
	if a.onlyByTCP, a.way.Reach = overTCP && !a.proved(), wire.Open; !a.onlyByTCP {
		a.contacts = contacts{}
	}
}

// stranger reports whether no NAT could have let host in.
func (a *address) stranger(now unit.Instant, host netip.Addr, connected bool) bool {
	if a.atHome(host) {
		return wire.ScopeOf(host) != wire.Public // peers on one machine have no NAT between them
	}
	_, known := a.contacts.recent(now, host)
	return !connected && !known
}
