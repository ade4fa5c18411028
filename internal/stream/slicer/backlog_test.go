package slicer

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// A trouble is a time in which the source's line is slower than usual. Speeds are multiples of the stream's rate.
type trouble struct {
	from, length time.Duration
	speed, usual float64
}

// sourceLine gives a line's speed so long after the start.
type sourceLine interface {
	speedAfter(time.Duration) float64
}

func (l trouble) speedAfter(d time.Duration) float64 {
	if d >= l.from && d < l.from+l.length {
		return l.speed
	}
	return l.usual
}

// recurring is a trouble that comes again as long after its end as it first came after the start.
type recurring trouble

func (l recurring) speedAfter(d time.Duration) float64 {
	return trouble(l).speedAfter(d % (l.from + l.length))
}

// arrival returns when a tenth of a second of the stream is through a line, if it sets out at the given time.
func arrival(line sourceLine, at unit.Instant) unit.Instant {
	for left := 0.1; left > 0; at = at.Add(time.Millisecond) {
		left -= line.speedAfter(at.Sub(began)) / 1000
	}
	return at
}

// send gives the rig so many seconds of a source that queues what its line cannot take, and waits when it is told to.
func (r *rig) send(seconds int, line trouble, timed bool) {
	r.take(seconds, timed, func(made unit.Instant) unit.Instant { return arrival(line, max(r.now, made)) })
}

// take gives the rig each tenth of a second once it has come.
func (r *rig) take(seconds int, timed bool, comes func(made unit.Instant) unit.Instant) {
	for tenth := range 10 * seconds {
		made := began.Add(time.Duration(tenth) * time.Second / 10)
		r.wait(max(0, comes(made).Sub(r.now)))
		if tenth%10 == 0 && timed {
			r.Begin(r.now, Start{Keyframe: true, Made: made, After: time.Second})
		} else if tenth%10 == 0 {
			r.BeginChunk(r.now, true)
		}
		if wait := r.Wait(r.now, usual/10); wait > 0 {
			r.cadence.Delayed()
			r.wait(wait)
		}
		if r.Write(r.now, make([]byte, usual/10)); tenth%10 == 9 {
			r.EndChunk(r.now)
		}
	}
}

func TestEverySecondOfALateSourceIsShownOrArchivedWithItsTrueDate(t *testing.T) {
	const s, seconds = time.Second, 150
	for name, c := range map[string]struct {
		line     trouble
		allShown bool
	}{
		"a short outage":                {trouble{5300 * time.Millisecond, 5 * s, 0, 100}, true},
		"a short one on a narrow line":  {trouble{5 * s, 5 * s, 0, 2}, true},
		"a long one on a narrow line":   {trouble{5 * s, 9 * s, 0, 2}, false},
		"a longer one on a wider line":  {trouble{5500 * time.Millisecond, 50 * s, 0, 4}, false},
		"a line that sags a little":     {trouble{5 * s, 14 * s, 0.7, 100}, true},
		"a line that nearly stops":      {trouble{5 * s, 10 * s, 0.07, 100}, false},
		"a line with very little spare": {trouble{5 * s, 9 * s, 0, 1.2}, true},
	} {
		for _, timed := range []bool{true, false} {
			r := start(began, 1, usedNumber{})
			r.send(seconds, c.line, timed)
			all := slices.Concat(r.chunks, r.unshown)
			if len(all) != seconds || r.Dropped > 0 || c.allShown != (len(r.unshown) == 0) || c.allShown != (r.Late == 0) {
				t.Errorf("%s, timed %v: %d shown, %d only archived, %d dropped", name, timed, len(r.chunks), len(r.unshown), r.Dropped)
			}
			for _, got := range all {
				if late := got.Time.Sub(began) - time.Duration(got.Seq-1)*s; late.Abs() > 200*time.Millisecond {
					t.Errorf("%s, timed %v: chunk %d is dated %v too late", name, timed, got.Seq, late)
					break
				}
			}
			if age := r.now.Sub(r.chunks[len(r.chunks)-1].Time); age > 1200*time.Millisecond {
				t.Errorf("%s, timed %v: the stream is still %v late", name, timed, age)
			}
		}
	}
}

