package misbehave

import (
	"bytes"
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

// wiretap is a driver that keeps what is sent.
type wiretap struct {
	playout.Sink
	sent []wire.Packet
}

func (w *wiretap) Send(p *wire.Packet) { w.sent = append(w.sent, *p) }
func (w *wiretap) Forget(wire.ConnID)  {}

const start = unit.Instant(time.Hour)

func rogue(on Switches) (*Rogue, *wiretap) {
	tap := &wiretap{}
	r := New(tree.ViewerConfig{Config: tree.Config{Self: identity.ID{Name: 1}, Origins: []netip.AddrPort{netip.MustParseAddrPort("203.0.113.1:7000")}}}, tap)
	r.Set(on)
	return r, tap
}

func slice(n int) wire.Packet {
	return wire.Packet{Num: uint32(2 * n), Data: wire.Data{Pos: chunk.Pos(n), Head: chunk.Pos(n + 1), Count: 2, Total: 2, Bytes: bytes.Repeat([]byte{byte(n)}, 2000)}}
}

func TestTamperAltersReplaysAndReorders(t *testing.T) {
	r, tap := rogue(Switches{Tamper: true})
	for n := range 200 {
		p := slice(n)
		r.Send(&p)
		if r.Advance(start.Add(time.Duration(n) * 30 * time.Millisecond)); !bytes.Equal(p.Data.Bytes, slice(n).Data.Bytes) {
			t.Fatal("it changed a slice that others share")
		}
	}
	kinds := map[string]int{}
	for i, p := range tap.sent {
		switch n := int(p.Num / 2); {
		case p.Data.Pos != chunk.Pos(n):
			kinds["replayed"]++
		case !bytes.Equal(p.Data.Bytes, slice(n).Data.Bytes):
			kinds["altered"]++
		case i > 0 && p.Num < tap.sent[i-1].Num:
			kinds["reordered"]++
		}
	}
	if len(tap.sent) < 199 || kinds["replayed"] < 10 || kinds["altered"] < 20 || kinds["reordered"] < 10 {
		t.Errorf("of %d: %v", len(tap.sent), kinds)
	}
}

func TestWithholdLeavesNoHoleToAskAbout(t *testing.T) {
	r, tap := rogue(Switches{Withhold: true})
	for n := range 3 {
		r.Send(new(slice(n)))
	}
	for i, p := range tap.sent {
		if pulse, ok := p.Msg.(*wire.Pulse); !ok || p.Num != uint32(i) || pulse.Head != chunk.Pos(i/2+1) || len(tap.sent) != 6 {
			t.Fatalf("packet %d of %d is %+v", i, len(tap.sent), p)
		}
	}
}

func TestBoastInflatesACopy(t *testing.T) {
	r, tap := rogue(Switches{Boast: true})
	truth := &wire.Summary{Totals: wire.Totals{Size: 1}, Rank: wire.Rank{Upload: unit.Mbps}}
	r.Send(&wire.Packet{Msg: &wire.Report{Summary: truth}})
	lie := tap.sent[0].Msg.(*wire.Report).Summary
	if lie.Rank.Upload != claimedUpload || lie.Self.Free != claimedSlots || lie.Size <= claimedBelow || truth.Size != 1 {
		t.Errorf("it said %+v of %+v", lie, truth)
	}
}

func TestSquatJoinsAgainAndAgainUntilItIsTurnedOff(t *testing.T) {
	r, tap := rogue(Switches{Squat: true})
	now := start
	for now < start.Add(10*time.Second) {
		now = r.Advance(now)
	}
	asked := slices.ContainsFunc(tap.sent, func(p wire.Packet) bool { _, ok := p.Msg.(*wire.Ask); return ok })
	if len(r.squatters) != maxSquatters || !asked || len(tap.sent) < maxSquatters {
		t.Errorf("%d squatters sent %d packets", len(r.squatters), len(tap.sent))
	}
	r.Set(Switches{})
	if next := r.Advance(now); next != unit.Never || r.Receive(now, &wire.Packet{Msg: &wire.Dial{}}) {
		t.Error("it is still at it")
	}
}
