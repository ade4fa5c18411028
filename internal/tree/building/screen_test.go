package building

import (
	"fmt"
	"math"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
	"umbra/lab/knownbug"
)

// screenRig is one screen, whose neighbours the test plays. It is the screen's carrier and its receiver too.
type screenRig struct {
	*Screen
	out      outbox
	now      unit.Instant
	gets     Reception
	answered int // offers
}

func (*screenRig) Traits() nat.Traits                 { return nat.Traits{Browser: true} }
func (*screenRig) Offer(identity.ID) wire.Card        { return wire.Card{1} }
func (*screenRig) Meet(identity.ID, wire.Card)        {}
func (*screenRig) Reaches(identity.ID) bool           { return false }
func (r *screenRig) Reception(unit.Instant) Reception { return r.gets }

func (r *screenRig) Answer(identity.ID, wire.Card) wire.Card {
	r.answered++
	return wire.Card{2}
}

func newScreenRig() *screenRig {
	r := &screenRig{now: start, gets: Reception{Wanted: true}}
	n := newNode(id(1), &r.out)
	n.Conns.NAT.SeenByOrigin(start, school(1), server.Addr())
	r.Screen = NewScreen(start, Config{Node: n, LAN: r})
	r.Attach(chunk.Full, r)
	r.step()
	return r
}

func (r *screenRig) step(hellos ...wire.Hello) {
	r.now = r.now.Add(lookEvery)
	r.node.Rounds.Finished(r.now, 0)
	r.node.Rounds.Sleep(r.now)
	for _, m := range hellos {
		r.Receive(r.now, wire.IndoorAddr(m.ID), &wire.Indoors{Hello: &m})
	}
	r.Advance(r.now)
}

type receiverFunc func(unit.Instant) Reception

func (f receiverFunc) Reception(now unit.Instant) Reception { return f(now) }

func (r *screenRig) getsSmall(how receiverFunc) {
	r.gets.HasSmall, r.node.Counterpart = true, newNode(id(1), &r.out)
	r.Attach(chunk.Small, how)
}

// keptIn returns how long a neighbour that goes on saying the same keeps the screen off the line.
func (r *screenRig) keptIn(t *testing.T, m wire.Hello) time.Duration {
	r.step(m)
	r.step(m)
	if !r.Status().Fed {
		t.Fatal("the screen has not taken the place")
	}
	began := r.now
	for r.Guide(chunk.Full).Pause && r.now.Sub(began) < time.Hour {
		r.step(m)
	}
	return r.now.Sub(began)
}

func boastfulHead() wire.Hello {
	door := member(2, 2, 0).Self
	door.Head.Screens = math.MaxUint16
	return wire.Hello{Door: door, Path: []identity.Tag{door.ID.Tag()}, Grants: true}
}

func TestANeighbourThatSendsNothingCostsOnlyTime(t *testing.T) {
	m := boastfulHead()
	if wait := newScreenRig().keptIn(t, m); wait > tuning.DarkPatience {
		t.Errorf("one that says that it has no picture costs %v", wait)
	}
	m.Flowing[chunk.Full], m.Tips[chunk.Full], m.Sound = true, start, true
	if wait := newScreenRig().keptIn(t, m); wait > 5*time.Second {
		t.Errorf("one that says that it has the picture costs %v", wait)
	}
}

func TestANeighbourCannotKeepAScreenOnTheSmallPicture(t *testing.T) {
	r, m := newScreenRig(), boastfulHead()
	m.Flowing[chunk.Small], m.Sound = true, true
	r.getsSmall(func(unit.Instant) Reception {
		return Reception{Wanted: true, Flowing: true, Healthy: true, Indoors: true, Parent: m.ID}
	})
	var seen error
	if wait := r.keptIn(t, m); wait > 2*tuning.SmallPatience {
		seen = fmt.Errorf("the screen did not ask for the full picture for %v", wait)
	}
	knownbug.Open(t, "A changed program on the local network can keep its neighbours dark for a minute, and on the small picture for hours.", seen)
}

func TestPhonesLeaveTheLastPlaceToAComputer(t *testing.T) {
	r, places := newScreenRig(), tuning.TabFeeds*tuning.FeedsInNeed
	asks := func(n int, brings wire.Vacancy) wire.Hello {
		return wire.Hello{Door: wire.Door{ID: id(n)}, Path: []identity.Tag{id(n).Tag()}, Asks: true, Size: 1, BestBelow: brings}
	}
	var phones []wire.Hello
	for n := range 2 * places {
		phones = append(phones, asks(100+n, noVacancy))
	}
	r.step(append(phones, asks(2, 0), asks(3, 0))...)
	if got := r.Status().Children; got != places || !r.Feeds(id(2)) || r.Feeds(id(3)) {
		t.Errorf("it feeds %d, the first computer: %v, the second: %v", got, r.Feeds(id(2)), r.Feeds(id(3)))
	}
}

func TestAScreenTakesCardsOnlyFromItsDirectory(t *testing.T) {
	const pass = 77
	r := newScreenRig()
	visit := r.out.take()[0].Msg.(*wire.Indoors).Visit
	r.Receive(r.now, server, &wire.Indoors{Doors: &wire.Doors{Nonce: visit.Nonce, Pass: pass}})
	ring := func(pass uint64) *wire.Indoors {
		return &wire.Indoors{Ring: &wire.Ring{Pass: pass, From: id(2), To: id(1), Card: wire.Card{1}}}
	}
	r.Receive(r.now, elsewhere, ring(pass))
	r.Receive(r.now, server, ring(pass+1))
	r.step()
	forged := r.answered
	r.Receive(r.now, server, ring(pass))
	r.step()
	if forged != 0 || r.answered != 1 {
		t.Errorf("it answered %d cards, of which %d were forged", r.answered, forged)
	}
}

