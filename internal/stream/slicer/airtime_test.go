package slicer

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

// sendLate sends the source's seconds from first up to end, 12 s after their dates. Each holds its own number.
func (r *rig) sendLate(first, end int, why Delay) {
	for n := first; n < end; n++ {
		r.Begin(r.now, Start{Keyframe: true, Made: r.now.Add(-12 * time.Second), After: time.Second, Delay: why})
		r.Write(r.now, []byte{byte(n)})
		r.wait(time.Second / 2)
		r.EndChunk(r.now)
		r.wait(time.Second / 2)
	}
}

func (r *rig) kept() (seconds []int) {
	for _, c := range slices.Concat(r.chunks, r.unshown) {
		seconds = append(seconds, int(c.Bytes()[0]))
	}
	return slices.Sorted(slices.Values(seconds))
}

func span(first, end int) (all []int) {
	for n := first; n < end; n++ {
		all = append(all, n)
	}
	return all
}

// The end comes with second 5, when the source has made up to 17.
func TestWhatALateSourceMadeBeforeTheEndIsArchivedOrCounted(t *testing.T) {
	for name, c := range map[string]struct {
		first, then Delay
		kept, lost  int
	}{
		"a backlog":                    {InTransit, InTransit, 17, 0},
		"one that shows itself later":  {Unexplained, InTransit, 17, 0},
		"a clock that paused":          {Unexplained, AtSource, 5, 0},
		"a clock that runs slow":       {AtSource, AtSource, 5, 0},
		"lateness that is not cleared": {Unexplained, Unexplained, 5, 12},
	} {
		r := start(began, 1, usedNumber{})
		r.sendLate(0, 5, c.first)
		r.End(r.now)
		r.sendLate(5, 10, c.first)
		r.sendLate(10, 40, c.then)
		if lost, _ := r.TakeLost(); !slices.Equal(r.kept(), span(0, c.kept)) || lost != c.lost || len(r.chunks) != 5 {
			t.Errorf("%s: %v are kept, %d shown and %d counted as lost", name, r.kept(), len(r.chunks), lost)
		}
	}
}

func TestALateChunkThatTheEndInterruptsIsArchived(t *testing.T) {
	for why, want := range map[Delay][2]int{InTransit: {1, 0}, Unexplained: {0, 1}, AtSource: {0, 0}} {
		r := start(began, 1, usedNumber{}).feedSeconds(1)
		r.Begin(r.now, Start{Made: r.now.Add(-12 * time.Second), After: time.Second, Delay: why})
		r.Write(r.now, []byte("wh"))
		r.End(r.now)
		r.Write(r.now, []byte("ole"))
		r.EndChunk(r.now)
		if _, waiting := r.TakeLost(); waiting != want[1] {
			t.Errorf("with delay %v, a stop would lose %d", why, waiting)
		}
		r.wait(2 * IdleAfter)
		lost, _ := r.TakeLost()
		if got := [2]int{len(r.unshown), lost}; got != want || len(r.chunks) != 1 || got[0] == 1 && string(r.unshown[0].Bytes()) != "whole" {
			t.Errorf("with delay %v, %v are archived and lost", why, got)
		}
	}
}

// The broadcast is off air while seconds 5 to 7 come, and while 17 to 19 are made.
func TestAReopeningLosesNothingOfALateSource(t *testing.T) {
	byDate, byArrival := slices.Concat(span(0, 17), span(20, 60)), slices.Concat(span(0, 5), span(8, 60))
	for name, c := range map[string]struct {
		first, then Delay
		kept        []int
		lost        int
	}{
		"a backlog":                    {InTransit, InTransit, byDate, 0},
		"one that shows itself later":  {Unexplained, InTransit, byDate, 0},
		"a clock that paused":          {Unexplained, AtSource, byArrival, 0},
		"a clock that runs slow":       {AtSource, AtSource, byArrival, 0},
		"lateness that is not cleared": {Unexplained, Unexplained, byArrival, 3},
	} {
		r := start(began, 1, usedNumber{})
		r.sendLate(0, 5, c.first)
		r.End(r.now)
		r.sendLate(5, 8, c.first)
		r.Reopen()
		r.sendLate(8, 19, c.first)
		r.sendLate(19, 60, c.then)
		if lost, _ := r.TakeLost(); !slices.Equal(r.kept(), c.kept) || lost != c.lost {
			t.Errorf("%s: %v are kept, and %d counted as lost", name, r.kept(), lost)
		}
	}
}

func TestAChunksSlicesCarryItsDoubt(t *testing.T) {
	r := start(began, 1, usedNumber{}).feedSeconds(1)
	for doubt, want := range map[time.Duration]time.Duration{0: 0, 3 * time.Second: 3 * time.Second, time.Hour: 9 * time.Second} {
		r.Begin(r.now, Start{Made: r.now, After: time.Second, Doubt: doubt})
		r.EndChunk(r.now)
		last := r.slices[len(r.slices)-1]
		if last.Marks&(chunk.Last|chunk.Idle|chunk.Ended|chunk.Notes) != chunk.Last || last.Marks.Doubt() != want {
			t.Errorf("a doubt of %v gives the marks %b", doubt, last.Marks)
		}
	}
}

