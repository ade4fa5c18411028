package sim

import (
	"net/netip"
	"time"

	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/lab/check"
	"umbra/lab/netmodel"
	"umbra/lab/sim/quicmodel"
)

// A trip is the way of one packet from a host.
type trip struct {
	from, to netmodel.Endpoint
	far      farEnd
	onLAN    bool
	link     *netmodel.Link // that it leaves by
	at       time.Duration  // when it gets there
}

// depart begins a trip. It returns false if the host has no address in that family.
func (h *host) depart(addr netip.AddrPort) (t trip, ok bool) {
	t = trip{to: netmodel.EndpointOf(addr), link: &h.line.LAN, at: h.now}
	besideOrigin := h.id == check.OriginHost && len(h.seats) > 1 && t.to.IP == h.router.Public
	if t.onLAN = besideOrigin || h.router.OnLAN(t.to); !t.onLAN {
		t.link, t.at = &h.line.Up, h.line.ReleaseUp(h.now)
	}
	return t, h.router.Family.Reaches(t.to)
}

// route takes a trip through the host's router, and reports whether it leads anywhere.
func (h *host) route(t *trip, inner uint16) (ok bool) {
	if t.from, ok = h.router.Out(h.now, inner, t.to); ok {
		t.far, ok = h.farEndAt(t.to)
	}
	return ok
}

// loses draws the fate of one datagram that has left the host.
func (h *host) loses(t *trip, size int) bool {
	own, far := &h.sim.qualities[h.quality], &h.sim.qualities[t.far.quality]
	return !t.onLAN && (h.line.Loses(own.Loss, far.Loss) || !own.Fits(size) || !far.Fits(size))
}

// transmit puts a packet on the uplink, or on the LAN. The datagrams of a train meet
// the queue and the loss one by one, and each unbroken run of them travels on as a
// train. With jitter each travels by itself, so that they can overtake each other.
func (h *host) transmit(from *process, p *wire.Packet) {
	if from.tunnels.takes(p.Addr) {
		from.tunnels.send(p.Addr, cargo{packet: p, author: from.identity})
		return
	}
	h.transmitBy(from, passage{port: uint16(firstPort + from.seat), author: from.identity}, p)
}

func (h *host) transmitBy(from *process, by passage, p *wire.Packet) {
	t, ok := h.depart(from.lan.destination(p.Addr))
	if !ok {
		return
	}
	if !t.link.TakesTrains() && p.Datagrams() > 1 {
		for i := range p.Datagrams() {
			h.transmitBy(from, by, new(p.Cut(i, 1)))
		}
		return
	}
	count, size, fullSize, extra := p.Datagrams(), p.Size(), p.FullSize(), t.to.ExtraBytes()+h.wrapping(from, p, t.to)
	if _, tests := p.Msg.(*wire.SizeTest); tests && extra > t.to.ExtraBytes() {
		return // WebRTC does not carry wide datagrams
	}
	extra += by.extra
	lastSize := size - (count-1)*fullSize
	if lastSize > fullSize {
		panic("a datagram is over wire.MaxDatagram")
	}
	train := t.link.SendTrain(t.at, fullSize+extra, count-1)
	passed, lastAt := train.Count, time.Duration(0)
	if passed == count-1 {
		if lastAt, ok = t.link.Send(t.at, lastSize+extra); ok {
			passed++
		}
	}
	if passed < count {
		size, lastAt = passed*fullSize, train.At(passed-1)
	}
	h.account(&t, p, passed, size+passed*extra, lastAt)
	h.shard.worker.bytes.add(p, passed, size+passed*extra, extra)
	if !t.onLAN {
		h.use.sent(p, passed, size+passed*extra, extra)
	}
	if passed == 0 || !h.route(&t, by.port) {
		return
	}
	var e *event
	sendRun := func(first, end int) {
		if first == end {
			return
		}
		if e == nil {
			e = h.shard.worker.newEvent()
			e.spacing, e.size, e.packet = train.Gap, (count-1)*fullSize+lastSize, *p
			e.packet.Local, e.packet.Remote = p.Remote, p.Local
			switch p.Msg.(type) {
			case *wire.Dial, *wire.Accept:
				e.packet.Peer = by.author
			default:
				e.packet.Remote, e.packet.Peer = 0, identity.ID{} // the wire does not carry them
			}
			if p.Msg == nil && h.sim.servers != nil {
				e.packet.Peer = by.author // for countStream, since the address may be a door's
			}
			e.frame, e.bare = by.frame, false
			h.address(&t, e)
			if wire.IsIndoors(p.Addr) {
				e.packet.Addr = wire.IndoorAddr(from.identity)
			}
		}
		left := lastAt
		if end < passed {
			left = train.At(end - 1)
		}
		h.post(&t, left, e, run{uint8(first), uint8(end - first)})
	}
	jitters := !t.onLAN && h.sim.qualities[h.quality].Jitter+h.sim.qualities[t.far.quality].Jitter > 0
	first := 0
	for i := range passed {
		if h.loses(&t, min(fullSize, size-i*fullSize)+extra) {
			sendRun(first, i)
			first = i + 1
		} else if jitters {
			sendRun(i, i+1)
			first = i + 1
		}
	}
	sendRun(first, passed)
}

