package transcripts

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

const (
	streamRate  = unit.Mbps
	latency     = 10 * time.Millisecond
	longestWait = 300 * time.Millisecond // a link drops what would queue for longer
	sourceStep  = 20 * time.Millisecond
	start       = unit.Instant(1e18)
	port        = 7000
)

var (
	broadcastKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	stranger     = netip.MustParseAddrPort("198.51.100.1:7000") // no host has this address
)

// network carries datagrams between hosts, and feeds the origin.
type network struct {
	t        *testing.T
	seed     byte
	now      unit.Instant
	hosts    []*host // the origin first
	inFlight []datagram
	filters  []filter
	verifier *sharedVerifier
	log      log

	promotion bool // advice to climb is delivered
	stopped   bool // the source is silent
	sourceAt  unit.Instant
	slices    []sentSlice // all that the origin has sent, in order
}

type sentSlice struct {
	pos chunk.Pos
	at  unit.Instant
}

type datagram struct {
	due     unit.Instant
	to      *host
	toPort  uint16
	packet  wire.Packet
	arrived bool // it has passed the receiver's downlink
}

// filter drops datagrams. A nil host or an empty kind matches all.
type filter struct {
	from, to *host
	kind     string
}

// link queues datagrams at a rate.
type link struct {
	rate   unit.Rate
	bucket unit.Bucket
}

// pass returns when a datagram leaves the link, and false if it is dropped.
func (l *link) pass(now unit.Instant, size int) (unit.Instant, bool) {
	ok := l.bucket.Take(now, l.rate, size, longestWait)
	return now.Add(l.bucket.Backlog(now)), ok
}

// program is what runs on a host: a tree.Node or a scripted peer.
type program interface {
	Receive(now unit.Instant, p *wire.Packet)
	Advance(now unit.Instant) unit.Instant
}

type host struct {
	net      *network
	name     string
	id       identity.ID
	addr     netip.AddrPort
	program  program
	node     tree.Node // nil on a scripted peer
	config   tree.Config
	wake     unit.Instant
	up, down link
	paused   bool

	ahead       time.Duration // how far its clock is ahead of the network's
	delay       time.Duration // added to each datagram that it sends or is sent
	stalledTill unit.Instant  // its line holds all datagrams until then

	nat    string           // "", "none", "cone" or "symmetric"; the first is like "none", but its first reach test succeeds
	sentTo []netip.AddrPort // what its NAT has seen

	forges, withholds bool // what it does to the stream that it sends

	guide    guide
	permits  uint16    // that the transcript has made for it
	newest   chunk.Pos // the highest slice that has arrived
	played   uint64    // the newest chunk
	parent   identity.ID
	counters tree.Counters
	question string                // its last to the origin
	asked    map[*host]wire.Intent // what it last asked each peer for
}

func (w *network) addHost(name string) *host {
	i := byte(len(w.hosts) + 1)
	h := &host{net: w, name: name, asked: map[*host]wire.Intent{}, id: identity.OfExchangeKey([]byte{i})}
	h.addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, i}), port)
	h.up.rate, h.down.rate = 100*unit.Mbps, 1000*unit.Mbps
	w.hosts = append(w.hosts, h)
	h.config = tree.Config{Self: h.id, Seed: [32]byte{i, w.seed}, Origins: []netip.AddrPort{w.hosts[0].addr}, Verifier: w.verifier}
	return h
}

func (w *network) find(match func(*host) bool) *host {
	if i := slices.IndexFunc(w.hosts, match); i >= 0 {
		return w.hosts[i]
	}
	return nil
}

func (w *network) nameOf(id identity.ID) string {
	if h := w.find(func(h *host) bool { return h.id == id }); h != nil {
		return h.name
	}
	return "nobody"
}

func (h *host) now() unit.Instant { return h.net.now.Add(h.ahead) }

// publicPort returns the port that the host's NAT uses towards an address.
func (h *host) publicPort(to netip.AddrPort) uint16 {
	if h.nat == "symmetric" {
		return port + 1 + uint16(slices.Index(h.sentTo, to))
	}
	return h.addr.Port()
}

func (h *host) letsIn(d *datagram) bool {
	from := d.packet.Addr
	return h.nat == "" || h.nat == "none" || slices.Contains(h.sentTo, from) && d.toPort == h.publicPort(from)
}