// Whatever two neighbours say, the screen sends only to them and to its directory.
func FuzzHellos(f *testing.F) {
	child := wire.Hello{Door: newcomer(3).Self, Path: []identity.Tag{id(3).Tag()}, Asks: true, Size: math.MaxUint16, Height: math.MaxUint8}
	encode := func(m wire.Hello) []byte { return (&wire.Packet{Msg: &wire.Indoors{Hello: &m}}).Append(nil) }
	f.Add(encode(boastfulHead()), encode(child))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		r := newScreenRig()
		for _, datagram := range [][]byte{a, b, a, a, b, b} {
			var p wire.Packet
			err := p.Decode(datagram)
			if m, ok := p.Msg.(*wire.Indoors); ok && err == nil && m.Hello != nil {
				r.step(*m.Hello)
			}
		}
		for _, p := range r.out.take() {
			if err := new(wire.Packet).Decode(p.Append(nil)); err != nil || p.Addr != server && !wire.IsIndoors(p.Addr) {
				t.Errorf("it sent %+v to %v: %v", p.Msg, p.Addr, err)
			}
		}
	})
}

// The head cannot tell the building's line from its own poor Wi-Fi.
func TestAnHeirSoonTestsALineThatTheHeadCallsSlow(t *testing.T) {
	r, m := newScreenRig(), boastfulHead()
	m.Head.Merit = m.Head.Merit&^wire.GetsFull | wire.GetsSmall
	m.Flowing[chunk.Small], m.Sound, m.SlowLine, m.Heir = true, true, true, r.node.ID
	r.getsSmall(func(unit.Instant) Reception {
		return Reception{Wanted: true, Flowing: true, Healthy: true, Indoors: true, Parent: m.ID}
	})
	if wait := r.keptIn(t, m); wait > 15*time.Second {
		t.Fatalf("it did not ask for the full picture for %v", wait)
	}
	r.gets.Flowing, r.gets.Healthy, r.gets.Parent = true, true, id(9)
	m.Flowing[chunk.Full] = true
	r.step(m)
	if !r.Status().Fed || !r.Guide(chunk.Full).Feeder.IsZero() {
		t.Errorf("a moment of the full picture, its own or the head's, has ended the test: %+v", r.Guide(chunk.Full))
	}
	r.gets.Fitted = true
	r.step(m)
	if r.Status().Fed || r.Guide(chunk.Full).Barred {
		t.Errorf("it gets the full picture, and does not lead with it: %+v", r.Guide(chunk.Full))
	}
}

// asksForSmall reports what the screen's last hello to a neighbour said.
func (r *screenRig) asksForSmall(of identity.ID) (asks bool) {
	for _, p := range r.out.take() {
		if m := p.Msg.(*wire.Indoors); m.Hello != nil && p.Addr == wire.IndoorAddr(of) {
			asks = m.Hello.WantsSmall
		}
	}
	return asks
}

func TestAScreenThatSavesDataAsksItsBuildingFirst(t *testing.T) {
	r, m := newScreenRig(), boastfulHead()
	m.Flowing[chunk.Full], m.Sound, r.gets.Wanted = true, true, false
	r.getsSmall(func(unit.Instant) Reception { return Reception{Wanted: true} })
	for range time.Second / lookEvery {
		r.step(m)
	}
	if !r.asksForSmall(m.ID) || !r.Guide(chunk.Small).StayIn {
		t.Error("it does not wait for the building to fetch the small picture")
	}
	for range tuning.HeirPatience / lookEvery {
		r.step(m)
	}
	if r.Guide(chunk.Small).StayIn {
		t.Error("it goes on waiting for a parent that does not bring it")
	}
}

func TestAScreenPassesOnItsChildsWishForTheSmallPicture(t *testing.T) {
	r, head := newScreenRig(), boastfulHead()
	door := newcomer(3).Self
	child := wire.Hello{Door: door, Path: []identity.Tag{door.ID.Tag()}, Asks: true, Size: 1}
	for _, child.WantsSmall = range []bool{true, false} {
		r.step(head, child)
		r.step(head, child)
		if r.OwesSmall() != child.WantsSmall || r.asksForSmall(head.ID) != child.WantsSmall {
			t.Errorf("it does not follow a child whose wish is %v", child.WantsSmall)
		}
	}
}

// The head tries for the full picture every few seconds, and passes on the little that comes.
func TestAWeakHeadsTriesDoNotPutOffItsHeirsTest(t *testing.T) {
	r, m := newScreenRig(), boastfulHead()
	m.Head.Merit = m.Head.Merit&^wire.GetsFull | wire.GetsSmall
	m.Flowing[chunk.Small], m.Sound, m.SlowLine, m.Heir = true, true, true, r.node.ID
	r.getsSmall(func(unit.Instant) Reception {
		return Reception{Wanted: true, Flowing: true, Healthy: true, Indoors: true, Parent: m.ID}
	})
	r.gets.Indoors, r.gets.Parent = true, m.ID
	var tries []time.Duration
	for was := true; r.now.Sub(start) < 5*time.Minute; {
		r.gets.Flowing = r.now.Sub(start)%(4*time.Second) < 500*time.Millisecond
		r.step(m)
		stays := r.Guide(chunk.Full).Pause
		if was && !stays {
			tries = append(tries, r.now.Sub(start))
		}
		was = stays
	}
	if len(tries) < 3 || len(tries) > 8 || tries[0] > 15*time.Second {
		t.Errorf("it should try soon, and then ever more seldom, and tried at %v", tries)
	}
}
