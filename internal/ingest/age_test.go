package ingest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/lab/knownbug"
)

// rush sends n seconds of pictures, each of which takes the given time on the line.
func (c *camera) rush(t testing.TB, seconds int, each time.Duration) {
	for i := range 30 * seconds {
		if err := c.shoot(i%30 == 0, 0); err != nil {
			t.Fatal(err)
		}
		c.dts += frame
		time.Sleep(each)
	}
}

func TestABacklogIsDatedByItsTimestamps(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			c := r.camera("a")
			c.film(t, 90, 30)
			if time.Sleep(12 * time.Second); reconnects {
				dts := c.dts
				c = r.camera("b")
				c.dts, c.pace.reconnects = dts, true
			}
			c.rush(t, 24, frame.Duration()/2)
			c.film(t, 60, 30)
			for i, m := range r.made() {
				if late := m.start.Made.Sub(began) - time.Duration(i)*time.Second; late.Abs() > 10*time.Millisecond || m.start.Early {
					t.Fatalf("reconnects %v: chunk %d is dated %v too late, and early is %v", reconnects, i, late, m.start.Early)
				}
			}
		})
	}
}

func TestAnEncoderWhoseClockPausedIsSoonOnTimeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		c.film(t, 90, 30)
		time.Sleep(12 * time.Second)
		c.film(t, 300, 30)
		for i, m := range r.made()[3+steadySeconds+1:] {
			if age := m.began.Sub(m.start.Made); age > 10*time.Millisecond {
				t.Errorf("chunk %d is %v old", i, age)
			}
		}
	})
}

// The replay takes a leap in the dates for a long exposure, unless it is at a break.
func TestTheDatesLeapOverAPauseOfTheClockAtABreak(t *testing.T) {
	for _, gop := range []int{30, 60, 250} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			c := r.camera("a")
			c.film(t, 100, gop)
			time.Sleep(12 * time.Second)
			c.film(t, 600, gop)
			chunks, leaps := r.made(), 0
			for i, m := range chunks[1:] {
				if leap := m.start.Made.Sub(chunks[i].start.Made); leap > 1500*time.Millisecond {
					if leaps++; !m.start.Break {
						t.Errorf("a keyframe every %d: chunk %d is dated %v after the last, and is no break", gop, i+1, leap)
					}
				}
			}
			if leaps != 1 {
				t.Errorf("a keyframe every %d: the dates leap %d times", gop, leaps)
			}
		})
	}
}

func TestAnEncoderThatConnectsWithAQueueDoesNotStayLate(t *testing.T) {
	for first, want := range map[media.Ticks]time.Duration{0: 4 * time.Second, 100 * media.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			c, began := newRig(t).camera("a"), time.Now()
			c.pace.reconnects, c.dts = true, first
			if c.rush(t, 6, 0); (time.Since(began) - want).Abs() > 100*time.Millisecond {
				t.Errorf("six seconds from %v on took %v, and not %v", first.Duration(), time.Since(began), want)
			}
		})
	}
}

// A trip is how a camera's pictures reach the origin. Speeds are multiples of real time, or of the stream's rate.
type trip struct {
	clock, line float64
	stall       time.Duration // of the line, after 10 s
	even        bool          // the pictures are all of one size
	originHolds bool          // the line is the origin's own budget
}

// misdating returns how much later than they were made the pictures are dated, at the least and the most, in five minutes.
func (tr trip) misdating() (least, most time.Duration) {
	var c sourceClock
	began := time.Unix(1e9, 0)
	free, jitter := began, rand.New(rand.NewPCG(1, 2))
	for n := range 30 * 300 {
		size := 1000
		if !tr.even && n%60 == 0 {
			size = 12800
		} else if !tr.even {
			size = 800
		}
		dts := media.Ticks(n) * frame
		made := began.Add(time.Duration(float64(dts.Duration()) / tr.clock))
		if free.Before(made) {
			free = made
		}
		if n == 300 {
			free = free.Add(tr.stall)
		}
		arrived := free
		if free = free.Add(time.Duration(float64(size) / 30000 / tr.line * 1e9)); !tr.originHolds {
			arrived = free.Add(time.Duration(jitter.IntN(10)) * time.Millisecond)
		}
		dated, _ := c.date(arrived, media.Frame{DTS: dts, IDR: n%60 == 0, Data: make([]byte, size)}, n == 0)
		wrong := dated.Sub(made)
		if least, most = min(least, wrong), max(most, wrong); tr.originHolds {
			c.arrivals.passedOn(free)
		}
	}
	return least, most
}

func TestASlowClockIsToldFromABacklog(t *testing.T) {
	for name, tr := range map[string]trip{
		"29 pictures stamped as 30":         {clock: 29. / 30, line: 10},
		"27.5 stamped as 30":                {clock: 27.5 / 30, line: 3},
		"a slow clock and a stall":          {clock: 29. / 30, line: 3, stall: 12 * time.Second},
		"a line that is a little too slow":  {clock: 1, line: 0.96},
		"the same with even pictures":       {clock: 1, line: 0.96, even: true},
		"a backlog on a line that is full":  {clock: 1, line: 1.005, stall: 12 * time.Second},
		"a backlog that the origin holds":   {clock: 1, line: 1.005, stall: 12 * time.Second, even: true, originHolds: true},
		"an encoder that cannot keep up":    {clock: 1, line: 0.7},
		"a sound clock on a line with room": {clock: 1, line: 1.2},
	} {
		if least, most := tr.misdating(); least < -time.Second || most > time.Second {
			t.Errorf("%s: pictures are dated from %v to %v too late", name, least, most)
		}
	}
}

func TestALiveCameraWithAFastClockIsDatedTruly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t), time.Now()
		c := r.camera("a")
		for i := range 30 * 80 { // 30 pictures a second, stamped as 25
			time.Sleep(time.Until(began.Add(time.Duration(i) * frame.Duration())))
			c.dts = media.Ticks(i) * media.Second / 25
			c.shoot(i%25 == 0, 0)
		}
		r.wantWarning(codeFast)
		chunks := r.made()
		var seen error
		if late := chunks[len(chunks)-1].start.Made.Sub(began) - 80*time.Second; late > 8*time.Second {
			seen = fmt.Errorf("after 80 s, pictures are dated %v too late", late)
		}
		knownbug.Open(t, "A live camera whose timestamps run fast is held back like a file, so its picture gets ever older while viewers say live.", seen)
	})
}

func TestAFileIsNotTakenForAFastCamera(t *testing.T) {
	mustPipeIn(t, encode(t, good+"-t 8")).wantNoWarning(codeFast)
}
