package conn

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// A browser is dialled through its introducer, like any peer behind a NAT. It answers the Knock by preparing
// a WebRTC connection, and tells the dialler its port in a Signal, which the introducer passes on. If the dialler
// is a browser too, the Introduce and the Knock carry its own session. If it is a program, the browser connects
// to it, and sends a Punch over the new connection. So a browser can also be the stranger in a program's test of its reach.

// handshakeBytes is about what a browser sends to open a connection. The node sees none of it, but with two pictures its line may have nothing else to spare.
const handshakeBytes = 2000

// Carrier is what moves a node's datagrams, if that is more than a UDP socket. Its methods must not block or call back into the node.
type Carrier interface {
	Traits() nat.Traits
}

// Detourer is a Carrier that can use TCP although UDP gets through.
type Detourer interface {
	// AvoidUDP does that for some minutes, or until TCP fails or ResumeUDP is called.
	AvoidUDP()
	ResumeUDP()
}

// Connector is a browser's Carrier, which needs a connection to a peer before datagrams can go there.
type Connector interface {
	Carrier
	// Mention names an open program, which can tell the browser how its NAT behaves.
	Mention(program netip.AddrPort)
	// Connect starts a connection to peer.Addr unless there is one, and has the peer introduced if it needs that.
	// It is called again each time that the dial is repeated.
	Connect(peer *wire.Contact, nonce uint32)
	// Knocked starts a connection to a dialler, and sends the introducer a Signal.
	Knocked(introducer netip.AddrPort, m *wire.Knock)
	// Signalled takes the answer of the browser that is known by this address.
	Signalled(peer netip.AddrPort, s *wire.Session)
	// Abandon gives up the connection to an open program, unless it has opened. The program is then spared the handshake.
	Abandon(program netip.AddrPort)
	// ConnectedFor returns how long datagrams have been able to go to an address.
	ConnectedFor(peer netip.AddrPort) time.Duration
}

// SetCarrier tells a new table what carries its datagrams. It may be nil. entries are those in the link.
func (t *Table) SetCarrier(carrier Carrier, entries []netip.AddrPort) {
	t.entries = entries
	if carrier != nil {
		t.NAT.Traits = carrier.Traits
		t.connector, _ = carrier.(Connector)
		t.Detourer, _ = carrier.(Detourer)
	}
	if t.connector == nil {
		return
	}
	for _, origin := range t.Origins {
		t.connector.Mention(origin)
	}
	for _, i := range t.Rand.Perm(len(entries)) {
		t.connector.Mention(entries[i])
	}
}

// Abandon says that nothing which has been sent to an open program need arrive.
func (t *Table) Abandon(program netip.AddrPort) {
	if t.connector != nil {
		t.connector.Abandon(program)
	}
}

// SetupTime returns how much longer than a dial over UDP this one usually takes.
func (c *Conn) SetupTime() time.Duration { return c.setup }

func (t *Table) onSignal(now unit.Instant, from netip.AddrPort, m *wire.Signal) {
	if m.To.IsValid() {
		if t.Introduces(from, m) && t.MayContact(m.To) && t.mayPass(now, &t.signals, &m.Session) {
			t.SendPlain(now, m.To, &wire.Signal{Nonce: m.Nonce, Session: m.Session})
		}
		return
	}
	switch c := t.Named(wire.ConnID(m.Nonce)); {
	case c == nil || c.state != dialling || c.Peer.Via != from || m.Session.Port == 0:
	case t.connector != nil:
		t.connector.Signalled(c.Peer.Addr, &m.Session)
	default: // this opens the program's NAT to the browser's connection
		t.onKnock(now, c, &wire.Knock{Addr: m.Session.At(c.Peer.Addr)})
	}
}

// mayPass limits what the node sends as an introducer. A session, which may be nil, doubles the size. Signals have a budget
// of their own, so that a flood of new introductions cannot keep those that have begun from finishing.
func (t *Table) mayPass(now unit.Instant, budget *unit.Bucket, s *wire.Session) bool {
	bytes := strangerAnswerBytes
	if s != nil {
		bytes *= 2
	}
	if t.NAT.Server && t.Uplink.Declared() && t.Counterpart != nil {
		bytes /= tuning.ServerIntroductions
	}
	return t.mayAnswer(now, budget, bytes)
}
