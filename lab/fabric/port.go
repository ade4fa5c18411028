package fabric

import (
	"math"
	"slices"
	"time"

	"umbra/lab/netmodel"
)

// Line describes a host's connection. Its address, rates, reach and rival may
// change during a run.
type Line struct {
	Host int
	// Address is the public one. The hosts that share it must be on one machine, and
	// those that share a line must be given the same rates and rival.
	Address                  Address
	UploadMbps, DownloadMbps float64
	netmodel.Quality
	netmodel.Access
	Reach netmodel.Reach
	// NoUDP is a firewall that lets only TCP through the line. The LAN passes UDP all the same.
	NoUDP bool
	// Rival runs a bulk upload beside the host's own traffic, and RivalDownload a bulk download.
	Rival, RivalDownload bool
	Seed                 uint64
}

// Kind sorts traffic for the byte counts.
type Kind uint8

const (
	Control Kind = iota
	Stream
	Archive
	kinds
	// Opaque is for KindOf to return where encryption hides the kind. Such a datagram, like a TCP
	// segment, counts as Stream if it has at least opaqueStream bytes, and otherwise as Control.
	Opaque
)

const opaqueStream = 600

// kindTable gives a datagram's Kind by its first byte.
type kindTable [256]Kind

func (t *kindTable) of(datagram []byte, isTCP bool) Kind {
	switch kind := t[datagram[0]]; {
	case kind != Opaque && !isTCP:
		return kind
	case len(datagram) >= opaqueStream:
		return Stream
	}
	return Control
}

// QUIC fills a datagram to quicFull bytes or more while it has data waiting. It
// also pads those of a handshake, whose first byte is quicHandshake or more.
const quicFull, quicHandshake = 1200, 0x80

// Traffic is what one host's line carried since it was last read. Bytes
// include IP and UDP headers.
type Traffic struct {
	Host int
	// Sent is what the uplink took, and Dropped what its full queue did not.
	Sent    [kinds]int64
	Dropped int64
	// OnLAN is what the host sent to others on its line.
	OnLAN [kinds]int64
	// Full is the part of Sent[Archive] in datagrams that can be a piece's.
	Full int64
	// StreamFrom is the stream data delivered to the host, by sending host.
	StreamFrom map[int]int64
	// StreamDatagrams counts the datagrams of that data in the same way.
	StreamDatagrams map[int]int64
	// Strangers are the hosts, other than servers, that wrote to this hidden one.
	Strangers []int
	// Pings is what the uplink's queue would have added to each of the
	// household's pings, about ten a second.
	Pings []time.Duration
	// RivalBytes is what the rival upload got through.
	RivalBytes int64
}

// port is the switch's side of one host. Its shard owns it.
type port struct {
	tun     int // the device's descriptor
	line    Line
	links   *netmodel.Line // shared with the other hosts on its line
	router  netmodel.Router
	traffic Traffic
}

// newPort uses a housemate's links, or makes new ones if housemate is nil.
func newPort(now time.Duration, tun int, l Line, housemate *port) *port {
	p := &port{tun: tun, traffic: Traffic{Host: l.Host}}
	if housemate != nil {
		p.links = housemate.links
	} else {
		p.links = new(netmodel.NewLine(now, l.UploadMbps, l.DownloadMbps, l.Quality, l.Seed))
	}
	p.set(now, l)
	return p
}

func (p *port) set(now time.Duration, l Line) {
	if l.Address != p.line.Address {
		p.router = netmodel.NewRouter(l.Access, uint32(l.Address), l.Seed^uint64(l.Address)<<32)
	}
	p.links.Up.SetRate(l.UploadMbps)
	p.links.Down.SetRate(l.DownloadMbps)
	p.links.Up.Compete(now, l.Rival)
	p.links.Down.Compete(now, l.RivalDownload)
	p.line = l
}

// delay is this host's half of the one-way delay to any other.
func (p *port) delay() time.Duration { return netmodel.Delay(p.line.RTT, 0) }

// upload takes one send through the router and then the uplink or the LAN, each
// datagram by itself, and passes on the survivors in bundles.
func (p *port) upload(now time.Duration, s send, kindOf *kindTable, pass func(*bundle)) {
	if p.line.NoUDP && !s.isTCP && !p.router.OnLAN(s.to) {
		return
	}
	from, ok := p.router.Out(now, s.fromPort, s.to)
	if !ok {
		return
	}
	onLAN, silent := p.router.OnLAN(s.to), !p.line.Reach.Passes(netmodel.Reach{Sides: p.line.Reach.Sides})
	span := bundleSpan
	if p.line.Jitter > 0 && !onLAN {
		span = math.MinInt64 // each datagram travels by itself
	}
	var b *bundle
	for rest := s.payload; len(rest) > 0; {
		datagram, left := rest[:min(s.segment, len(rest))], len(rest)
		rest = rest[len(datagram):]
		at, ok := p.leave(now, datagram, s.to, onLAN, s.isTCP, kindOf.of(datagram, s.isTCP))
		if !ok || silent {
			continue
		}
		if b != nil && (at-b.first > span || len(b.payload())+len(datagram) > maxBundle) {
			pass(b)
			b = nil
		}
		if b == nil {
			b = newBundle(min(left, maxBundle))
			b.from, b.to, b.sides, b.segment, b.first = from, s.to, p.line.Reach.Sides, s.segment, at
			b.sender, b.loss, b.onLAN, b.tcpStart = p.line.Host, float32(p.line.Loss), onLAN, s.tcpStart
			b.role = p.line.Role
		}
		b.buf, b.last = append(b.buf, datagram...), at
	}
	if b != nil {
		pass(b)
	}
}

