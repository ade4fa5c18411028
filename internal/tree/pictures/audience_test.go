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
)

// audience is an origin and viewers that relay nothing, on lines without loss or delay.
type audience struct {
	*home
	members []*member
	sends   func(wire.Packet) // if set, it sees what they send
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
			for _, p := range m.line.sent {
				if a.sends != nil {
					a.sends(p)
				}
			}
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

// If another viewer leaves the small picture at the same time, only this word shows the origin that its count may be off.
func TestAViewerSaysOnceThatItHasComeToTheSmallPicture(t *testing.T) {
	came := map[uint32]bool{}
	a := &audience{home: newHome(t, fastLine), sends: func(p wire.Packet) {
		if count, ok := p.Msg.(*wire.Count); ok {
			for _, tally := range count.Tallies {
				if tally.Came > 0 {
					came[tally.Second] = true
				}
			}
		}
	}}
	m := a.join()
	a.run(10)
	for turn := 1; turn <= 2; turn++ {
		for _, save := range []bool{true, false} {
			m.SaveData(a.now, save)
			if a.run(15); len(came) != turn {
				t.Fatalf("after %v it has come %d times, and has said so in the seconds %v", a.passed, turn, came)
			}
		}
	}
}
