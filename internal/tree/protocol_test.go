package tree_test

import (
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

// internet joins hosts that have an IPv4 address, an IPv6 address or both. It loses nothing, and the source is idle.
type internet struct {
	t       *testing.T
	now     unit.Instant
	hosts   []*machine // the origin first
	pending []delivery
}

type delivery struct {
	due      unit.Instant
	to       netip.AddrPort
	datagram wire.Packet
}

type machine struct {
	tree.Node
	net        *internet
	config     tree.Config
	addrs      []netip.AddrPort
	firewalled bool // it hears only from addresses that it has sent to
	sentTo     map[netip.AddrPort]bool
}

const (
	streamRate = 200 * unit.Kbps
	leafUpload = 100 * unit.Kbps

	hasIPv4 = 1
	hasIPv6 = 2
)

var broadcastKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// newInternet starts a dual-stack origin with two slots.
func newInternet(t *testing.T) *internet {
	w := &internet{t: t, now: 1e18}
	w.add(hasIPv4|hasIPv6, 3*streamRate)
	w.startOrigin(false)
	return w
}

func (w *internet) add(families int, upload unit.Rate) *machine {
	i := byte(len(w.hosts) + 1)
	m := &machine{net: w, sentTo: map[netip.AddrPort]bool{}}
	if families&hasIPv4 != 0 {
		m.addrs = append(m.addrs, netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, i}), 7000))
	}
	if families&hasIPv6 != 0 {
		m.addrs = append(m.addrs, netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 0, i, 15: 1}), 7000))
	}
	w.hosts = append(w.hosts, m)
	m.config = tree.Config{
		Self: identity.OfExchangeKey([]byte{i}), Seed: [32]byte{i}, Origins: w.hosts[0].addrs, Upload: upload,
		Verifier: chunk.NewVerifier(broadcastKey.Public().(ed25519.PublicKey)),
	}
	return m
}

func (w *internet) startOrigin(restarted bool) {
	m := w.hosts[0]
	m.config.Seed[1]++
	m.Node = tree.NewOrigin(w.now, tree.OriginConfig{Config: m.config, Key: broadcastKey, Rate: streamRate, Began: 1e18, Restarted: restarted, Reserve: func(uint64) {}}, m)
}

func (w *internet) origin() *tree.Origin { return w.hosts[0].Node.(*tree.Origin) }

// join starts some viewers, and gives them a moment to settle.
func (w *internet) join(count, families int, upload unit.Rate, firewalled bool) []*machine {
	for range count {
		m := w.add(families, upload)
		m.Node, m.firewalled = tree.NewViewer(w.now, tree.ViewerConfig{Config: m.config}, m), firewalled
	}
	w.pass(3 * time.Second)
	return w.hosts[len(w.hosts)-count:]
}

func (m *machine) Send(p *wire.Packet) {
	from := slices.IndexFunc(m.addrs, func(a netip.AddrPort) bool { return a.Addr().Is4() == p.Addr.Addr().Is4() })
	m.sentTo[p.Addr] = true
	for i := 0; from >= 0 && i < p.Datagrams(); i++ {
		d := delivery{due: m.net.now.Add(10 * time.Millisecond), to: p.Addr, datagram: p.Cut(i, 1)}
		if err := d.datagram.RoundTrip(); err != nil {
			m.net.t.Fatalf("%+v: %v", p.Msg, err)
		}
		d.datagram.Addr, d.datagram.Peer = m.addrs[from], m.config.Self
		m.net.pending = append(m.net.pending, d)
	}
}

func (*machine) Forget(wire.ConnID)  {}
func (*machine) State(playout.State) {}
func (*machine) Gap(_, _ uint64)     {}
func (*machine) Play(*chunk.Chunk)   {}

func (w *internet) pass(d time.Duration) {
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(10 * time.Millisecond) {
		for ; len(w.pending) > 0 && w.pending[0].due <= w.now; w.pending = w.pending[1:] {
			d := w.pending[0]
			for _, m := range w.hosts {
				if m.Node != nil && slices.Contains(m.addrs, d.to) && (!m.firewalled || m.sentTo[d.datagram.Addr]) {
					m.Receive(w.now, &d.datagram)
				}
			}
		}
		for _, m := range w.hosts {
			if m.Node != nil {
				m.Advance(w.now)
			}
		}
	}
}

func (w *internet) expect(when string, state playout.State, viewers []*machine) {
	w.t.Helper()
	for _, m := range viewers {
		if got := m.Status(w.now).State; got != state {
			w.t.Errorf("%s, the viewer at %v says %v, not %v", when, m.addrs, got, state)
		}
	}
}

