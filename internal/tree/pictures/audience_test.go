package pictures

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/lab/knownbug"
)

// audience is an origin and viewers that relay nothing, on lines without loss or delay.
type audience struct {
	*home
	members []*member
}

type member struct {
	*Viewer
	line *outbox
}

func (a *audience) join() *member {
	n := len(a.members) + 10
	m, cfg := &member{line: newOutbox(identity.Name(n), fmt.Sprintf("203.0.113.%d:7000", n))}, a.viewer.cfg
	cfg.Self, cfg.Seed[0], cfg.Small = m.line.id, byte(n), m.line
	m.Viewer = NewViewer(a.now, cfg, m.line)
	a.members = append(a.members, m)
	return m
}

func (a *audience) run(seconds int) {
	const step = 4 * time.Millisecond
	for range seconds * int(time.Second/step) {
		a.encode()
		a.origin.Advance(a.now)
		sent := a.above.sent
		for _, m := range a.members {
			for _, p := range sent {
				if p.Addr == m.line.addr {
					a.above.sent = []wire.Packet{p}
					a.above.deliverEach(a.now, m)
				}
			}
		}
		a.above.sent = nil
		for _, m := range a.members {
			m.Advance(a.now)
			m.line.deliverEach(a.now, a.origin)
		}
		a.now, a.passed = a.now.Add(step), a.passed+step
	}
}

func TestAViewerThatStartsToSaveDataComesBeforeJoiners(t *testing.T) {
	a := &audience{home: newHomeUnder(t, fastLine, 8*unit.Mbps)}
	first := a.join()
	a.run(5)
	for range 24 {
		a.join()
	}
	a.run(15)
	if s := first.Showing(a.now); s.Picture != chunk.Full || a.origin.Status(a.now).Origin.People.Queued == 0 {
		t.Fatalf("nobody waits, or the first viewer shows %+v", s)
	}
	first.SaveData(a.now, true)
	for second := range 30 {
		if a.run(1); first.Showing(a.now).State != playout.Live {
			t.Fatalf("after %d s it shows %+v", second, first.Showing(a.now))
		}
	}
	if s := first.Showing(a.now); s.Picture != chunk.Small {
		t.Errorf("it shows %+v", s)
	}
}

// A page starts afresh when it is reloaded, or comes back from the replay of a marker.
func TestAViewerThatComesStraightBackHasItsPlace(t *testing.T) {
	a := &audience{home: newHomeUnder(t, fastLine, 8*unit.Mbps)}
	first := a.join()
	a.run(5)
	for range 4 {
		a.join()
	}
	a.run(10)
	if s := first.Showing(a.now); s.Picture != chunk.Full || s.State != playout.Live {
		t.Fatalf("it shows %+v", s)
	}
	first.Quit(a.now)
	a.run(5)
	cfg := first.cfg
	cfg.Played, cfg.Seed[1] = first.Played(), 1
	first.Viewer = NewViewer(a.now, cfg, first.line)
	a.run(20)
	var seen error
	if s := first.Showing(a.now); s.State != playout.Live {
		t.Fatalf("it shows %+v", s)
	} else if s.Picture == chunk.Small {
		seen = fmt.Errorf("20 s after it came back, it shows %+v", s)
	}
	knownbug.Open(t, "While others wait, a page that is reloaded loses its place in the full picture.", seen)
}

// A joiner may be the keeper without which each new second has to wait too.
func TestSecondsThatWaitForKeepersKeepNoJoinerOut(t *testing.T) {
	a := &audience{home: newHomeUnder(t, fastLine, 10*unit.Mbps)}
	a.origin.Full.Acting().SetArchiving(true, false)
	for range 3 { // the fourth slot is the small picture's
		a.join()
	}
	a.run(20)
	for _, m := range a.members {
		if s := m.Showing(a.now); s.Picture != chunk.Full || s.State != playout.Live {
			t.Errorf("a viewer shows %+v", s)
		}
	}
}

func TestSecondsThatWaitComeBeforeJoinersOnceTheArchiveKeepsUp(t *testing.T) {
	a := &audience{home: newHomeUnder(t, fastLine, 10*unit.Mbps)}
	inFull := func() (count int) {
		for _, m := range a.members {
			if s := m.Showing(a.now); s.Picture == chunk.Full && s.State == playout.Live {
				count++
			}
		}
		return count
	}
	a.origin.Full.Acting().SetArchiving(true, true)
	for range 3 {
		a.join()
	}
	if a.run(20); inFull() != 2 {
		t.Errorf("%d viewers have the three slots while seconds wait", inFull())
	}
	a.origin.Full.Acting().SetArchiving(false, true)
	if a.run(20); inFull() != 3 {
		t.Errorf("%d viewers have the three slots after those were archived", inFull())
	}
}
