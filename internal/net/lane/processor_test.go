package lane

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
)

// server is a relay on a fast line, with an endless queue.
type server struct {
	Uplink
	children, sentAway int
}

// work runs it for 30 s, in which its own work and each child take the given shares of its time.
func (s *server) work(own, each float64) {
	const slot, span, joinersInSpan = 2 * unit.Mbps, 250 * ms, 50
	for i := range 30 * time.Second / span {
		busy := min(1, (own+each*float64(s.children))*(0.85+0.1*float64(i%4)))
		s.Worked(Work{Busy: time.Duration(busy * float64(span)), Span: span, Booked: slot * unit.Rate(s.children), Least: 64 * slot, Late: busy == 1})
		slots := int(s.Capacity() / slot)
		s.sentAway += max(0, s.children-slots)
		s.children = min(s.children+joinersInSpan, slots)
	}
}

func TestTheProcessorBoundsTheCapacity(t *testing.T) {
	var s server
	s.Declare(4000 * unit.Mbps)
	for _, step := range []struct {
		name        string
		own, each   float64
		least, most int
		sendsAway   bool
	}{
		{"a core that could just feed 1,000", 0.01, 1.0 / 1000, 450, 700, false},
		{"children that cost a fifth more", 0.01, 1.2 / 1000, 450, 700, false},
		{"a core that is three times as slow", 0.01, 3.0 / 1000, 150, 300, true},
		{"other work that takes all the time", 1, 1.0 / 1000, 64, 64, true},
		{"a fast core", 0.01, 1.0 / 20_000, 2000, 2000, false},
	} {
		s.sentAway = 0
		s.work(step.own, step.each)
		if s.children < step.least || s.children > step.most || s.sentAway > 0 != step.sendsAway {
			t.Errorf("with %s, it feeds %d and has sent %d away", step.name, s.children, s.sentAway)
		}
	}
}

// A virtual machine that gets its time in slices is nearly always behind with its reading, though it may have time to spare.
func TestABusyPeerKeepsChildrenThatKeepUp(t *testing.T) {
	const booked, span = 1000 * unit.Mbps, 250 * ms
	var u Uplink
	u.Declare(10 * booked)
	for range time.Minute / span {
		u.Worked(Work{Busy: span, Span: span, Booked: booked})
	}
	if u.Capacity() != booked {
		t.Errorf("its children take %v, and it plans with %v", booked, u.Capacity())
	}
}

func TestAnOverloadedPeerPlansWithLessThanItSends(t *testing.T) {
	const booked, sent, span = 1000 * unit.Mbps, 400 * unit.Mbps, 250 * ms
	u := Uplink{Starved: true}
	u.Declare(10 * booked)
	for range 6 * time.Second / span {
		u.Spend(start, Bulk, sent.Bytes(span))
		u.Worked(Work{Busy: span, Span: span, Booked: booked})
	}
	if u.Capacity() >= sent || u.Capacity() < sent*3/4 {
		t.Errorf("it sends %v, and plans with %v", sent, u.Capacity())
	}
}

// Children that have been sent away get what the pacer leaves, for as long as they find no other parent.
func TestAnOverloadedPeerSendsNoMoreThanItHasTimeFor(t *testing.T) {
	const booked, span = 1000 * unit.Mbps, 250 * ms
	var u Uplink
	u.Declare(10 * booked)
	for range 10 * time.Second / span {
		u.Worked(Work{Busy: span, Span: span, Booked: booked, Late: true})
	}
	u.Charge(start, booked.Bytes(time.Second))
	took := u.ReadyAt(start).Sub(start)
	if took < time.Second {
		t.Errorf("it plans with %v, and lets a second of %v go out in %v", u.Capacity(), booked, took)
	}
}