// Each picture brings the 12 s of sound before it. The broadcast is off air from 27 s to 46 s.
func TestTheSoundOfALongExposureIsKeptOnlyIfItWasAllOnAir(t *testing.T) {
	for _, why := range []Delay{InTransit, AtSource} {
		r := start(began, 1, usedNumber{})
		for second := 1; second <= 60; second++ {
			switch r.wait(time.Second); {
			case second == 27:
				r.End(r.now)
			case second == 46:
				r.Reopen()
			case second%12 == 0:
				r.Begin(r.now, Start{Keyframe: true, Made: r.now, After: 12 * time.Second, Lead: 12 * time.Second, Delay: why})
				r.Write(r.now, []byte{byte(second)})
				r.EndChunk(r.now)
			}
		}
		if lost, _ := r.TakeLost(); !slices.Equal(r.kept(), []int{12, 24, 60}) || lost != 3+2 {
			t.Errorf("with delay %v, %v are kept, and %d s counted as lost", why, r.kept(), lost)
		}
	}
}

// The run hears of a time off air only when it is over, as after a freeze. Its source has yet to bring that time.
func TestABacklogFromATimeOffAirThatIsOverIsNotKept(t *testing.T) {
	r := start(began, 1, usedNumber{})
	r.sendLate(0, 5, InTransit)
	next := r.now.Add(-12 * time.Second) // the date of second 5
	r.SetOffAir(r.now, offair.Stretches{{From: next.Add(2500 * time.Millisecond), To: next.Add(5500 * time.Millisecond)}})
	r.sendLate(5, 15, InTransit)
	if want := slices.Concat(span(0, 7), span(11, 15)); !slices.Equal(r.kept(), want) {
		t.Errorf("%v are kept", r.kept())
	}
}

// heldThroughAReopening plays a source that is held back by 12 s. The show is ended after its second 4 has gone out, and reopened 20 s later.
// Each second may have waited unread for so much longer than the last.
func heldThroughAReopening(unreadMore time.Duration) *rig {
	r := start(began, 1, usedNumber{})
	for n := range 45 {
		switch n {
		case 5:
			r.End(r.now)
		case 25:
			r.Reopen()
		}
		r.Begin(r.now, Start{Keyframe: true, Made: r.now, Held: 12 * time.Second, Unread: time.Duration(n) * unreadMore, After: time.Second})
		r.Write(r.now, []byte{byte(n)})
		r.wait(time.Second / 2)
		r.EndChunk(r.now)
		r.wait(time.Second / 2)
	}
	return r
}

func TestWhatCameOffAirStaysOffAirThoughItWasHeldUntilAfterAReopening(t *testing.T) {
	r := heldThroughAReopening(0)
	if lost, _ := r.TakeLost(); lost != 12 || !slices.Equal(r.kept(), append(span(0, 5), span(37, 45)...)) {
		t.Errorf("%v are kept, and %d count as lost", r.kept(), lost)
	}
}

func TestWhatMayHaveWaitedInTheEncoderThroughATimeOffAirIsCountedAndNotKept(t *testing.T) {
	r := heldThroughAReopening(time.Second)
	lost, _ := r.TakeLost()
	if lost != 40 || !slices.Equal(r.kept(), span(0, 5)) {
		t.Errorf("%v are kept, and %d count as lost", r.kept(), lost)
	}
}

func TestWhatCameOnAirIsNotDatedOffAir(t *testing.T) {
	r := start(began, 1, usedNumber{}).feedSeconds(1)
	off := offair.Stretch{From: r.now}
	r.End(r.now)
	r.wait(15 * time.Second)
	r.Reopen()
	off.To = r.seenAt
	r.sendLate(0, 5, Unexplained)
	r.sendLate(5, 20, AtSource)
	kept := slices.Concat(r.unshown, r.chunks[1:])
	if len(kept) != 20 || slices.ContainsFunc(kept, func(c *chunk.Chunk) bool { return off.Touches(c.Time, time.Second) }) {
		t.Errorf("%d chunks are kept, and the first is dated %v before the reopening", len(kept), off.To.Sub(kept[0].Time))
	}
}

func TestAChunkThatFallsBehindAcrossTheEndWaitsForItsExplanation(t *testing.T) {
	for why, want := range map[Delay]bool{InTransit: true, AtSource: false, Unexplained: false} {
		r := start(began, 1, usedNumber{}).feedSeconds(1)
		r.cfg.Span = func([]byte) (time.Duration, bool) { return 900 * time.Millisecond, true }
		r.Begin(r.now, Start{Made: r.now, After: time.Second})
		for i := range 5 {
			if r.wait(time.Second); i == 2 {
				r.End(r.now)
			}
			r.Write(r.now, []byte{99})
		}
		r.EndChunk(r.now)
		r.sendLate(0, 1, why)
		r.wait(2 * IdleAfter)
		if got := slices.ContainsFunc(r.unshown, func(c *chunk.Chunk) bool { return c.Bytes()[0] == 99 }); got != want {
			t.Errorf("with delay %v, its being archived is %v", why, got)
		}
	}
}

func TestWhatOnlyMayHaveWaitedSinceATimeOffAirIsNeverDroppedUncounted(t *testing.T) {
	r := start(began, 1, usedNumber{})
	r.End(r.now)
	r.wait(2 * time.Minute)
	r.Reopen()
	r.wait(2 * time.Second)
	r.Begin(r.now, Start{Keyframe: true, Made: r.now, Unread: time.Minute})
	r.Write(r.now, []byte{1})
	r.EndChunk(r.now)
	if lost, _ := r.TakeLost(); lost != 1 || len(r.kept()) > 0 {
		t.Errorf("%v are kept, and %d count as lost", r.kept(), lost)
	}
}