// The origin queues what a sender's line brings, so the wait for its budget does not hold that line up.
func TestASendersDropsCostViewersNothingWhileItsLineCarriesTheStreamOnAverage(t *testing.T) {
	const s, seconds = time.Second, 60
	for line, allShown := range map[recurring]bool{
		{1400 * time.Millisecond, 4 * s, 0, 4}: true, {3100 * time.Millisecond, 4 * s, 0, 4}: true, {8300 * time.Millisecond, 4 * s, 0, 1.5}: true,
		{s, 4 * s, 0, 4}: false, {6 * s, 4 * s, 0, 1.5}: false,
	} {
		r, through := start(began, 1, usedNumber{}), began
		r.take(seconds, true, func(made unit.Instant) unit.Instant {
			through = arrival(line, max(through, made))
			return through
		})
		if len(r.chunks)+len(r.unshown) != seconds || allShown != (len(r.unshown) == 0) {
			t.Errorf("%+v: %d shown, and %d only archived", line, len(r.chunks), len(r.unshown))
		}
	}
}

func TestASourceThatOnlyPausedLosesNothingAndIsSoonOnTime(t *testing.T) {
	for _, over := range []time.Duration{0, time.Second} {
		for _, reconnects := range []bool{false, true} {
			r := start(began, 1, usedNumber{}).feedSeconds(3)
			if r.wait(20 * time.Second); reconnects {
				r.cadence.Connected()
			}
			for i := range 5 {
				at := r.now
				r.feed(usual, over)
				r.wait(time.Second - over)
				if got := r.chunks[len(r.chunks)-1]; got.Seq != uint64(4+i) || (i > 0 || reconnects) && got.Time != at {
					t.Errorf("chunks that take %v, reconnects %v: chunk %d after the pause is number %d, and %v old", over, reconnects, i, got.Seq, at.Sub(got.Time))
				}
			}
		}
	}
}

func TestASourceWithoutTimestampsMayKeepASlowPace(t *testing.T) {
	r := start(began, 1, usedNumber{})
	for i := range 10 {
		r.feed(usual, 0)
		if age := r.now.Sub(r.chunks[i].Time); i > 1 && age > 0 {
			t.Errorf("chunk %d is %v old", i, age)
		}
		r.wait(10 * time.Second)
	}
}

func TestAnEndLeavesAGapAndKeepsNothingThatWasMadeMeanwhile(t *testing.T) {
	for _, sent := range []int{0, 3} {
		r := start(began, 1, usedNumber{}).feedSeconds(2)
		r.End(r.now)
		ended := r.now
		r.feedSeconds(sent).wait(2 * time.Second)
		r.Reopen()
		r.Begin(r.now, Start{Made: r.now.Add(-time.Second), After: time.Second}) // it waited on the source's line
		r.EndChunk(r.now)
		reopened := r.now
		r.cadence.Connected()
		r.feedSeconds(1)
		offAir := func(c *chunk.Chunk) bool { return c.Time >= ended && c.Time < reopened }
		if got := r.seqs(); len(got) != 3 || got[2] <= uint64(3+sent) || slices.ContainsFunc(slices.Concat(r.chunks, r.unshown), offAir) {
			t.Errorf("with %d chunks sent while ended, %v were shown and %d only archived", sent, got, len(r.unshown))
		}
	}
}

func TestTheChunkThatAJumpInterruptsIsArchived(t *testing.T) {
	r := start(began, 1, usedNumber{}).feedSeconds(1)
	r.BeginChunk(r.now, true)
	r.Write(r.now, []byte("wh"))
	r.Shown(r.now, chunk.SliceHeader{Run: 9, Seq: chunk.Number(5, 1), Time: r.now})
	r.Write(r.now, []byte("ole"))
	r.EndChunk(r.now)
	if r.feedSeconds(1); len(r.unshown) != 1 || string(r.unshown[0].Bytes()) != "whole" || r.unshown[0].Seq != r.chunks[1].Seq-1 {
		t.Errorf("%d were archived, and %v shown", len(r.unshown), r.seqs())
	}
}

// Its first chunks are dated by their arrival, so one that waited would leave viewers further from live than they know.
func TestANewConnectionWithAnOldBacklogIsNeverKeptWaiting(t *testing.T) {
	r := start(began, 1, usedNumber{}).feedSeconds(2)
	r.wait(8 * time.Second)
	r.cadence.Connected()
	for i := range 9 {
		r.BeginChunk(r.now, true)
		if wait := r.Wait(r.now, usual); wait > 0 {
			t.Fatalf("chunk %d waits for %v", i, wait)
		}
		r.Write(r.now, make([]byte, usual))
		r.EndChunk(r.now)
	}
	if len(r.chunks)+len(r.unshown) != 11 || r.Late == 0 || r.Dropped > 0 {
		t.Errorf("%d shown, %d only archived, %d dropped", len(r.chunks), len(r.unshown), r.Dropped)
	}
}