// address says where a new event comes from and goes to.
func (h *host) address(t *trip, e *event) {
	e.onLAN, e.onLine, e.from, e.to, e.reach, e.packet.Addr = t.onLAN, t.far.onLine, t.from, t.to, h.reach, t.from.AddrPort()
	e.role = h.router.Role
}

// post sends on a run of an event, which leaves the host's link at a time.
func (h *host) post(t *trip, left time.Duration, e *event, r run) {
	h.sent++
	e.letters++
	l := letter{at: left, event: e, from: h.id, to: t.far.line, count: h.sent, run: r}
	if t.onLAN {
		l.at += netmodel.LANDelay
		h.shard.deliver(h.place, l)
		return
	}
	s := h.sim
	l.at += h.leg + s.distance(h.id, t.far.id) + h.line.Jitter(s.qualities[h.quality].Jitter) + h.line.Jitter(s.qualities[t.far.quality].Jitter)
	shard, _ := s.locate(t.far.line)
	outbox := &h.shard.worker.outboxes[s.turn][shard]
	*outbox = append(*outbox, l)
}

// transmitDatagram is transmit for the archive, or for a frame alone if d is nil. It reports whether and when the uplink carried it.
func (h *host) transmitDatagram(by passage, addr netip.AddrPort, d *quicmodel.Datagram) (size int, left time.Duration, sent bool) {
	t, ok := h.depart(addr)
	if !ok || h.noUDP {
		return 0, 0, false
	}
	payload := by.extra
	if d != nil {
		payload += d.Size
	}
	size, work := payload+wire.IPOverhead+t.to.ExtraBytes(), &h.shard.worker.work
	work.Packets++
	work.Datagrams++
	if left, sent = t.link.Send(t.at, size); !sent {
		work.QueueDrops++
	} else if h.route(&t, by.port) && !h.loses(&t, size) {
		e := h.shard.worker.newEvent()
		*e = event{size: payload + wire.IPOverhead, quic: d, frame: by.frame, bare: d == nil}
		h.address(&t, e)
		h.post(&t, left, e, run{0, 1})
	}
	return size, left, sent && !t.onLAN
}

// account counts the datagrams of a packet that the uplink or the LAN carried, by a time.
// The LAN's count towards the overhead, since that is reckoned over all that is played.
func (h *host) account(t *trip, p *wire.Packet, passed, size int, at time.Duration) {
	work, bytes := &h.shard.worker.work, int64(size)
	if !t.onLAN || wire.IsIndoors(p.Addr) {
		work.Packets++
		work.Datagrams += int64(p.Datagrams())
		work.QueueDrops += int64(p.Datagrams() - passed)
		if p.Msg == nil {
			work.StreamBytes += bytes
		} else {
			work.ControlBytes += bytes
		}
	}
	if at < 0 || at >= h.sim.end {
		return
	}
	if _, probe := p.Msg.(*wire.Probe); h.metered && (p.Msg == nil || probe) && !t.onLAN {
		h.shard.worker.meteredBytes += bytes
	}
	second := &h.shard.worker.traffic[at/time.Second]
	second.Live += bytes
	if h.id == check.OriginHost && (!t.onLAN || wire.IsIndoors(p.Addr)) {
		second.Origin += bytes
		if p.Msg != nil {
			second.OriginControl += bytes
		}
	}
}

