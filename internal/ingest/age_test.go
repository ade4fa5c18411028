package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/slicer"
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
				c.dts, c.reconnects = dts, true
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
			c.reconnects, c.dts = true, first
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
	foundInS    int           // how long that may take to be found, if not 7 s
	still       bool          // a keyframe each second has nearly all of the bytes
	even        bool          // the pictures are all of one size
	originHolds bool          // the line is the origin's own budget
}

// misdating returns how much later than they were made the pictures are dated, at the least and the most, in five minutes.
// It leaves out the time after a pause in which that is found.
func (tr trip) misdating() (least, most time.Duration) {
	tr.run(func(n int, wrong time.Duration, _ *sourceClock, _ slicer.Delay) {
		if tr.pause == 0 || n < 300 || n >= 300+30*cmp.Or(tr.foundInS, 7) {
			least, most = min(least, wrong), max(most, wrong)
		}
	})
	return least, most
}

// run dates five minutes of pictures, and tells of each how much later than it was made that is.
func (tr trip) run(each func(n int, wrong time.Duration, c *sourceClock, why slicer.Delay)) {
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
		dated, resumes := c.date(arrived, arrived, media.Frame{DTS: dts, IDR: n%gop == 0, Data: make([]byte, size)}, n == 0, 0)
		if each(n, dated.Sub(made), &c, c.delay(arrived, resumes)); tr.originHolds {
			c.arrivals.passedOn(free)
		}
	}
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

// pipeAt pipes in a stream of 25 pictures a second at that many times real time. It drops none, as an encoder's queue does not.
func pipeAt(r *rig, stream []byte, seconds int, speed float64) error {
	from, to := io.Pipe()
	defer from.Close()
	go func() {
		defer to.Close()
		began, parts := time.Now(), seconds*25
		for i := range parts {
			time.Sleep(time.Until(began.Add(time.Duration(float64(i) / 25 / speed * 1e9))))
			to.Write(stream[len(stream)*i/parts : len(stream)*(i+1)/parts])
		}
	}()
	return r.ReadTS(r.t.Context(), from)
}

// oldest returns the earliest time at which viewers take the chunk to have been made.
func (m made) oldest() time.Time { return m.start.Made.Add(-m.start.Doubt) }

func TestTheAgeOfAFastCamerasPicturesIsToldInFull(t *testing.T) {
	stream := encode(t, "-f lavfi -i testsrc2=s=160x90:r=25 "+x264+"-g 25 -sc_threshold 0 -t 100")
	for _, speed := range []float64{1.05, 30. / 25, 1.4, 2, 3, 10} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			send := func() error { return pipeAt(r, stream, 100, speed) }
			if speed >= 2 { // an even flow of bytes that gains so fast is a queue on a line
				send = func() error { return pipePictures(r, stream, func(stamp float64) float64 { return stamp / speed }) }
			}
			if err := send(); err != nil {
				t.Fatal(err)
			}
			r.wantWarning(codeFast)
			for i, m := range r.made() {
				late := m.oldest().Sub(began).Seconds() - float64(i)/speed
				if math.Abs(late) > 1.5 || m.start.Held != m.start.Doubt || m.start.Delay != slicer.InTransit || m.start.Early && (speed < 2 || i > 5) {
					t.Fatalf("at %.2f times real time, chunk %d passes for %.1f s younger than it is: %+v", speed, i, late, m.start)
				}
			}
			if len(r.made()) != 100 || r.Lost() != 0 {
				t.Errorf("%d chunks were made, and %v is lost", len(r.made()), r.Lost())
			}
		})
	}
}

// pipePictures pipes in a stream of 25 pictures a second, each whole, at the times that at gives for their stamps.
func pipePictures(r *rig, stream []byte, at func(stamp float64) float64) error {
	from, to := io.Pipe()
	defer from.Close()
	go func() {
		defer to.Close()
		began, pictures := time.Now(), 0
		for packet := range slices.Chunk(stream, 188) {
			if packet[1] == 0x41 && packet[2] == 0 { // a picture begins in ffmpeg's first track
				time.Sleep(time.Until(began.Add(time.Duration(at(float64(pictures)/25) * 1e9))))
				pictures++
			}
			to.Write(packet)
		}
	}()
	return r.ReadTS(r.t.Context(), from)
}

func TestAHoldCountsAsAgeHoweverThePicturesCome(t *testing.T) {
	stream := encode(t, "-f lavfi -i testsrc2=s=160x90:r=25 "+x264+"-g 25 -sc_threshold 0 -t 40")
	for name, at := range map[string]func(stamp float64) float64{
		"in real time":            func(s float64) float64 { return s },
		"1.5 times":               func(s float64) float64 { return s / 1.5 },
		"60 stamped as 25":        func(s float64) float64 { return s / 2.4 },
		"late by up to 12 ms":     func(s float64) float64 { return s/2 + math.Mod(math.Round(s*25), 5)*0.003 },
		"at a pace that wavers":   func(s float64) float64 { return s/2 + 0.2*math.Sin(2*s) },
		"evenly and then at once": func(s float64) float64 { return min(s, 6) / 2 },
		"ten times":               func(s float64) float64 { return s / 10 },
	} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			if err := pipePictures(r, stream, at); err != nil {
				t.Fatal(err)
			}
			for i, m := range r.made() {
				if wrong := m.oldest().Sub(began).Seconds() - at(float64(i)); math.Abs(wrong) > 0.1 {
					t.Fatalf("%s: chunk %d passes for %.1f s younger than it is", name, i, wrong)
				}
			}
			// The replay takes the length of a chunk from the dates.
			first, last := r.made()[0], r.made()[39]
			if took := last.start.Made.Sub(first.start.Made); took < 36*time.Second || r.Lost() != 0 {
				t.Errorf("%s: 39 s were played in %v, and %v is lost", name, took, r.Lost())
			}
		})
	}
}

