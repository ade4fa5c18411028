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
	pause       time.Duration // of the camera and its clock, after 10 s
	still       bool          // a keyframe each second has nearly all of the bytes
	even        bool          // the pictures are all of one size
	originHolds bool          // the line is the origin's own budget
}

// misdating returns how much later than they were made the pictures are dated, at the least and the most, in five minutes.
// It leaves out the 7 s after a pause, in which that is found.
func (tr trip) misdating() (least, most time.Duration) {
	var c sourceClock
	began := time.Unix(1e9, 0)
	free, jitter := began, rand.New(rand.NewPCG(1, 2))
	gop := 60
	if tr.still {
		gop = 30
	}
	for n := range 30 * 300 {
		size := 1000
		if tr.still {
			size = 20
			if n%gop == 0 {
				size = 30000 - (gop-1)*size
			}
		} else if !tr.even && n%gop == 0 {
			size = 12800
		} else if !tr.even {
			size = 800
		}
		dts := media.Ticks(n) * frame
		made := began.Add(time.Duration(float64(dts.Duration()) / tr.clock))
		if n >= 300 {
			made = made.Add(tr.pause)
		}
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
		dated, _ := c.date(arrived, media.Frame{DTS: dts, IDR: n%gop == 0, Data: make([]byte, size)}, n == 0)
		wrong := dated.Sub(made)
		if tr.pause > 0 && n >= 300 && n < 300+7*30 {
			wrong = 0
		}
		if least, most = min(least, wrong), max(most, wrong); tr.originHolds {
			c.arrivals.passedOn(free)
		}
	}
	return least, most
}

func TestASlowClockIsToldFromABacklog(t *testing.T) {
	for name, tr := range map[string]trip{
		"a pause, with 15% to spare":        {clock: 1, line: 1.15, pause: 12 * time.Second},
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

// A still, detailed picture has nearly all of its bytes in its keyframes, which keep a modest line busy for most of each second.
func TestAClockIsToldFromABacklogWhenKeyframesFillMostOfTheLine(t *testing.T) {
	for name, tr := range map[string]trip{
		"a pause, with 40% to spare":       {clock: 1, line: 1.4, pause: 12 * time.Second},
		"a pause, with 20% to spare":       {clock: 1, line: 1.2, pause: 12 * time.Second},
		"a slow clock":                     {clock: 29. / 30, line: 1.4},
		"a backlog on a line that is full": {clock: 1, line: 1.005, stall: 12 * time.Second},
		"a line that is a little too slow": {clock: 1, line: 0.96},
	} {
		tr.still = true
		// The first keyframe is dated by its arrival, and is up to 1.03 s on the line.
		if least, most := tr.misdating(); least < -time.Second || most > 1100*time.Millisecond {
			t.Errorf("%s: pictures are dated from %v to %v too late", name, least, most)
		}
	}
}

func TestACutToATelescopeThatHasSlowedDownIsMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("main")
		c.film(t, 30, 30)
		b := r.telescope("b", 30)
		r.Prefer("b")
		c.film(t, 60, 30)
		c.rush(t, 2, 3*frame.Duration())
		before := r.OnAir()
		r.Prefer("")
		c.rush(t, 1, 3*frame.Duration())
		if before != "b" || r.OnAir() != "" {
			t.Errorf("%q was on air before the cut, and %q is after it", before, r.OnAir())
		}
		r.finishTelescopes(b)
	})
}

func TestAPauseOnALineThatIsNearlyFullIsForgiven(t *testing.T) {
	var seen error
	if least, _ := (trip{clock: 1, line: 1.05, pause: 12 * time.Second}).misdating(); least < -time.Second {
		seen = fmt.Errorf("pictures are dated %v too early", -least)
	}
	knownbug.Open(t, "If a camera's timestamps pause while its line has a tenth or less to spare, viewers can go on saying that they are behind.", seen)
}

func TestAnEncoderThatQueuesItsInputIsDatedTruly(t *testing.T) {
	var c sourceClock
	var seen error
	began := time.Unix(1e9, 0)
	for n := range 30 * 120 {
		dts, size := media.Ticks(n)*frame, 800
		if n%60 == 0 {
			size = 12800
		}
		dated, _ := c.date(began.Add(dts.Duration()/92*100), media.Frame{DTS: dts, IDR: n%60 == 0, Data: make([]byte, size)}, n == 0)
		if late := dated.Sub(began) - dts.Duration(); late > 8*time.Second {
			seen = fmt.Errorf("pictures are dated %v too late", late)
		}
	}
	knownbug.Open(t, "An encoder that queues its input and works at 90 to 99% of real time passes for live, while its picture gets ever older.", seen)
}

func TestAnEncoderThatKeepsLosingTimeIsWarnedOf(t *testing.T) {
	for _, percent := range []time.Duration{92, 98, 100} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			c := r.camera("a")
			c.film(t, 90, 30)
			time.Sleep(12 * time.Second) // a pause is no drift
			for i := range 30 * 240 {
				if err := c.shoot(i%30 == 0, 0); err != nil {
					t.Fatal(err)
				}
				c.dts += frame
				time.Sleep(frame.Duration() * 100 / percent)
			}
			if percent < 100 {
				r.wantWarning(codeDrift)
			} else {
				r.wantNoWarning(codeDrift)
			}
		})
	}
}

func TestAnEncoderThatStartsAgainFromZeroHasNoDrift(t *testing.T) {
	var clock sourceClock
	now := time.Unix(1e9, 0)
	clock.date(now, media.Frame{DTS: 3 * 3600 * 30 * frame, IDR: true}, true)
	if clock.date(now.Add(time.Second), media.Frame{IDR: true}, true); clock.drift != 0 {
		t.Errorf("its drift is %v", clock.drift)
	}
}