func TestViewersWithNoPlaceHearOfTheEndAndOfAReopening(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	watching := w.join(2, hasIPv4, leafUpload, false)
	queued := w.join(3, hasIPv4, leafUpload, false)
	w.expect("before the end", playout.Queued, queued)

	w.origin().Slicer.End(w.now)
	queued = slices.Concat(queued, w.join(2, hasIPv4, leafUpload, false))
	w.expect("3 s after the end", playout.Ended, slices.Concat(watching, queued))
	asked := w.origin().Status(w.now).Counters.Answers
	w.pass(30 * time.Second)
	if asked = w.origin().Status(w.now).Counters.Answers - asked; asked > 4*len(queued) {
		t.Errorf("%d viewers asked %d times in 30 s", len(queued), asked)
	}

	w.hosts[0].Node = nil
	w.pass(20 * time.Second)
	w.expect("with the origin switched off", playout.Ended, slices.Concat(watching, queued))

	w.startOrigin(true)
	w.pass(16 * time.Second)
	for _, m := range w.hosts[1:] {
		if state := m.Status(w.now).State; state != playout.Queued && state != playout.SourceIdle {
			t.Errorf("after the reopening, the viewer at %v says %v", m.addrs, state)
		}
	}
}

func TestTheBulletinReachesEveryDepthAndTheQueue(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	for range 3 {
		w.join(2, hasIPv4, 3*streamRate/2, false)
	}
	w.join(4, hasIPv4, leafUpload, false)
	keepers := []netip.AddrPort{netip.MustParseAddrPort("198.51.100.1:7400")}
	w.origin().SetKeepers(keepers)
	w.pass(8 * time.Second)
	want, deepest, queued := w.origin().Status(w.now), 0, 0
	for _, m := range w.hosts[1:] {
		s := m.Status(w.now)
		if deepest = max(deepest, s.Depth); s.State == playout.Queued {
			queued++
		}
		if s.Audience != want.Audience || s.Room != want.Room || s.Tight != want.Tight || !slices.Equal(s.Keepers, keepers) {
			t.Errorf("the origin has %+v\nand a viewer %+v", want, s)
		}
	}
	if deepest < 3 || queued == 0 {
		t.Errorf("the tree is %d deep, and %d viewers are queued", deepest, queued)
	}
}

func TestViewersFollowAnOriginToAnotherMachineKey(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	viewers := w.join(4, hasIPv4, 3*streamRate, false)
	w.hosts[0].config.Self = identity.OfExchangeKey([]byte("another machine"))
	w.startOrigin(true)
	w.pass(6 * time.Second)
	w.expect("after the move", playout.SourceIdle, viewers)
}

func TestIPv6OnlyViewersAreFedByDualStackRelays(t *testing.T) {
	t.Parallel()
	for name, firewalled := range map[string]bool{"open relays": false, "relays behind firewalls": true} {
		w := newInternet(t)
		w.join(2, hasIPv4|hasIPv6, 6*streamRate, firewalled)
		w.join(4, hasIPv4|hasIPv6, 6*streamRate, false)
		viewers := slices.Concat(w.join(12, hasIPv6, leafUpload, true), w.join(3, hasIPv4, leafUpload, true))
		w.pass(10 * time.Second)
		w.expect("with "+name, playout.SourceIdle, viewers)
	}
}

func TestARelayFindsItsOtherFamilyAfterAnOutage(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	origin := w.hosts[0]
	both := origin.addrs
	relay := w.add(hasIPv4|hasIPv6, 20*streamRate)
	relay.Node, origin.addrs = tree.NewViewer(w.now, tree.ViewerConfig{Config: relay.config}, relay), both[:1]
	w.pass(12 * time.Second)
	origin.addrs = both
	w.join(3, hasIPv4|hasIPv6, leafUpload, false)
	w.pass(15 * time.Second)
	viewers := w.join(4, hasIPv6, leafUpload, true)
	w.pass(5 * time.Second)
	w.expect("after the outage", playout.SourceIdle, viewers)
}

func TestAnIPv6OnlyViewerIsIntroducedToARelayBehindAFirewall(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	w.join(2, hasIPv4|hasIPv6, 6*streamRate, true)
	viewers := w.join(6, hasIPv6, leafUpload, true)
	w.pass(5 * time.Second)
	w.expect("after 8 s", playout.SourceIdle, viewers)
}

func TestAQuestionAfterTheEndThatFallsIntoAnOutageIsRepeated(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	w.join(2, hasIPv4, leafUpload, true)
	w.origin().Slicer.End(w.now)
	queued := w.join(12, hasIPv4, leafUpload, true)
	w.hosts[0].Node = nil
	w.pass(16 * time.Second)
	w.startOrigin(true)
	w.pass(4 * time.Second)
	for _, m := range queued {
		if state := m.Status(w.now).State; state == playout.Ended {
			t.Errorf("after the reopening, the viewer at %v says %v", m.addrs, state)
		}
	}
}