// land takes a packet whose last datagram has just arrived through the host's
// router and downlink.
func (h *host) land(m *mailbox, l letter) {
	e := l.event
	ok := e.reach.Passes(h.reach) && (e.onLAN || e.role.Reaches(h.router.Role))
	if ok {
		var own netmodel.Endpoint
		if own, ok = h.router.In(h.now, e.from, e.to); ok {
			e.port = own.Port
		}
	}
	if ok && e.onLAN {
		l.landed = true
		m.putBack(l)
		return
	}
	count, passed := int(l.datagrams), 0
	// A slower train leaves the downlink idle between its datagrams, and is through
	// at the same time as one that comes at the downlink's own rate.
	spacing := min(e.spacing, time.Duration(float64(e.packet.FullSize())*8000/h.line.Down.Mbps()))
	// A viewer of the small picture judges a slow line by the spacing of the datagrams, so there they arrive one by one.
	singly := e.isPacket() && e.packet.Picture == chunk.Small && h.line.Down.Mbps() < h.sim.scenario.Stream.Mbps
	var arrivals []time.Duration
	for ok && passed < count {
		toCome := count - 1 - passed
		var done time.Duration
		if done, ok = h.line.Down.Send(h.now-time.Duration(toCome)*spacing, l.size(passed, 1)+e.to.ExtraBytes()); ok {
			l.at = max(done, h.now)
			if singly {
				arrivals = append(arrivals, h.line.ReleaseDown(l.at))
			}
			passed++
		} else {
			h.shard.worker.work.QueueDrops += int64(count - passed)
		}
	}
	if passed == 0 {
		h.shard.worker.recycle(e)
		return
	}
	if sharesLine := h.line != &h.ownLine || len(h.household) > 1; sharesLine && e.isPacket() && e.packet.Msg == nil {
		h.sim.checker.SawDownload(l.from, h.id, h.now, int64(len(e.packet.Data.Cut(int(l.first), passed).Bytes)))
	}
	l.landed, l.datagrams, l.at = true, uint8(passed), h.line.ReleaseDown(l.at)
	if singly {
		m.putBackSingly(l, arrivals)
	} else {
		m.putBack(l)
	}
}

// putBackSingly is putBack with a letter for each datagram, which is due at its own time.
func (m *mailbox) putBackSingly(l letter, arrivals []time.Duration) {
	l.at, l.datagrams = arrivals[0], 1
	m.putBack(l)
	for _, at := range arrivals[1:] {
		l.at, l.first = at, l.first+1
		l.event.letters++
		m.insert(l)
	}
}

// hand gives a landed packet to the process at its port.
func (h *host) hand(l *letter) {
	e := l.event
	if first := h.seats[0]; first != nil && first.tunnels.receives(e) {
		first.tunnels.receive(l)
	} else if e.frame != nil { // the process that it was for has gone
	} else if e.quic != nil {
		if a := h.archivistAt(e.port); a != nil {
			a.receive(e.port, e.packet.Addr, e.quic)
		}
	} else if seat := int(e.port) - firstPort; seat >= 0 && seat < len(h.seats) && h.seats[seat] != nil {
		packet := &h.shard.worker.packet
		if *packet = l.packet(); packet.Msg == nil {
			h.seats[seat].fedOnLAN[packet.Picture] = e.onLAN
		}
		if h.weakLink != nil {
			h.seats[seat].receiveWeakly(packet)
		} else {
			h.seats[seat].receive(packet, l.size(0, int(l.datagrams)))
		}
	}
	h.shard.worker.recycle(e)
}
