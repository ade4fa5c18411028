package lane

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

const (
	ms     = time.Millisecond
	oneWay = 40 * ms
	// sentStep is how exactly a datagram is dated.
	sentStep = wire.SentStep * time.Microsecond
	// The child's clock is this far ahead of the parent's.
	childAhead = 1234567 * time.Second
)

// transfer is a parent, a child and the network between them, stepped by the millisecond.
type transfer struct {
	rng  *rand.Rand
	loss float64
	// lossesAreSingle spares NACKs and repairs from chance, because losing one of those must cost more time.
	lossesAreSingle bool
	// drops, if set, loses datagrams by plan. It is told whether each one is a NACK or a repair.
	drops  func(p *wire.Packet, mends bool) bool
	extra  time.Duration // is added to oneWay
	jitter time.Duration
	// anyShape makes each run be cut in a random way.
	anyShape bool
	now      unit.Instant
	flying   []flight

	parent, child Lane
	sender        Sender
	receiver      Receiver
	store, got    playout.Store

	made                 map[chunk.Pos]*chunk.Slice
	sent, lost, repaired int // datagrams
	slowest              time.Duration
	wrongBytes           bool
}

type flight struct {
	at     unit.Instant
	packet wire.Packet
}

func (x *transfer) fly(p wire.Packet, mends bool) (arrives bool) {
	if x.rng.Float64() < x.loss && !(mends && x.lossesAreSingle) || x.drops != nil && x.drops(&p, mends) {
		return false
	}
	x.flying = append(x.flying, flight{x.now.Add(oneWay + x.extra + time.Duration(x.rng.Int64N(int64(x.jitter)+1))), p})
	return true
}

// run sends count slices, one each 30 ms, and then ticks until linger has passed.
func (x *transfer) run(seed uint64, count int, linger time.Duration) {
	x.rng, x.now, x.made = rand.New(rand.NewPCG(seed, 0)), unit.Instant(time.Hour), map[chunk.Pos]*chunk.Slice{}
	first := chunk.FirstPos(1)
	x.sender.Start(x.now, first)
	x.child.RTT = 2 * (oneWay + x.extra)
	for step := range count*30 + int(linger/ms) {
		x.now = x.now.Add(ms)
		if n := step / 30; step%30 == 0 {
			s := &chunk.Slice{SliceHeader: chunk.SliceHeader{Pos: first + chunk.Pos(n), Index: uint16(n), Time: x.now}, Raw: []byte{1}}
			if n < count {
				s.Raw = make([]byte, 1+x.rng.IntN(8000))
				rand.NewChaCha8([32]byte{byte(n)}).Read(s.Raw)
			}
			x.made[s.Pos] = s
			x.store.Add(s, false)
			x.sender.Stored(x.now, s)
		}
		slices.SortStableFunc(x.flying, func(a, b flight) int { return cmp.Compare(a.at, b.at) })
		for ; len(x.flying) > 0 && x.flying[0].at <= x.now; x.flying = x.flying[1:] {
			x.arrive(x.flying[0].packet)
		}
		if there := x.now.Add(childAhead); there >= x.receiver.NackDue() || step%250 == 0 {
			m := &wire.Report{Feedback: x.child.Feedback(there), Head: max(first, x.got.Head()), Nacks: x.receiver.Nacks(there)}
			m.Held, m.Settled = wire.HeldOf(m.Head, x.got.End(), x.got.Has), x.receiver.Settled(&x.child)
			x.fly(wire.Packet{Msg: m}, len(m.Nacks) > 0)
		}
		x.send()
	}
}

func (x *transfer) shape() Shape {
	if !x.anyShape {
		return Shape{}
	}
	return Shape{Wide: x.rng.IntN(2) == 0, LongestTrain: x.rng.IntN(2) * shortTrain}
}

func (x *transfer) send() {
	for s := x.sender.Next(&x.store); s != nil; s = x.sender.Next(&x.store) {
		var p wire.Packet
		repair := x.sender.Take(s, x.shape(), &p.Data)
		if repair {
			x.repaired += p.Datagrams()
		}
		x.parent.Stamp(x.now, &p)
		x.sender.Sent(&p)
		for i := range p.Datagrams() {
			if x.sent++; !x.fly(p.Cut(i, 1), repair) {
				x.lost++
			}
		}
	}
}