func TestAReopeningLeavesAGapEvenIfNothingWasSent(t *testing.T) {
	r := start(began, 1, usedNumber{}).feedSeconds(2)
	r.End(r.now)
	r.wait(5 * time.Second)
	r.Reopen()
	r.cadence.Connected()
	if got := r.feedSeconds(1).seqs(); !slices.Equal(got, []uint64{1, 2, 4}) {
		t.Errorf("got %v", got)
	}
}

// A source at nearly all of the budget cannot catch up, however fast its line is, unless chunks are passed over.
func TestABacklogThatOnlyTheBudgetHoldsIsPassedOver(t *testing.T) {
	const tenth = int(usual*BudgetFactor)/10 - 5
	r := start(began, 1, usedNumber{})
	line := trouble{5 * time.Second, 15 * time.Second, 0, 1.3}
	var through unit.Instant
	for i := range 900 {
		made := began.Add(time.Duration(i) * time.Second / 10)
		through = arrival(line, max(through, made))
		if r.wait(max(0, through.Sub(r.now))); i%10 == 0 {
			r.Begin(r.now, Start{Keyframe: true, Made: made, After: time.Second})
		}
		r.wait(r.Wait(r.now, tenth))
		if r.Write(r.now, make([]byte, tenth)); i%10 == 9 {
			r.EndChunk(r.now)
		}
	}
	if age := r.now.Sub(r.chunks[len(r.chunks)-1].Time); age > oldestBacklog+time.Second || len(r.chunks)+len(r.unshown) != 90 {
		t.Errorf("the stream is %v late, with %d chunks shown and %d only archived", age, len(r.chunks), len(r.unshown))
	}
}

func TestAnExposureThatComesAllAtOnceIsNoBacklog(t *testing.T) {
	const seconds = 10
	r := start(began, 1, usedNumber{}).feedSeconds(1)
	for range 3 {
		made := r.now
		r.wait(seconds * time.Second)
		for i := range seconds {
			r.Begin(r.now, Start{Keyframe: true, Made: made.Add(time.Duration(i) * time.Second), After: time.Second, Burst: seconds * time.Second})
			r.Write(r.now, make([]byte, usual/10))
			r.EndChunk(r.now)
		}
	}
	if len(r.chunks) != 1+3*seconds {
		t.Errorf("%d chunks were shown, and %d only archived", len(r.chunks), len(r.unshown))
	}
}

// The replay puts chunks that were shown next to those that were not, so both must be on one timeline.
func TestChunksAreRetimedWhetherOrNotTheyAreShown(t *testing.T) {
	r := start(began, 1, usedNumber{})
	r.cfg.Retime = func(part []byte, first bool, _ *chunk.Header) []byte {
		if first {
			return []byte("F")
		}
		return []byte("N")
	}
	for _, hidden := range []bool{false, true} {
		r.now = r.now.Add(time.Second)
		if r.BeginChunk(r.now, true); hidden {
			r.hide()
		}
		r.Write(r.now, []byte("a"))
		r.Write(r.now, []byte("b"))
		r.EndChunk(r.now)
	}
	if len(r.chunks) != 1 || len(r.unshown) != 1 || string(r.chunks[0].Bytes()) != "FN" || string(r.unshown[0].Bytes()) != "FN" {
		t.Errorf("it showed %v, and archived %v", r.chunks, r.unshown)
	}
}

func TestACutToALateTelescopeHidesNothing(t *testing.T) {
	r := start(began, 1, usedNumber{})
	write := func(late, length time.Duration, isBreak bool) {
		r.Begin(r.now, Start{Keyframe: true, Break: isBreak, Made: r.now.Add(-late), After: time.Second})
		r.Write(r.now, make([]byte, usual/10))
		r.wait(length)
		r.EndChunk(r.now)
	}
	write(0, time.Second, false)
	write(0, 300*time.Millisecond, false) // the cut ends it short
	write(11*time.Second, time.Second, true)
	write(11*time.Second, time.Second, false)
	if len(r.chunks) != 4 {
		t.Errorf("%d chunks are shown, and %d only archived", len(r.chunks), len(r.unshown))
	}
}
