package fabric

import (
	"time"

	"umbra/lab/netmodel"
)

// Line describes a host's connection. Its address, rates, reach and rival may
// change during a run.
type Line struct {
	Address                  Address
	UploadMbps, DownloadMbps float64
	Queue                    time.Duration
	RoundTrip                time.Duration
	Loss                     float64
	NAT, Symmetric           bool
	Reach                    netmodel.Reach
	// Rival runs a bulk upload beside the host's own traffic.
	Rival bool
	Seed  uint64
}

// Kind sorts traffic for the byte counts.
type Kind uint8

const (
	Control Kind = iota
	Stream
	Archive
	kinds
)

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
	// Full is the part of Sent[Archive] in datagrams that can be a piece's.
	Full int64
	// StreamFrom is the stream data delivered to the host, by sending host.
	StreamFrom map[int]int64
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
	links   netmodel.Line
	nat     *netmodel.NAT // nil on an open host
	traffic Traffic
}

func newPort(tun int, l Line) *port {
	p := &port{
		tun:     tun,
		links:   netmodel.NewLine(0, l.UploadMbps, l.DownloadMbps, netmodel.Quality{Queue: l.Queue}, l.Seed),
		traffic: Traffic{Host: l.Address.Host()},
	}
	p.set(l)
	return p
}

func (p *port) set(l Line) {
	if l.NAT && l.Address != p.line.Address {
		p.nat = netmodel.NewNAT(l.Symmetric, l.Seed^uint64(l.Address)<<32)
	}
	p.links.Up.SetRate(l.UploadMbps)
	p.links.Down.SetRate(l.DownloadMbps)
	p.line = l
}

// delay is this host's half of the one-way delay to any other.
func (p *port) delay() time.Duration { return netmodel.Delay(p.line.RoundTrip, 0) }

// upload takes one send through the NAT, the uplink and the path's loss, each
// datagram by itself, and passes on the survivors in bundles.
func (p *port) upload(now time.Duration, s send, kindOf *[256]Kind, pass func(*bundle)) {
	from := netmodel.Endpoint{IP: uint32(p.line.Address), Port: s.fromPort}
	if p.nat != nil {
		var ok bool
		if from.Port, ok = p.nat.Out(now, s.fromPort, s.to); !ok {
			return
		}
	}
	silent := !p.line.Reach.Passes(netmodel.Reach{Sides: p.line.Reach.Sides})
	var b *bundle
	for rest := s.payload; len(rest) > 0; {
		datagram, left := rest[:min(s.segment, len(rest))], len(rest)
		rest = rest[len(datagram):]
		size := len(datagram) + netmodel.HeaderBytes
		done, ok := p.links.Up.Send(now, size)
		if !ok {
			p.traffic.Dropped += int64(size)
			continue
		}
		p.traffic.Sent[kindOf[datagram[0]]] += int64(size)
		if kindOf[datagram[0]] == Archive && datagram[0] < quicHandshake && len(datagram) >= quicFull {
			p.traffic.Full += int64(size)
		}
		if p.links.Loses(p.line.Loss, p.line.Loss) || silent {
			continue
		}
		at := done + p.delay()
		if b != nil && (at-b.first > bundleSpan || len(b.payload())+len(datagram) > maxBundle) {
			pass(b)
			b = nil
		}
		if b == nil {
			b = newBundle(min(left, maxBundle))
			b.from, b.to, b.sides, b.segment, b.first = from, s.to, p.line.Reach.Sides, s.segment, at
		}
		b.buf, b.last = append(b.buf, datagram...), at
	}
	if b != nil {
		pass(b)
	}
}

// download takes a bundle whose first datagram has arrived through the
// partitions, the downlink and the NAT. It leaves in b what is to be delivered
// and when, and returns false if that is nothing.
func (p *port) download(b *bundle) bool {
	if b.to.IP != uint32(p.line.Address) || !(netmodel.Reach{Sides: b.sides}).Passes(p.line.Reach) {
		return false
	}
	count := b.count()
	train := p.links.Down.SendTrain(b.first, len(b.payload())/count+netmodel.HeaderBytes, count)
	if train.Count == 0 {
		return false
	}
	b.buf = b.buf[:min(len(b.buf), frameHeader+train.Count*b.segment)]
	b.last = max(train.At(train.Count-1), b.last+train.Gap)
	if p.nat != nil {
		inner, ok := p.nat.In(b.first, b.from, b.to.Port)
		if !ok {
			return false
		}
		b.to = netmodel.Endpoint{IP: uint32(homeAddress), Port: inner}
	}
	b.downloaded = true
	return true
}

// countDelivered notes who sent the stream data in a bundle.
func (p *port) countDelivered(b *bundle, kindOf *[256]Kind) {
	var stream int
	for at, payload := 0, b.payload(); at < len(payload); at += b.segment {
		if kindOf[payload[at]] == Stream {
			stream += min(b.segment, len(payload)-at) + netmodel.HeaderBytes
		}
	}
	if stream == 0 {
		return
	}
	if p.traffic.StreamFrom == nil {
		p.traffic.StreamFrom = map[int]int64{}
	}
	p.traffic.StreamFrom[Address(b.from.IP).Host()] += int64(stream)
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
