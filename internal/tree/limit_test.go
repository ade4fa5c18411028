package tree_test

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree"
)

// expectWithin fails if the host sends more than the limit in any second of the next five. step runs every 10 ms.
func (w *internet) expectWithin(m *machine, limit unit.Rate, step func(i int)) {
	w.t.Helper()
	var sent []int
	for i := range 500 {
		sent = append(sent, m.Status(w.now).Counters.SentBytes)
		if bytes := sent[i] - sent[max(0, i-100)]; bytes > limit.Bytes(time.Second) {
			w.t.Fatalf("it sent %d bytes in a second, and may send %d", bytes, limit.Bytes(time.Second))
		}
		step(i)
		w.pass(10 * time.Millisecond)
	}
}

func TestStrangersCannotPushAViewerOverItsLimit(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	m := w.join(1, hasIPv4, leafUpload, false)[0]
	m.Node.(*tree.Viewer).SetMaxUpload(w.now, leafUpload)
	w.expectWithin(m, leafUpload, func(i int) {
		from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 0, byte(i >> 8), byte(i)}), 7000)
		for _, msg := range []wire.Message{&wire.Ask{Version: wire.Version}, &wire.AskNotes{}, &wire.Dial{}} {
			m.Receive(w.now, &wire.Packet{Addr: from, Remote: 1, Peer: identity.ID{Name: 1}, Msg: msg})
		}
	})
	w.expect("after the rush", playout.SourceIdle, []*machine{m})
}

func TestALoweredLimitHoldsAtOnce(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	relay := w.add(hasIPv4, 0)
	relay.Node = tree.NewViewer(w.now, tree.ViewerConfig{Config: relay.config}, relay)
	w.pass(3 * time.Second)
	w.join(12, hasIPv4, leafUpload, true)
	if children := len(relay.Status(w.now).Children); children < 8 {
		t.Fatalf("the relay has %d children", children)
	}
	relay.Node.(*tree.Viewer).SetMaxUpload(w.now, leafUpload)
	w.expectWithin(relay, leafUpload, func(int) {})
}

func TestAnOriginsArchiveMakesWayForItsAnswers(t *testing.T) {
	t.Parallel()
	const step = 10 * time.Millisecond
	w := newInternet(t)
	origin := w.hosts[0]
	origin.config.Upload = 10 * unit.Mbps
	w.startOrigin(false)
	w.pass(3 * time.Second)
	var sent []int
	archived := 0
	for i := range 500 {
		sent = append(sent, origin.Status(w.now).Counters.SentBytes+archived)
		if bytes, most := sent[i]-sent[max(0, i-100)], origin.config.Upload.Bytes(time.Second); bytes > most {
			t.Fatalf("it sent %d bytes in a second, and may send %d", bytes, most)
		}
		for j := 0; j < 20 && i >= 150; j++ {
			from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(j), byte(i >> 8), byte(i)}), 7000)
			for _, msg := range []wire.Message{&wire.Ask{Version: wire.Version, WantsTime: true}, &wire.Ask{Version: wire.Version, Purpose: wire.ToReattach}, &wire.AskNotes{}, &wire.Dial{}} {
				origin.Receive(w.now, &wire.Packet{Addr: from, Remote: 1, Peer: identity.ID{Name: 1}, Msg: msg})
			}
		}
		bytes := origin.SpareRate().Bytes(step)
		origin.Charge(w.now, bytes)
		archived += bytes
		w.pass(step)
	}
	if least := origin.config.Upload.Bytes(250 * step); archived < least {
		t.Errorf("the archive sent %d bytes, which is under half of the upload", archived)
	}
}

func TestARushDoesNotPushAFullOriginOverItsUpload(t *testing.T) {
	t.Parallel()
	const step, perSecond = 10 * time.Millisecond, 100
	w := newInternet(t)
	origin, source := w.hosts[0], w.origin().Slicer
	w.join(2, hasIPv4, leafUpload, false)
	// busiestSecond runs the show for 5 s, with so many strangers asking at each step. It returns the most bytes sent in one second.
	busiestSecond := func(strangers int) (most int) {
		var sent []int
		for i := range 5 * perSecond {
			sent = append(sent, origin.Status(w.now).Counters.SentBytes)
			most = max(most, sent[i]-sent[max(0, i-perSecond)])
			if i%perSecond == 0 {
				source.Begin(w.now, slicer.Start{Keyframe: true, Made: w.now, After: time.Second})
			}
			source.Write(w.now, make([]byte, streamRate.Bytes(step)))
			for j := range strangers {
				from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(j), byte(i >> 8), byte(i)}), 7000)
				for _, msg := range []wire.Message{&wire.Ask{Version: wire.Version, WantsTime: true}, &wire.Ask{Version: wire.Version, Purpose: wire.ToReattach}, &wire.AskNotes{}, &wire.Dial{}} {
					origin.Receive(w.now, &wire.Packet{Addr: from, Remote: 1, Peer: identity.ID{Name: 1}, Msg: msg})
				}
			}
			if w.pass(step); i%perSecond == perSecond-1 {
				source.EndChunk(w.now)
			}
		}
		return most
	}
	limit := origin.config.Upload.Bytes(time.Second)
	if most := busiestSecond(0); most > limit {
		t.Fatalf("with no rush it sent %d bytes in a second, and may send %d", most, limit)
	}
	if most := busiestSecond(20); most > limit {
		t.Errorf("it sent %d bytes in a second, and may send %d", most, limit)
	}
}
