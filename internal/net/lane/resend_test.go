package lane

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

// copies returns how many datagrams were sent beyond one of each.
func (x *transfer) copies() int {
	copies := x.sent
	for pos, s := range x.made {
		copies -= int(wire.DataOf(pos, s.Raw, false).Total)
	}
	return copies
}

func TestAHoleThatNoNackMendsCostsOneSlice(t *testing.T) {
	x := &transfer{drops: func(p *wire.Packet, mends bool) bool { return p.Msg == nil && p.Num == 20 || p.Msg != nil && mends }}
	x.run(1, 100, time.Second)
	if again := x.copies(); x.got.Head() < chunk.FirstPos(1)+100 || again > 8 || x.slowest > 250*ms+4*oneWay {
		t.Errorf("%d datagrams were sent again, and the slowest slice took %v", again, x.slowest)
	}
}

func TestNothingIsSentAgainWhileItWaitsInAQueue(t *testing.T) {
	x := &transfer{}
	x.drops = func(p *wire.Packet, _ bool) bool {
		if x.extra = 0; p.Msg == nil && p.Num >= 100 {
			x.extra = 1500 * ms
		}
		return false
	}
	x.run(1, 200, 2*time.Second)
	if x.got.Head() < chunk.FirstPos(1)+200 || x.copies() > 0 {
		t.Errorf("%d datagrams were sent again", x.copies())
	}
}

func TestANewParentSendsOnlyWhatTheChildLacks(t *testing.T) {
	x := &transfer{}
	x.run(1, 50, 0)
	first := chunk.FirstPos(1)
	var child playout.Store
	for pos := first; pos < first+48; pos++ {
		if pos != first+10 && pos != first+30 {
			child.Add(x.store.At(pos), false)
		}
	}
	var s Sender
	s.Start(x.now, child.Head())
	s.Holds(child.Head(), wire.HeldOf(child.Head(), child.End(), child.Has))
	for _, want := range []chunk.Pos{10, 30, 48, 49} {
		slice := s.Next(&x.store)
		if slice == nil || slice.Pos != first+want {
			t.Fatalf("slice %d is not the next", want)
		}
		s.Take(slice, Shape{}, new(wire.Data))
	}
}

// A line that stalls holds the child's reports up, and may change their order. It still carries the same rate.
func TestReportsThatAreHeldUpDoNotInflateTheRate(t *testing.T) {
	const stream, line, step = 2 * unit.Mbps, 2600 * unit.Kbps, 500 * ms
	type arrival struct {
		report int
		at     time.Duration
	}
	for name, arrivals := range map[string][]arrival{
		"held up":   {{1, 500 * ms}, {2, 1400 * ms}, {3, 1500 * ms}},
		"overtaken": {{1, 500 * ms}, {3, 1500 * ms}, {2, 1600 * ms}},
	} {
		var p Path
		for _, a := range arrivals {
			sent := time.Duration(a.report) * step
			f := wire.Feedback{Got: uint32(100 * a.report), Bytes: uint32(line.Bytes(sent)), At: uint32(sent.Microseconds())}
			if p.Feedback(unit.Instant(time.Hour).Add(a.at), &f, stream); p.delivered > line.Times(1.01) {
				t.Errorf("%s: the line is taken to carry %.1f Mbps", name, p.delivered.InMbps())
			}
		}
	}
}

// The first report on a new path covers a time in which little had arrived, while the last parent's slices still filled the queue.
func TestAMoveDoesNotCutANarrowLineBelowTheStream(t *testing.T) {
	const stream = 2 * unit.Mbps
	var p Path
	now := unit.Instant(time.Hour)
	p.StartAt(now, 2600*unit.Kbps, stream)
	p.Feedback(now.Add(400*ms), &wire.Feedback{}, stream)
	p.Feedback(now.Add(900*ms), &wire.Feedback{Got: 30, Bytes: 40_000, Queue: 420 * ms}, stream)
	if p.Slow(stream); p.limit < stream {
		t.Errorf("the child is sent %.2f Mbps", p.limit.InMbps())
	}
}

func TestJoinersThatFillTheirOwnDownlinksDoNotCutTheUpload(t *testing.T) {
	const stream = 2 * unit.Mbps
	var u Uplink
	u.Measured(18*unit.Mbps, false)
	now, paths := unit.Instant(time.Hour), make([]Path, 4)
	for i := range paths {
		paths[i].Feedback(now, &wire.Feedback{}, stream)
		paths[i].Feedback(now.Add(500*ms), &wire.Feedback{Got: 120, Bytes: uint32((2450 * unit.Kbps).Bytes(500 * ms)), Queue: 200 * ms}, stream)
	}
	all := func(yield func(*Path) bool) {
		for i := 0; i < len(paths) && yield(&paths[i]); i++ {
		}
	}
	if u.Judge(now.Add(500*ms), &paths[0], all, 0, stream); u.Reduced() || paths[0].limit == 0 {
		t.Errorf("the upload is now %.1f Mbps, and the child's limit %.1f", u.Capacity().InMbps(), paths[0].limit.InMbps())
	}
}