func (x *transfer) arrive(p wire.Packet) {
	if m, ok := p.Msg.(*wire.Report); ok {
		if m.Got > 0 {
			x.parent.Echoed(x.now, &m.Feedback)
		}
		x.sender.Reported(x.now, m, x.child.RTT, &x.store)
		return
	}
	there := x.now.Add(childAhead)
	skipped, late := x.child.Arrived(there, &p)
	x.receiver.Note(there, &x.child, p.Num, skipped, late)
	if raw := x.receiver.Assemble(&p.Data); raw != nil {
		s := x.made[p.Data.Pos]
		x.wrongBytes = x.wrongBytes || !bytes.Equal(raw, s.Raw)
		if x.got.Add(s, false) {
			x.slowest = max(x.slowest, x.now.Sub(s.Time))
		}
	}
}

func TestEverySliceArrivesWhateverThePathDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x := &transfer{
			loss:     rapid.SampledFrom([]float64{0, 0.02, 0.1, 0.25}).Draw(t, "loss"),
			jitter:   rapid.SampledFrom([]time.Duration{0, 5 * ms, 60 * ms}).Draw(t, "jitter"),
			anyShape: rapid.Bool().Draw(t, "any shape"),
		}
		x.run(rapid.Uint64().Draw(t, "seed"), 60, 15*time.Second)
		if x.wrongBytes || x.got.Head() < chunk.FirstPos(1)+60 {
			t.Fatalf("the child has up to %v; wrong bytes: %v", x.got.Head(), x.wrongBytes)
		}
	})
}

func TestALossCostsOneDatagramAndOneRoundTrip(t *testing.T) {
	for seed := uint64(1); seed <= 5; seed++ {
		x := &transfer{loss: 0.005, lossesAreSingle: true}
		x.run(seed, 1000, time.Second)
		if _, seen := x.child.Counts(); x.lost < 10 || x.repaired != x.lost || int(seen) != x.lost || x.slowest > 3*oneWay+35*ms {
			t.Errorf("seed %d: %d lost, %d seen lost and %d repaired; the slowest slice took %v", seed, x.lost, seen, x.repaired, x.slowest)
		}
		if rtt := x.parent.RTT; rtt < 2*oneWay || rtt > 2*oneWay+2*ms {
			t.Errorf("seed %d: the round trip is taken to be %v", seed, rtt)
		}
	}
}

func TestWhatALostNackOrRepairCosts(t *testing.T) {
	const far = 260 * ms
	for name, c := range map[string]struct {
		extra          time.Duration
		nacks, repairs int // how many are lost
		oneWays        time.Duration
		pause          time.Duration
		repaired       int
	}{
		"a NACK is repeated at once":            {nacks: 1, oneWays: 3, pause: nackAgain, repaired: 1},
		"a repair is asked for again":           {repairs: 1, oneWays: 5, pause: 30 * ms, repaired: 2},
		"a long path has a third NACK":          {extra: far, nacks: 2, oneWays: 3, pause: 2 * nackAgain, repaired: 2},
		"a long path has a second of each copy": {extra: far, repairs: 1, oneWays: 3, repaired: 4},
	} {
		x := &transfer{extra: c.extra, drops: func(p *wire.Packet, mends bool) bool {
			if !mends {
				return p.Msg == nil && p.Num == 20
			}
			left := &c.repairs
			if p.Msg != nil {
				left = &c.nacks
			}
			*left--
			return *left >= 0
		}}
		x.run(1, 100, time.Second)
		if limit := c.oneWays*(oneWay+c.extra) + c.pause + 35*ms; x.got.Head() < chunk.FirstPos(1)+100 || x.slowest > limit || x.repaired > c.repaired {
			t.Errorf("%s: %d repaired; the slowest slice took %v, and the limit is %v", name, x.repaired, x.slowest, limit)
		}
	}
}

