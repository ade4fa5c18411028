package tree_test

import (
	"bytes"
	"net/netip"
	"strings"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree"
	"umbra/internal/tuning"
)

// overheard is a node that shows each packet to a function first, which may change it.
type overheard struct {
	tree.Node
	hear func(*wire.Packet)
}

func (o overheard) Receive(now unit.Instant, p *wire.Packet) {
	o.hear(p)
	o.Node.Receive(now, p)
}

// show is a full tree whose origin has notes, and a queue.
type show struct {
	*internet
	notes  string
	queued []*machine
}

func newShow(t *testing.T, relays, waiting int) *show {
	w := &show{internet: newInternet(t), notes: "a title"}
	m := w.hosts[0]
	m.Node = tree.NewOrigin(w.now, tree.OriginConfig{
		Config: m.config, Key: broadcastKey, Rate: streamRate, Began: 1e18, Reserve: func(uint64) {}, Notes: func() []byte { return []byte(w.notes) },
	}, m)
	var named []netip.AddrPort
	for range relays {
		named = append(named, w.join(1, hasIPv4, 3*streamRate, false)[0].addrs...)
	}
	w.join(relays+2, hasIPv4, leafUpload, relays == 0) // with no relays, nobody but the origin can be asked
	for range waiting {
		m := w.add(hasIPv4, leafUpload)
		if len(w.queued)%2 == 1 {
			m.config.Entries = named
		}
		m.Node, m.firewalled = tree.NewViewer(w.now, tree.ViewerConfig{Config: m.config, ShowsNotes: true}, m), true
		w.queued = append(w.queued, m)
	}
	w.pass(4 * time.Second)
	w.expect("at the start", playout.Queued, w.queued)
	return w
}

func (w *show) expectNotes(when string) {
	w.t.Helper()
	for _, m := range w.queued {
		if got := string(m.Status(w.now).Notes); got != w.notes {
			w.t.Fatalf("%s, the viewer at %v has the notes %.20q, not %.20q", when, m.addrs, got, w.notes)
		}
	}
}

func TestTheQueueGetsTheNotesWithinASecond(t *testing.T) {
	t.Parallel()
	for _, relays := range []int{0, 4} {
		w := newShow(t, relays, 4)
		w.expectNotes("on joining")
		for _, notes := range []string{"an announcement", strings.Repeat("x", slicer.MaxNotes), "", "a title"} {
			w.notes = notes
			w.pass(time.Second)
			w.expectNotes("a second after a change")
		}
	}
}

func TestEntryPeersSpareTheOriginTheQueuesQuestionsForNotes(t *testing.T) {
	t.Parallel()
	w := newShow(t, 4, 30)
	asked := 0
	w.hosts[0].Node = overheard{w.hosts[0].Node, func(p *wire.Packet) {
		if _, ok := p.Msg.(*wire.AskNotes); ok {
			asked++
		}
	}}
	w.notes = "an announcement"
	w.pass(time.Second)
	w.expectNotes("a second after a change")
	if w.pass(tuning.NotesSourceLasts); asked > 0 {
		t.Errorf("the origin was asked for the notes %d times", asked)
	}
}

func TestTheQueueLeavesAPeerThatForgesNotesOrFallsSilent(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*wire.Notes){
		"forges":       func(m *wire.Notes) { m.Part = bytes.ReplaceAll(m.Part, []byte("10:05"), []byte("11:05")) },
		"falls silent": func(m *wire.Notes) { m.Nonce++ },
	} {
		w := newShow(t, 4, 1)
		var bad netip.AddrPort
		w.queued[0].Node = overheard{w.queued[0].Node, func(p *wire.Packet) {
			if m, ok := p.Msg.(*wire.Notes); ok && (!bad.IsValid() || p.Addr == bad) {
				bad = p.Addr
				spoil(m)
			}
		}}
		w.notes = "totality at 10:05"
		w.pass(tuning.NotesPatience / 2)
		if got := string(w.queued[0].Status(w.now).Notes); got != "a title" {
			t.Errorf("while its source %s, the viewer has the notes %q", name, got)
		}
		w.pass(3 * tuning.NotesPatience)
		w.expectNotes("after a source that " + name)
	}
}

func TestAnswersAboutNotesAreNoLargerThanTheQuestionsAndBounded(t *testing.T) {
	t.Parallel()
	w := newShow(t, 0, 0)
	w.notes = strings.Repeat("x", slicer.MaxNotes)
	w.pass(time.Second)
	victim, sent := netip.MustParseAddrPort("198.51.100.1:7000"), 0
	for i := range 10_000 {
		ask := &wire.AskNotes{From: uint16(i % 3000), Count: uint16(i % 3 * wire.MaxNotesPart / 2)}
		w.pending = nil
		w.hosts[0].Receive(w.now, &wire.Packet{Addr: victim, Msg: ask})
		for _, d := range w.pending {
			if sent += d.datagram.Size(); d.datagram.Size() > wire.SizeOf(ask) {
				t.Fatalf("a question of %d bytes got an answer of %d", wire.SizeOf(ask), d.datagram.Size())
			}
		}
	}
	if most := tuning.StrangerFloor.Bytes(tuning.NotesBurst) + wire.MaxDatagram; sent == 0 || sent > most {
		t.Errorf("a flood got %d bytes, where the most is %d", sent, most)
	}
}

func TestAViewerThatLeavesTheQueueMissesNoChangeAndThenStopsAsking(t *testing.T) {
	t.Parallel()
	w := newShow(t, 0, 1)
	viewer, answers, streams := w.queued[0], 0, false
	viewer.Node = overheard{viewer.Node, func(p *wire.Packet) {
		if _, ok := p.Msg.(*wire.Notes); ok {
			answers++
		} else if p.Msg == nil && !streams {
			p.Msg = &wire.LineVerdict{} // the stream's datagram is lost
		}
	}}
	w.hosts[1].Quit(w.now)
	for began := w.now; viewer.Parent().IsZero() && w.now.Sub(began) < time.Minute; {
		w.pass(10 * time.Millisecond)
	}
	w.notes = "an announcement"
	w.pass(600 * time.Millisecond)
	w.expectNotes("before its first slice")
	streams = true
	w.pass(10 * time.Second)
	w.expect("with a place", playout.SourceIdle, w.queued)
	answers = 0
	if w.pass(5 * time.Second); answers > 0 {
		t.Errorf("it was answered %d more times", answers)
	}
}

func TestALiarCannotMakeTheQueueFetchNotesWithoutEnd(t *testing.T) {
	t.Parallel()
	w := newShow(t, 4, 1)
	m := w.queued[0]
	inner := m.Node
	m.Node = overheard{inner, func(p *wire.Packet) {
		if answer, ok := p.Msg.(*wire.Notes); ok {
			for i := range 20 {
				inner.Receive(w.now, &wire.Packet{Addr: p.Addr, Msg: &wire.Notes{Nonce: answer.Nonce, Pos: 1 << 60, Digest: uint64(i), Size: slicer.MaxNotes}})
			}
			*answer = wire.Notes{Nonce: answer.Nonce}
			m.Node = overheard{inner, func(*wire.Packet) {}}
		}
	}}
	before := m.Status(w.now).Counters.SentBytes
	w.pass(500 * time.Millisecond)
	if sent := m.Status(w.now).Counters.SentBytes - before; sent < slicer.MaxNotes || sent > 10*slicer.MaxNotes {
		t.Errorf("20 short answers made the viewer send %d bytes", sent)
	}
}
