package sim

import (
	"math"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/lab/netmodel"
)

// An exchange is one round trip of a handshake: the bytes that the dialler sends, and those that answer them.
type exchange struct{ out, back int }

// The handshakes as measured, with their IP and UDP headers. Each ends when the dialler can send.
var (
	// Two ICE checks bring two answers and the ClientHello twice. Then come the certificates and a third check.
	rtpFlights = []exchange{{640, 494}, {1134, 691}}
	// SCTP's handshake.
	channelFlights = []exchange{{270, 246}, {274, 210}}
	// ICE and DTLS between two browsers. Only the number of round trips was measured.
	browserFlights = []exchange{{130, 220}, {1400, 1400}, {700, 150}}
	tcpFlights     = []exchange{{60, 60}}
)

const (
	// A first flight is repeated after repeatCheck, and a later one after repeatFlight, beyond the last round trip.
	repeatCheck, repeatFlight = 200 * time.Millisecond, 300 * time.Millisecond
	// programCores is how many cores a program's computer has for handshakes.
	programCores = 6
	// maxWindowQueue is how long the stream can wait for TCP before it is lost.
	maxWindowQueue = time.Second
)

// flight is one side of an exchange. It travels as a Punch of that size.
type flight struct {
	wire.Punch
	bytes  int
	step   int  // from 1; zero for one that needs no answer
	back   int  // the bytes of its answer; zero if it is one
	last   bool // the other end can send once it has answered
	byTCP  bool
	sentAt time.Duration // of the flight that is being answered
}

// handshake is the dialler's progress.
type handshake struct {
	flights []exchange
	done    int
	via     netip.AddrPort // is sent the introduction with each first flight
	rtt     time.Duration
}

// fly sends a link's next flight, until it is answered.
func (c *carrier) fly(l *link) {
	h, done := c.p.host, l.done
	if l.open() || l.expired(h.now) {
		return
	}
	next, wait := l.flights[done], max(repeatFlight, l.rtt*3/2)
	h.transmit(c.p, &wire.Packet{Addr: l.addr, Msg: &flight{bytes: next.out, step: done + 1, back: next.back, last: done+1 == len(l.flights), byTCP: c.noUDP, sentAt: h.now}})
	if done == 0 {
		if wait = repeatCheck; l.via.IsValid() {
			h.transmit(c.p, &wire.Packet{Addr: l.via, Msg: l.introduction})
		}
	}
	c.p.after(wait, func() {
		if l.done == done {
			c.fly(l)
		}
	})
}

// onFlight answers a flight, or takes an answer.
func (p *process) onFlight(from netip.AddrPort, f *flight) {
	var l *link
	if p.carrier != nil {
		if l = p.carrier.at(from); l == nil {
			return
		}
	}
	switch {
	case f.back == 0:
		if l != nil && f.step == l.done+1 {
			p.carrier.answered(l, f)
		}
	case f.byTCP && p.host.noTCPIn:
	case l == nil && f.step == 1 && !p.handshakes.Admits(p.now(), from, p.node.HandshakeRate(), programCores):
	default:
		p.host.transmit(p, &wire.Packet{Addr: from, Msg: &flight{bytes: f.back, step: f.step, sentAt: f.sentAt}})
		if l != nil && f.last && !l.open() {
			p.carrier.open(l)
		}
	}
}

func (c *carrier) answered(l *link, f *flight) {
	h := c.p.host
	if l.done, l.rtt = l.done+1, h.now-f.sentAt; l.done < len(l.flights) {
		c.fly(l)
		return
	}
	if loss := h.sim.qualities[h.quality].Loss; c.noUDP && loss > 0 {
		l.window = new(netmodel.NewLink(tcpRate(l.rtt, loss).InMbps(), maxWindowQueue))
	}
	c.open(l)
}

// tcpRate is the formula of Mathis et al., less the quarter by which Cubic fell short of it under a paced stream.
func tcpRate(rtt time.Duration, loss float64) unit.Rate {
	const segmentBits = 8 * 1448
	return unit.Rate(0.75 * 1.22 * segmentBits / max(rtt.Seconds(), 0.001) / math.Sqrt(loss))
}

// wrapping returns what a carrier adds to each datagram of a packet. A program charges that to its uplink.
func (h *host) wrapping(p *process, packet *wire.Packet, to netmodel.Endpoint) (bytes int) {
	wrappings := h.sim.wrappings
	if len(wrappings) == 0 {
		return 0
	}
	for _, id := range [...]int{int(h.id), int(to.IP & hostMask)} {
		if id < len(wrappings) && !(to.IsPrivate() && id != int(h.id)) {
			bytes = max(bytes, int(wrappings[id]))
		}
	}
	if f, ok := packet.Msg.(*flight); ok {
		bytes = f.bytes - packet.Size()
	}
	if p.carrier == nil {
		p.overhead += int32(bytes * packet.Datagrams())
	}
	return bytes
}
