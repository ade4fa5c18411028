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
	// The child's clock is this far ahead of the parent's.
	childAhead = 1234567 * time.Second
)

// transfer is a parent, a child and the network between them, stepped by the millisecond.
type transfer struct {
	rng  *rand.Rand
	loss float64
	// lossesAreSingle spares reports and repairs, because losing one of those must cost a second round trip.
	lossesAreSingle bool
	jitter          time.Duration
	now             unit.Instant
	flying          []flight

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
	if x.rng.Float64() < x.loss && !(mends && x.lossesAreSingle) {
		return false
	}
	x.flying = append(x.flying, flight{x.now.Add(oneWay + time.Duration(x.rng.Int64N(int64(x.jitter)+1))), p})
	return true
}

// run sends count slices, one each 30 ms, and then ticks until linger has passed.
func (x *transfer) run(seed uint64, count int, linger time.Duration) {
	x.rng, x.now, x.made = rand.New(rand.NewPCG(seed, 0)), unit.Instant(time.Hour), map[chunk.Pos]*chunk.Slice{}
	first := chunk.FirstPos(1)
	x.sender.Start(x.now, first)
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
			x.fly(wire.Packet{Msg: &wire.Report{Feedback: x.child.Feedback(there), Head: max(first, x.got.Head()), Nacks: x.receiver.Nacks(there)}}, true)
		}
		x.send()
	}
}

func (x *transfer) send() {
	for s := x.sender.Next(&x.store); s != nil; s = x.sender.Next(&x.store) {
		var p wire.Packet
		repair := x.sender.Take(s, &p.Data)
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
		x.sender.Reported(x.now, m.Head, 2*oneWay, &x.store)
		for _, r := range m.Nacks {
			x.sender.Nacked(r)
		}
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
			loss:   rapid.SampledFrom([]float64{0, 0.02, 0.1, 0.25}).Draw(t, "loss"),
			jitter: rapid.SampledFrom([]time.Duration{0, 5 * ms, 60 * ms}).Draw(t, "jitter"),
		}
		x.run(rapid.Uint64().Draw(t, "seed"), 60, 15*time.Second)
		if x.wrongBytes || x.got.Head() < chunk.FirstPos(1)+60 {
			t.Fatalf("the child has up to %v; wrong bytes: %v", x.got.Head(), x.wrongBytes)
		}
	})
}

func TestALossCostsOneDatagramAndOneRoundTrip(t *testing.T) {
	x := &transfer{loss: 0.005, lossesAreSingle: true}
	x.run(1, 1000, time.Second)
	if _, seen := x.child.Counts(); x.lost < 10 || x.repaired != x.lost || int(seen) != x.lost || x.slowest > 3*oneWay+35*ms {
		t.Errorf("%d lost, %d seen lost and %d repaired; the slowest slice took %v", x.lost, seen, x.repaired, x.slowest)
	}
	if rtt := x.parent.RTT; rtt < 2*oneWay || rtt > 2*oneWay+2*ms {
		t.Errorf("the round trip is taken to be %v", rtt)
	}
}

func TestReorderingIsNotTakenForLoss(t *testing.T) {
	x := &transfer{jitter: 10 * ms}
	x.run(1, 1000, time.Second)
	if x.repaired > x.sent/100 {
		t.Errorf("%d of %d datagrams were sent again", x.repaired, x.sent)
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
		if got := child.Feedback(there).Queue; got != queue && queue != 30*ms { // the first has nothing to compare with
			t.Errorf("a queue of %v is taken for %v", queue, got)
		}
	}
}