func TestARecordingGetsNoOlderByWaiting(t *testing.T) {
	stream := encode(t, good+"-t 12")
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		if err := r.PlayRecording(t.Context(), bytes.NewReader(stream)); err != nil {
			t.Fatal(err)
		}
		r.wantNoWarning(codeFast)
		if last := r.made()[11]; last.began.Sub(last.oldest()) > 0 {
			t.Errorf("its last second is %v old", last.began.Sub(last.oldest()))
		}
	})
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
	for _, line := range []float64{1.1, 1.05, 1.02} {
		for _, still := range []bool{false, true} {
			tr := trip{clock: 1, line: line, still: still, pause: 12 * time.Second, foundInS: 20}
			if least, most := tr.misdating(); least < -time.Second || most > 1100*time.Millisecond {
				t.Errorf("%+v: pictures are dated from %v to %v too late", tr, least, most)
			}
		}
	}
}

// An end or a reopening goes by a chunk's date only if it was held up in transit, and by its arrival only if the clock lost the time.
func TestLatenessIsExplainedTrulyOrNotAtAll(t *testing.T) {
	const late = 12 * time.Second
	for tr, want := range map[trip]slicer.Delay{
		{clock: 1, line: 3, stall: late}:                                slicer.InTransit,
		{clock: 1, line: 1.1, stall: late}:                              slicer.InTransit,
		{clock: 1, line: 1.005, stall: late}:                            slicer.InTransit,
		{clock: 1, line: 1, stall: late, even: true, originHolds: true}: slicer.InTransit,
		{clock: 1, line: 0.9}:                                           slicer.InTransit,
		{clock: 1, line: 3, pause: late}:                                slicer.AtSource,
		{clock: 1, line: 1.05, pause: late}:                             slicer.AtSource,
		{clock: 1, line: 1.05, pause: late, still: true}:                slicer.AtSource,
		{clock: 0.8, line: 3}:                                           slicer.AtSource,
	} {
		unexplained := 0
		tr.run(func(n int, wrong time.Duration, _ *sourceClock, why slicer.Delay) {
			if unexplained++; why != slicer.Unexplained {
				unexplained = 0
			}
			if unexplained == 30*24 || why == slicer.InTransit && wrong < -slicer.UsualDelay || why == slicer.AtSource && want != why {
				t.Fatalf("%+v: picture %d is dated %v too late, and its delay is %v", tr, n, wrong, why)
			}
		})
	}
}

func TestAnEncoderThatQueuesItsInputDoesNotPassForLive(t *testing.T) {
	for _, speed := range []float64{0.9, 0.92, 0.96, 0.98, 0.99} {
		trip{clock: speed, line: 5}.run(func(n int, wrong time.Duration, c *sourceClock, _ slicer.Delay) {
			// The trip's pictures were made as they came. If they queued instead, they were made at their timestamps.
			queued := time.Duration(float64(n) / 30 * (1/speed - 1) * 1e9)
			if unseen := queued + wrong - c.drift; unseen.Abs() > 500*time.Millisecond {
				t.Fatalf("at %g times real time, picture %d may be %v older than its date and its doubt say", speed, n, unseen)
			}
		})
	}
}

func TestViewersOfACameraWithASlowClockStayLive(t *testing.T) {
	var seen error
	trip{clock: 29. / 30, line: 10}.run(func(_ int, _ time.Duration, c *sourceClock, _ slicer.Delay) {
		if c.drift > 8*time.Second {
			seen = fmt.Errorf("fresh pictures have a doubt of %v", c.drift)
		}
	})
	knownbug.Open(t, "If a camera's clock runs slow, viewers come to say that they are behind, though the picture is fresh.", seen)
}

func TestShortPausesOfACameraLeaveNoDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		for range 20 {
			c.film(t, 1800, 30)
			time.Sleep(700 * time.Millisecond)
		}
		if chunks := r.made(); chunks[len(chunks)-1].start.Doubt > time.Second {
			t.Errorf("the doubt is %v", chunks[len(chunks)-1].start.Doubt)
		}
	})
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
			if chunks := r.made(); (chunks[len(chunks)-1].start.Doubt > driftWarnedOf) != (percent < 100) {
				t.Errorf("at %d%%, the doubt is %v", percent, chunks[len(chunks)-1].start.Doubt)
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
	clock.date(now, now, media.Frame{DTS: 3 * 3600 * 30 * frame, IDR: true}, true, 0)
	if clock.date(now.Add(time.Second), now.Add(time.Second), media.Frame{IDR: true}, true, 0); clock.drift != 0 {
		t.Errorf("its drift is %v", clock.drift)
	}
}
