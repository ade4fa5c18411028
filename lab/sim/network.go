package sim

import (
	"encoding/binary"
	"net/netip"
	"time"

	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/lab/check"
	"umbra/lab/netmodel"
	"umbra/lab/sim/quicmodel"
)

// A host's address is public, and has its ID in the low three bytes. The first
// byte changes when it is readdressed. A peer's port follows from its seat.
const (
	firstNetwork = 11
	networks     = 89
	hostMask     = 1<<24 - 1
	firstPort    = 7000
)

func addressOf(id check.HostID, moves int) uint32 {
	return uint32(firstNetwork+moves%networks)<<24 | uint32(id)
}

func addrPort(ip uint32, port uint16) netip.AddrPort {
	var b [4]byte
	binary.BigEndian.PutUint32(b[:], ip)
	return netip.AddrPortFrom(netip.AddrFrom4(b), port)
}

func endpoint(a netip.AddrPort) netmodel.Endpoint {
	if !a.Addr().Is4() {
		return netmodel.Endpoint{IP: hostMask}
	}
	b := a.Addr().As4()
	return netmodel.Endpoint{IP: binary.BigEndian.Uint32(b[:]), Port: a.Port()}
}

// fullSize is what each datagram of a train but the last takes on a link.
const fullSize = wire.MaxDatagram + wire.IPOverhead

// transmit puts a packet on the uplink. The datagrams of a train meet the queue
// and the loss one by one, and each unbroken run of them travels on as a train.
func (h *host) transmit(from *process, p *wire.Packet) {
	count, size := p.Datagrams(), p.Size()
	lastSize := size - (count-1)*fullSize
	if lastSize > fullSize {
		panic("a datagram is over wire.MaxDatagram")
	}
	train := h.up.SendTrain(h.now, fullSize, count-1)
	passed, lastAt := train.Count, time.Duration(0)
	if passed == count-1 {
		var ok bool
		if lastAt, ok = h.up.Send(h.now, lastSize); ok {
			passed++
		}
	}
	if passed < count {
		size, lastAt = passed*fullSize, train.At(passed-1)
	}
	h.account(p, passed, size, lastAt)

	to := endpoint(p.Addr)
	if passed == 0 {
		return
	}
	port, ok := h.route(uint16(firstPort+from.seat), to)
	if !ok {
		return
	}
	for first, end := 0, 0; first < passed; first = end + 1 {
		for end = first; end < passed && !h.loss.Drops(); {
			end++
		}
		if end == first {
			continue
		}
		e := h.shard.worker.newEvent()
		e.landed, e.ip, e.port, e.reach, e.spacing, e.size, e.packet = false, to.IP, to.Port, h.reach, train.Gap, size, *p
		left := lastAt
		if end < passed {
			left = train.At(end - 1)
		}
		if end-first < count {
			e.packet = p.Cut(first, end-first)
			e.size = e.packet.Size()
		}
		e.packet.Addr, e.packet.Local, e.packet.Remote = addrPort(h.ip, port), p.Remote, p.Local
		switch p.Msg.(type) {
		case *wire.Dial, *wire.Accept:
			e.packet.Peer = from.identity
		default:
			e.packet.Remote, e.packet.Peer = 0, identity.ID{} // the wire does not carry them
		}
		h.post(left, e)
	}
}

// route takes a datagram through the host's NAT, and reports whether it leads anywhere.
func (h *host) route(inner uint16, to netmodel.Endpoint) (outer uint16, ok bool) {
	if outer, ok = inner, true; h.nat != nil {
		outer, ok = h.nat.Out(h.now, inner, to)
	}
	return outer, ok && int(to.IP&hostMask) < h.sim.hostCount
}

// post sends on an event that leaves the uplink at a time.
func (h *host) post(left time.Duration, e *event) {
	h.sent++
	receiver := check.HostID(e.ip & hostMask)
	shard, _ := h.sim.locate(receiver)
	outbox := &h.shard.worker.outboxes[h.sim.turn][shard]
	*outbox = append(*outbox, letter{left + h.leg + h.sim.distance(h.id, receiver), h.id, receiver, h.sent, e})
}

// transmitDatagram is transmit for the archive. It reports whether and when the uplink carried it.
func (h *host) transmitDatagram(from uint16, addr netip.AddrPort, d *quicmodel.Datagram) (size int, left time.Duration, sent bool) {
	size, to, work := d.Size+wire.IPOverhead, endpoint(addr), &h.shard.worker.work
	work.Packets++
	work.Datagrams++
	if left, sent = h.up.Send(h.now, size); !sent {
		work.QueueDrops++
	} else if port, ok := h.route(from, to); ok && !h.loss.Drops() {
		e := h.shard.worker.newEvent()
		*e = event{ip: to.IP, port: to.Port, reach: h.reach, size: size, quic: d, packet: wire.Packet{Addr: addrPort(h.ip, port)}}
		h.post(left, e)
	}
	return size, left, sent
}

// account counts the datagrams of a packet that the uplink carried, by a time.
func (h *host) account(p *wire.Packet, passed, size int, at time.Duration) {
	work, bytes := &h.shard.worker.work, int64(size)
	work.Packets++
	work.Datagrams += int64(p.Datagrams())
	work.QueueDrops += int64(p.Datagrams() - passed)
	if p.Msg == nil {
		work.StreamBytes += bytes
	} else {
		work.ControlBytes += bytes
	}
	if at < 0 || at >= h.sim.end {
		return
	}
	second := &h.shard.worker.traffic[at/time.Second]
	second.Live += bytes
	if h.id == check.OriginHost {
		second.Origin += bytes
		if p.Msg != nil {
			second.OriginControl += bytes
		}
	}
}

// land takes a packet whose last datagram has just arrived through the host's
// NAT and downlink.
func (h *host) land(m *mailbox, l letter) {
	e := l.event
	ok := e.ip == h.ip && e.reach.Passes(h.reach)
	if ok && h.nat != nil {
		e.port, ok = h.nat.In(h.now, endpoint(e.packet.Addr), e.port)
	}
	count, passed := 1, 0
	if e.quic == nil {
		count = e.packet.Datagrams()
	}
	// A slower train leaves the downlink idle between its datagrams, and is through
	// at the same time as one that comes at the downlink's own rate.
	spacing := min(e.spacing, time.Duration(fullSize*8000/h.down.Mbps()))
	for ok && passed < count {
		toCome := count - 1 - passed
		var done time.Duration
		if done, ok = h.down.Send(h.now-time.Duration(toCome)*spacing, e.datagramSize(passed)); ok {
			l.at = max(done, h.now)
			passed++
		} else {
			h.shard.worker.work.QueueDrops += int64(count - passed)
		}
	}
	if passed == 0 {
		h.shard.worker.recycle(e)
		return
	}
	if passed < count {
		e.packet = e.packet.Cut(0, passed)
	}
	e.landed = true
	m.putBack(l)
}

func (e *event) datagramSize(i int) int {
	if e.quic != nil {
		return e.size
	}
	return min(fullSize, e.size-i*fullSize)
}

// hand gives a landed packet to the process at its port.
func (h *host) hand(e *event) {
	if e.quic != nil {
		if a := h.archivistAt(e.port); a != nil {
			a.receive(e.port, e.packet.Addr, e.quic)
		}
	} else if seat := int(e.port) - firstPort; seat >= 0 && seat < len(h.seats) && h.seats[seat] != nil {
		h.seats[seat].receive(&e.packet, e.size)
	}
	h.shard.worker.recycle(e)
}