// leave returns when a datagram has come through this host's half of its path, or false if it does not.
func (p *port) leave(now time.Duration, datagram []byte, to netmodel.Endpoint, onLAN, isTCP bool, kind Kind) (at time.Duration, ok bool) {
	size := len(datagram) + netmodel.HeaderBytes + to.ExtraBytes()
	if onLAN {
		if at, ok = p.links.LAN.Send(now, size); ok {
			p.traffic.OnLAN[kind] += int64(size)
		}
		return at + netmodel.LANDelay, ok
	}
	if at, ok = p.links.Up.Send(p.links.ReleaseUp(now), size); !ok {
		p.traffic.Dropped += int64(size)
		return 0, false
	}
	p.traffic.Sent[kind] += int64(size)
	if kind == Archive && datagram[0] < quicHandshake && len(datagram) >= quicFull {
		p.traffic.Full += int64(size)
	}
	return at + p.delay() + p.links.Jitter(p.line.Jitter), p.fits(size, isTCP)
}

// fits lets all of TCP through, since a router on a line with a small MTU has TCP use smaller packets.
func (p *port) fits(size int, isTCP bool) bool { return isTCP || p.line.Fits(size) }

// approach applies the path's loss, and this host's MTU and jitter, to a bundle that
// is on its way here. The loss is drawn at this end, which knows that of both lines.
func (p *port) approach(b *bundle, pass func(*bundle)) {
	b.drop(func(size int) bool { return p.links.Loses(float64(b.loss), p.line.Loss) || !p.fits(size, b.isTCP) })
	if p.line.Jitter == 0 && b.count() > 0 {
		pass(b)
		return
	}
	b.split(func(one *bundle) {
		one.first += p.links.Jitter(p.line.Jitter)
		one.last = one.first
		pass(one)
	})
}

// download takes a bundle whose first datagram has arrived through the
// partitions, the downlink and the router. It leaves in b what is to be delivered
// and when, and returns false if that is nothing.
func (p *port) download(b *bundle) bool {
	if !b.role.Reaches(p.line.Role) {
		if p.line.Role == netmodel.Hidden && !slices.Contains(p.traffic.Strangers, b.sender) {
			p.traffic.Strangers = append(p.traffic.Strangers, b.sender)
		}
		return false
	}
	if !b.onLAN && (p.line.NoUDP && !b.isTCP || b.to.IP != p.router.Public) || !(netmodel.Reach{Sides: b.sides}).Passes(p.line.Reach) {
		return false
	}
	if !b.onLAN {
		count := b.count()
		train := p.links.Down.SendTrain(b.first, len(b.payload())/count+b.headerBytes(), count)
		if train.Count == 0 {
			return false
		}
		b.buf = b.buf[:min(len(b.buf), frameHeader+train.Count*b.segment)]
		b.last = p.links.ReleaseDown(max(train.At(train.Count-1), b.last+train.Gap))
	}
	b.to, b.downloaded = p.router.In(b.first, b.from, b.to)
	return b.downloaded
}

// countDelivered notes who sent the stream data in a bundle.
func (p *port) countDelivered(b *bundle, kindOf *kindTable) {
	var stream, datagrams int
	for at, payload := 0, b.payload(); at < len(payload); at += b.segment {
		if datagram := payload[at:min(at+b.segment, len(payload))]; kindOf.of(datagram, b.isTCP) == Stream {
			stream += len(datagram) + b.headerBytes()
			datagrams++
		}
	}
	if stream == 0 {
		return
	}
	if p.traffic.StreamFrom == nil {
		p.traffic.StreamFrom, p.traffic.StreamDatagrams = map[int]int64{}, map[int]int64{}
	}
	p.traffic.StreamFrom[b.sender] += int64(stream)
	p.traffic.StreamDatagrams[b.sender] += int64(datagrams)
}

// pingEvery shares no rhythm with the chunks. maxPings bounds those kept.
const (
	pingEvery = 97 * time.Millisecond
	maxPings  = 64
)

func (p *port) ping(now time.Duration) {
	if len(p.traffic.Pings) < maxPings {
		p.traffic.Pings = append(p.traffic.Pings, p.links.Up.Backlog(now))
	}
}

// takeTraffic returns the counts and starts them again.
func (p *port) takeTraffic() Traffic {
	t := p.traffic
	p.traffic = Traffic{Host: t.Host}
	return t
}