// Send implements tree.Env.
func (h *host) Send(p *wire.Packet) {
	w := h.net
	if !slices.Contains(h.sentTo, p.Addr) {
		h.sentTo = append(h.sentTo, p.Addr)
	}
	to := w.find(func(o *host) bool {
		return o.addr == p.Addr || o.nat == "symmetric" && o.addr.Addr() == p.Addr.Addr()
	})
	if last := len(w.slices) - 1; p.Msg == nil && (last < 0 || p.Data.Pos > w.slices[last].pos) {
		w.slices = append(w.slices, sentSlice{p.Data.Pos, w.now})
	}
	if check, ok := p.Msg.(*wire.Check); ok && h.nat == "" {
		w.schedule(datagram{due: w.now, to: h, packet: wire.Packet{Addr: stranger, Msg: &wire.Punch{Nonce: check.Nonce}}})
	}
	if _, advice := p.Msg.(*wire.Advice); advice && !w.promotion {
		return
	}
	w.log.sent(h, to, p)
	if to == nil || slices.ContainsFunc(w.filters, func(f filter) bool {
		return cmp.Or(f.from, h) == h && cmp.Or(f.to, to) == to && (f.kind == "" || f.kind == kindOf(p))
	}) {
		return
	}
	for i := range p.Datagrams() {
		one := p.Cut(i, 1)
		if err := one.RoundTrip(); err != nil {
			w.t.Fatalf("%s sent a %s that does not decode: %v", h.name, kindOf(p), err)
		}
		one.Addr, one.Peer = netip.AddrPortFrom(h.addr.Addr(), h.publicPort(p.Addr)), h.id
		if h.forges && one.Msg == nil {
			one.Data.Bytes[len(one.Data.Bytes)-1] ^= 1
		}
		if h.withholds && one.Msg == nil {
			one.Msg = &wire.Pulse{Head: one.Data.Head}
		}
		if left, ok := h.up.pass(max(w.now, h.stalledTill), one.Size()); ok {
			w.schedule(datagram{due: left.Add(latency + h.delay + to.delay), to: to, toPort: p.Addr.Port(), packet: one})
		}
	}
}

func (*host) Forget(wire.ConnID)      {}
func (h *host) Gap(_, _ uint64)       { h.net.log.add("gap", h, "%s reports a gap", h.name) }
func (h *host) State(s playout.State) { h.net.log.add("state", h, "%s is %s", h.name, s) }

func (h *host) Play(c *chunk.Chunk) {
	h.played = c.Seq
	h.net.log.add("play", h, "%s plays", h.name)
}

func (w *network) schedule(d datagram) {
	i, _ := slices.BinarySearchFunc(w.inFlight, d.due+1, func(o datagram, due unit.Instant) int { return cmp.Compare(o.due, due) })
	w.inFlight = slices.Insert(w.inFlight, i, d)
}

func (w *network) deliver(d datagram) {
	h, p := d.to, &d.packet
	switch {
	case !h.letsIn(&d):
	case w.now < h.stalledTill:
		d.due = h.stalledTill
		w.schedule(d)
	case !d.arrived:
		if d.due, d.arrived = h.down.pass(w.now, p.Size()); d.arrived {
			w.schedule(d)
		}
	case h.paused:
		d.due = w.now.Add(latency)
		w.schedule(d)
	default:
		if p.Msg == nil && p.Data.First+p.Data.Count == p.Data.Total {
			h.newest = max(h.newest, p.Data.Pos)
		}
		h.guide.rewrite(h, p)
		h.program.Receive(h.now(), p)
		h.wake = w.now
	}
}

// run lets time pass.
func (w *network) run(d time.Duration) {
	for end := w.now.Add(d); ; {
		next := w.sourceAt
		for _, h := range w.hosts {
			if !h.paused && h.wake <= w.now {
				h.wake = max(min(h.program.Advance(h.now()), h.now().Add(time.Hour)).Add(-h.ahead), w.now.Add(time.Microsecond))
				w.log.changes(h)
			}
			if !h.paused {
				next = min(next, h.wake)
			}
		}
		if len(w.inFlight) > 0 {
			next = min(next, w.inFlight[0].due)
		}
		if w.now = min(next, end); next > end {
			return
		}
		for len(w.inFlight) > 0 && w.inFlight[0].due <= w.now {
			d := w.inFlight[0]
			w.inFlight = w.inFlight[1:]
			w.deliver(d)
		}
		if w.now >= w.sourceAt {
			w.feedOrigin()
		}
	}
}

var sourceBytes = make([]byte, streamRate.Bytes(sourceStep))

func (w *network) feedOrigin() {
	w.sourceAt = w.now.Add(sourceStep)
	origin := w.hosts[0]
	slicer := origin.node.(*tree.Origin).Slicer
	if w.now.Sub(start)%time.Second == 0 {
		if slicer.EndChunk(origin.now()); !w.stopped {
			slicer.BeginChunk(origin.now(), true)
		}
	}
	slicer.Write(origin.now(), sourceBytes)
	origin.wake = w.now
}

// trails returns how long ago the origin sent the newest slice that h has.
func (w *network) trails(h *host) time.Duration {
	i, _ := slices.BinarySearchFunc(w.slices, h.newest, func(s sentSlice, pos chunk.Pos) int { return cmp.Compare(s.pos, pos) })
	return w.now.Sub(w.slices[i].at)
}

// sliceAt returns the first slice that the origin sent at or after t, or the next that it will send.
func (w *network) sliceAt(t unit.Instant) chunk.Pos {
	if i := slices.IndexFunc(w.slices, func(s sentSlice) bool { return s.at >= t }); i >= 0 {
		return w.slices[i].pos
	}
	return w.slices[len(w.slices)-1].pos + 1
}

// sharedVerifier checks each slice once for all viewers, which saves most of the tests' time.
type sharedVerifier struct {
	chunk.Verifier
	checked map[string]*chunk.Slice // by signature
}

func (v *sharedVerifier) Slice(raw []byte) (*chunk.Slice, error) {
	signature := string(raw[max(0, len(raw)-ed25519.SignatureSize):])
	if s := v.checked[signature]; s != nil && bytes.Equal(s.Raw, raw) {
		return s, nil
	}
	s, err := v.Verifier.Slice(raw)
	v.checked[signature] = s
	return s, err
}