func TestReorderingIsNotTakenForLoss(t *testing.T) {
	for _, jitter := range []time.Duration{10 * ms, 60 * ms, 150 * ms} {
		x := &transfer{jitter: jitter}
		x.run(1, 1000, time.Second)
		if _, seen := x.child.Counts(); x.repaired > x.sent/100 || seen != 0 {
			t.Errorf("with a jitter of %v, %d of %d datagrams were sent again, and %d count as lost", jitter, x.repaired, x.sent, seen)
		}
	}
}

func TestLossIsCountedOnAPathThatReorders(t *testing.T) {
	x := &transfer{jitter: 60 * ms, loss: 0.05}
	x.run(1, 1000, time.Second)
	if _, seen := x.child.Counts(); int(seen) > x.lost || int(seen) < x.lost-3 {
		t.Errorf("%d were lost, and %d count as lost", x.lost, seen)
	}
}

func TestAStallIsNotTakenForAQueue(t *testing.T) {
	for name, c := range map[string]struct {
		delays []time.Duration // of datagrams that leave 30 ms apart
		queue  time.Duration   // at the last
	}{
		"a stall":                    {[]time.Duration{0, 0, 300 * ms, 275 * ms}, 0},
		"a queue that grows":         {[]time.Duration{0, 25 * ms, 50 * ms, 75 * ms, 100 * ms}, 100 * ms},
		"a queue that grows quickly": {[]time.Duration{0, 70 * ms, 140 * ms, 210 * ms}, 140 * ms},
	} {
		var parent, child Lane
		var got time.Duration
		for i, delay := range c.delays {
			now, p := unit.Instant(time.Hour).Add(time.Duration(i)*30*ms), wire.Packet{Msg: &wire.Pulse{}}
			parent.Stamp(now, &p)
			child.Arrived(now.Add(oneWay+delay), &p)
			got = child.Feedback(now.Add(oneWay + delay)).Queue
		}
		if (got - c.queue).Abs() > sentStep {
			t.Errorf("%s is taken for a queue of %v", name, got)
		}
	}
}

func TestNacksCannotMakeAParentFlood(t *testing.T) {
	x := &transfer{}
	x.run(1, 200, 0)
	x.sender.Start(x.now, chunk.FirstPos(1))
	x.sender.cursor = x.store.End()
	for range 100 {
		x.sender.Nacked(wire.Range{Count: 1<<16 - 1})
	}
	if len(x.sender.repairs) != maxRepairs {
		t.Errorf("%d repairs are waiting", len(x.sender.repairs))
	}
}

func TestAParentCannotFillAChildsMemory(t *testing.T) {
	var l Lane
	var r Receiver
	for i := range 10_000 {
		p := &wire.Packet{Num: uint32(3 * i), Data: wire.Data{Pos: chunk.Pos(i), Count: 1, Total: wire.MaxFragments, Bytes: make([]byte, wire.FragmentSize)}}
		skipped, late := l.Arrived(1, p)
		r.Note(1, &l, p.Num, skipped, late)
		r.Assemble(&p.Data)
	}
	if nacks := r.Nacks(unit.Instant(time.Second)); len(r.partials) > maxPartial || len(nacks) != wire.MaxNacks {
		t.Errorf("%d slices under assembly and %d gaps", len(r.partials), len(nacks))
	}
}

func TestQueueingDelayIsSeenThroughClocksThatWrap(t *testing.T) {
	var parent, child Lane
	now := unit.Instant(1<<32*time.Microsecond - time.Second)
	for _, queue := range []time.Duration{30 * ms, 0, 200 * ms, 5 * ms} {
		now = now.Add(700 * ms)
		p := wire.Packet{Msg: &wire.Pulse{}}
		parent.Stamp(now, &p)
		there := now.Add(childAhead + oneWay + queue)
		child.Arrived(there, &p)
		if got := child.Feedback(there).Queue; (got-queue).Abs() > sentStep && queue != 30*ms { // the first has nothing to compare with
			t.Errorf("a queue of %v is taken for %v", queue, got)
		}
	}
}
