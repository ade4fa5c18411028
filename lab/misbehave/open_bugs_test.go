package misbehave_test

import (
	"crypto/ed25519"
	"errors"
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
	"umbra/lab/knownbug"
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

func TestOneHostCannotUseUpTheOriginsAnswers(t *testing.T) {
	played := func(questionsPerStep int) int {
		d := newDuo()
		d.eachStep = func() {
			for range questionsPerStep {
				d.origin.Receive(d.now, &wire.Packet{Addr: netip.MustParseAddrPort("203.0.113.3:7000"), Msg: &wire.Ask{Version: wire.Version}})
			}
		}
		for range 100 { // it began before the viewer came
			d.eachStep()
		}
		d.run(10)
		return d.viewer.played
	}
	if played(0) == 0 {
		t.Fatal("the viewer does not play even when it is alone")
	}
	var seen error
	if played(10) == 0 {
		seen = errors.New("beside a host that asks 1,000 times a second, a joiner does not play within 10 s")
	}
	knownbug.Open(t, "One computer that keeps asking to join can use up the origin's answers to newcomers.", seen)
}

func TestAParentCannotWithholdTheKeepersAddresses(t *testing.T) {
	keeper := netip.MustParseAddrPort("203.0.113.4:7000")
	learns := func(withheld bool) bool {
		d := newDuo()
		d.alter = func(p *wire.Packet) {
			beat, _ := p.Msg.(*wire.Heartbeat)
			if reply, ok := p.Msg.(*wire.Reply); ok {
				beat = reply.Heartbeat
			}
			if withheld && beat != nil {
				beat.Bulletin = nil
			}
		}
		d.run(5)
		d.origin.Node.(*tree.Origin).SetKeepers([]netip.AddrPort{keeper})
		if d.run(120); d.viewer.played == 0 {
			t.Fatal("the viewer does not play")
		}
		return slices.Contains(d.viewer.Status(d.now).Keepers, keeper)
	}
	if !learns(false) {
		t.Fatal("even an honest parent names no keeper")
	}
	var seen error
	if !learns(true) {
		seen = errors.New("after two minutes the viewer plays, and knows no keeper")
	}
	knownbug.Open(t, "A hostile relay can keep the viewers below it from learning where the keepers are.", seen)
}
