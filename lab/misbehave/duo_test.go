package misbehave_test

import (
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

// duo is an origin and one viewer, in memory, with a step of delay between them.
type duo struct {
	now            unit.Instant
	origin, viewer *member
	eachStep       func()             // runs before what is on its way arrives
	alter          func(*wire.Packet) // what the origin sends
}

type member struct {
	tree.Node
	duo    *duo
	id     identity.ID
	addr   netip.AddrPort
	other  *member
	inbox  []wire.Packet
	played int
}

func newDuo() *duo {
	const rate = 200 * unit.Kbps
	d := &duo{now: 1e18, eachStep: func() {}, alter: func(*wire.Packet) {}}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	d.origin = &member{duo: d, id: identity.ID{Name: 1}, addr: netip.MustParseAddrPort("203.0.113.1:7000")}
	d.viewer = &member{duo: d, id: identity.ID{Name: 2}, addr: netip.MustParseAddrPort("203.0.113.2:7000"), other: d.origin}
	d.origin.other = d.viewer
	cfg := tree.Config{Self: d.viewer.id, Origins: []netip.AddrPort{d.origin.addr}, Verifier: chunk.NewVerifier(key.Public().(ed25519.PublicKey))}
	d.viewer.Node = tree.NewViewer(d.now, tree.ViewerConfig{Config: cfg}, d.viewer)
	cfg.Self, cfg.Seed, cfg.Upload = d.origin.id, [32]byte{1}, 10*rate
	d.origin.Node = tree.NewOrigin(d.now, tree.OriginConfig{Config: cfg, Key: key, Rate: rate, Began: d.now, Reserve: func(uint64) {}}, d.origin)
	return d
}

func (m *member) Send(p *wire.Packet) {
	for i := range p.Datagrams() {
		if one := p.Cut(i, 1); one.Addr == m.other.addr && one.RoundTrip() == nil {
			if one.Addr, one.Peer = m.addr, m.id; m == m.duo.origin {
				m.duo.alter(&one)
			}
			m.other.inbox = append(m.other.inbox, one)
		}
	}
}

func (m *member) Play(*chunk.Chunk) { m.played++ }
func (*member) Forget(wire.ConnID)  {}
func (*member) State(playout.State) {}
func (*member) Gap(_, _ uint64)     {}

func (d *duo) run(seconds int) {
	const steps = 100
	slicer := d.origin.Node.(*tree.Origin).Slicer
	for range seconds {
		slicer.BeginChunk(d.now, true)
		for range steps {
			d.now = d.now.Add(time.Second / steps)
			slicer.Write(d.now, make([]byte, 200))
			d.eachStep()
			for _, m := range []*member{d.origin, d.viewer} {
				for _, p := range m.inbox {
					m.Receive(d.now, &p)
				}
				m.inbox = nil
				m.Advance(d.now)
			}
		}
		slicer.EndChunk(d.now)
	}
}

func TestAFewHostsCannotUseUpTheOriginsAnswers(t *testing.T) {
	for _, purpose := range []wire.Purpose{wire.ToJoin, wire.ToReattach, wire.ToLookAround, wire.ToHearNews} {
		for _, hosts := range []int{1, 4} {
			d, asked := newDuo(), 0
			d.eachStep = func() {
				for range 10 {
					asked++
					from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(1 + asked%hosts)}), uint16(1024+asked))
					d.origin.Receive(d.now, &wire.Packet{Addr: from, Msg: &wire.Ask{Version: wire.Version, Purpose: purpose, WantsTime: true}})
				}
			}
			for range 100 { // they began before the viewer came
				d.eachStep()
			}
			if d.run(10); d.viewer.played == 0 {
				t.Errorf("beside %d hosts that ask 1,000 times a second for purpose %d, a joiner does not play within 10 s", hosts, purpose)
			}
		}
	}
}

func TestAParentCannotWithholdTheKeepersAddresses(t *testing.T) {
	keeper := netip.MustParseAddrPort("203.0.113.4:7000")
	var first *wire.SignedBulletin
	for way, pass := range map[string]func(*wire.SignedBulletin) *wire.SignedBulletin{
		"each":           func(m *wire.SignedBulletin) *wire.SignedBulletin { return m },
		"none":           func(*wire.SignedBulletin) *wire.SignedBulletin { return nil },
		"only the first": func(m *wire.SignedBulletin) *wire.SignedBulletin { first = cmp.Or(first, m); return first },
	} {
		d := newDuo()
		d.alter = func(p *wire.Packet) {
			beat, _ := p.Msg.(*wire.Heartbeat)
			if reply, ok := p.Msg.(*wire.Reply); ok {
				beat = reply.Heartbeat
			}
			if beat != nil {
				beat.Bulletin = pass(beat.Bulletin)
			}
		}
		d.run(5)
		before := d.viewer.Status(d.now).Counters.Asks
		d.origin.Node.(*tree.Origin).SetKeepers([]netip.AddrPort{keeper})
		d.run(40)
		status := d.viewer.Status(d.now)
		if d.viewer.played < 40 || !slices.Contains(status.Keepers, keeper) {
			t.Errorf("below a parent that passes on %s, the viewer has played %d chunks and knows the keepers %v", way, d.viewer.played, status.Keepers)
		}
		if asks := status.Counters.Asks - before; asks > 2 || asks > 0 && way == "each" {
			t.Errorf("below a parent that passes on %s, the viewer has asked the origin %d times", way, asks)
		}
	}
}
