package sim

import (
	"net/netip"
	"reflect"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/lab/director"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

// This file stands for packages carrier and tcp. Its delays are theirs, or were measured in Chromium at 80 ms.
const (
	// rtpBytes and tcpBytes are what those add to a datagram.
	rtpBytes, tcpBytes = 28, 26
	maxHeld            = 6
	openTimeout        = 6 * time.Second
	idleTimeout        = 8 * time.Second
	// staleAfter is how long a link to a browser may leave a datagram unanswered. It is then made anew for the next dial, since that page may have been reloaded.
	staleAfter = 2 * time.Second
	// sweepEvery is how often a carrier frees the links that have expired.
	sweepEvery = 2 * time.Second
	// A browser and a program try TCP after these waits.
	browserTCPAfter, programTCPAfter = 400 * time.Millisecond, 1500 * time.Millisecond
	// makeConnection is a browser's time before it sends anything. A STUN server tells it its port a round trip later.
	makeConnection = 70 * time.Millisecond
	// probeTime is how long a browser takes to see that its NAT is symmetric, once it knows two open programs.
	probeTime = 450 * time.Millisecond
)

// listening is the carrier of a program on UDP.
type listening struct{}

func (listening) Traits() nat.Traits { return nat.Traits{ListensOnTCP: true} }

// carrier holds the datagrams of a browser, or of a program without UDP, until a connection is there for them.
// Its handshakes are real packets, which both ends' lines, NATs and faults act on.
type carrier struct {
	p      *process
	traits nat.Traits
	noUDP  bool
	// byChannel says that it takes RTP and answers on a data channel, as Safari must. Only Chrome tells of its Wi-Fi, so any other phone counts as that.
	byChannel bool
	// links has the busy ones in front. At most one for each address has not expired.
	links   []*link
	sweepAt time.Duration

	firstProgram netip.Addr
	probed       bool
}

// link is a connection to one address.
type link struct {
	addr          netip.AddrPort
	began, sentAt time.Duration
	opened        time.Duration // or never
	unanswered    time.Duration // when the first datagram since the last received one left, or never
	held          []wire.Packet
	handshake
	introduction wire.Message // for via, once the port is known
	portAt       time.Duration
	window       *netmodel.Link // what TCP's congestion control lets through
}

func (l *link) open() bool { return l.opened != never }

// wrappingOf returns the bytes that are added to each datagram to or from a host.
func wrappingOf(h director.Host) (bytes uint8) {
	if h.Kind.InBrowser() {
		bytes += rtpBytes
	}
	if h.NoUDP {
		bytes += tcpBytes
	}
	return bytes
}

// fitCarrier completes a viewer's configuration.
func (p *process) fitCarrier(spec director.Process, config *tree.ViewerConfig) {
	kind := spec.Kind
	if !kind.InBrowser() && !p.host.noUDP {
		return
	}
	phone := kind == scenario.Phone && !p.host.sim.PhonesRelay
	p.carrier = &carrier{p: p, traits: nat.Traits{Browser: kind.InBrowser()}, noUDP: p.host.noUDP, byChannel: phone && spec.WiFi != scenario.WiFiTold}
	if config.Carrier = p.carrier; kind.InBrowser() {
		config.Carrier, config.Phone, config.Line = browser{p.carrier}, phone, 0
	}
}

func (c *carrier) Traits() nat.Traits { return c.traits }

// at returns the link to an address, or nil.
func (c *carrier) at(addr netip.AddrPort) *link {
	now := c.p.host.now
	if now >= c.sweepAt {
		c.links, c.sweepAt = slices.DeleteFunc(c.links, func(l *link) bool { return l.expired(now) }), now+sweepEvery
	}
	for i, l := range c.links {
		if l.addr == addr && !l.expired(now) {
			c.links[i/2], c.links[i] = l, c.links[i/2]
			return l
		}
	}
	return nil
}

func (l *link) expired(now time.Duration) bool {
	return now-l.sentAt > idleTimeout || !l.open() && now-l.began > openTimeout
}

func (c *carrier) add(addr netip.AddrPort) *link {
	now := c.p.host.now
	l := &link{addr: addr, began: now, sentAt: now, opened: never, unanswered: never}
	c.links = append(c.links, l)
	return l
}

// dial returns the link to a program, and starts it if there is none. via, if it is valid, introduces it to target.
func (c *carrier) dial(addr, via netip.AddrPort, introduce wire.Message) *link {
	if l := c.at(addr); l != nil {
		return l
	}
	l, wait := c.add(addr), time.Duration(0)
	l.via, l.introduction = via, introduce
	if c.noUDP {
		l.flights = tcpFlights
	}
	if c.noUDP && !c.traits.OverTCP {
		wait = map[bool]time.Duration{true: browserTCPAfter, false: programTCPAfter}[c.traits.Browser]
	}
	if c.traits.Browser {
		l.flights, wait = slices.Concat(l.flights, rtpFlights), wait+makeConnection
	}
	if c.byChannel {
		l.flights = slices.Concat(l.flights, channelFlights)
	}
	c.p.after(wait, func() { c.fly(l) })
	return l
}

// send passes a packet on, keeps it, or loses it.
func (c *carrier) send(packet *wire.Packet) {
	l := c.at(packet.Addr)
	if l == nil && !packet.Sealed() {
		if c.traits.Browser {
			browser{c}.Mention(packet.Addr)
		}
		l = c.dial(packet.Addr, netip.AddrPort{}, nil)
	}
	switch {
	case l == nil:
	case l.open():
		l.sentAt, l.unanswered = c.p.host.now, min(l.unanswered, c.p.host.now)
		c.p.host.transmit(c.p, packet)
	default:
		l.held = slices.DeleteFunc(l.held, func(earlier wire.Packet) bool {
			return earlier.Local == packet.Local && earlier.Picture == packet.Picture && sameKind(earlier.Msg, packet.Msg)
		})
		l.held = bounded.Push(l.held, *packet, maxHeld)
	}
}

func sameKind(a, b wire.Message) bool { return reflect.TypeOf(a) == reflect.TypeOf(b) }

func (c *carrier) open(l *link) {
	l.opened, l.sentAt, c.traits.OverTCP = c.p.host.now, c.p.host.now, c.noUDP
	for i := range l.held {
		l.unanswered = l.opened
		c.p.host.transmit(c.p, &l.held[i])
	}
	l.held = nil
}

// admits reports whether a packet gets to the node now. Over TCP, the stream may have to wait, and comes back through deliver.
func (c *carrier) admits(packet *wire.Packet, size int) bool {
	l := c.at(packet.Addr)
	if l == nil || !l.open() {
		return false
	}
	l.unanswered = never
	if l.window == nil || packet.Msg != nil {
		return true
	}
	if done, ok := l.window.Send(c.p.host.now, size); ok {
		kept := *packet
		c.p.after(done-c.p.host.now, func() { c.p.deliver(&kept, size) })
	}
	return false
}

// browser is the conn.Connector of one.
type browser struct{ *carrier }

func (b browser) Mention(program netip.AddrPort) {
	if !b.firstProgram.IsValid() {
		b.firstProgram = program.Addr()
	}
	if !b.probed && program.Addr() != b.firstProgram && b.p.host.router.NAT == netmodel.SymmetricNAT {
		b.probed = true
		b.p.after(probeTime, func() { b.traits.Symmetric = true })
	}
}

// gatherTime is how long a new connection takes to learn its port.
func (b browser) gatherTime() time.Duration { return makeConnection + 4*b.p.host.leg }

func (b browser) Connect(peer *wire.Contact, nonce uint32) {
	if !peer.Features.Has(wire.Browser) {
		if peer.Reach != wire.Open && peer.Via.IsValid() {
			b.Mention(peer.Via)
			b.dial(peer.Addr, peer.Via, &wire.Introduce{Target: peer.ID})
		}
		return
	}
	l := b.at(peer.Addr)
	if l != nil && l.unanswered <= b.p.host.now-staleAfter {
		l.sentAt, l = l.sentAt-2*idleTimeout, nil
	}
	if l == nil {
		if l = b.add(peer.Addr); !peer.Via.IsValid() {
			return
		}
		b.Mention(peer.Via)
		b.dial(peer.Via, netip.AddrPort{}, nil)
		l.portAt = b.p.host.now + b.gatherTime()
	}
	if l.portAt != 0 && l.flights == nil && !l.open() {
		b.tell(l, peer.Via, &wire.Introduce{Target: peer.ID, Nonce: nonce, Session: &wire.Session{Port: firstPort, Description: description}})
	}
}

// description is as long as Chromium's.
var description = make([]byte, 81)

// tell sends the introducer a message, once the link's port is known.
func (b browser) tell(l *link, via netip.AddrPort, m wire.Message) {
	b.p.after(max(l.portAt-b.p.host.now, 0), func() { b.send(&wire.Packet{Addr: via, Msg: m}) })
}

func (b browser) Signalled(peer netip.AddrPort, s *wire.Session) {
	if l := b.at(peer); l != nil && l.flights == nil && !l.open() {
		if l.flights = browserFlights; b.byChannel {
			l.flights = slices.Concat(l.flights, channelFlights)
		}
		b.fly(l)
	}
}

func (b browser) Knocked(introducer netip.AddrPort, m *wire.Knock) {
	if m.Session != nil && (b.p.page != nil && !b.p.page.relays || b.noUDP) {
		return
	}
	l := b.at(m.Addr)
	if m.Session == nil {
		l = b.dial(m.Addr, netip.AddrPort{}, nil)
		b.send(&wire.Packet{Addr: m.Addr, Msg: &wire.Punch{Nonce: m.Nonce}})
	} else {
		if l == nil {
			l = b.add(m.Addr)
		}
		b.p.host.transmit(b.p, &wire.Packet{Addr: m.Addr, Msg: &flight{bytes: browserFlights[0].out}}) // it opens the NAT
	}
	if l.portAt == 0 {
		l.portAt = b.p.host.now + b.gatherTime()
	}
	b.tell(l, introducer, &wire.Signal{To: m.Addr, Nonce: m.Nonce, Session: wire.Session{Port: b.port(), Description: description}})
}

// port is the browser's outside its NAT. A simulated browser has one for all its connections.
func (b browser) port() uint16 { return b.p.node.Status(b.p.now()).Addr.Port() }

func (b browser) Abandon(program netip.AddrPort) {
	if l := b.at(program); l != nil && !l.open() {
		l.began -= 2 * openTimeout
	}
}

func (b browser) ConnectedFor(peer netip.AddrPort) time.Duration {
	if l := b.at(peer); l != nil && l.open() {
		return b.p.host.now - l.opened
	}
	return 0
}
