package ingest

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
)

// noticeable is the most by which a date may be wrong.
const noticeable = 300 * time.Millisecond

// filmOf returns 25 pictures a second, whose timestamps begin at some second.
func filmOf(t *testing.T, seconds, firstStamp int) []byte {
	return encode(t, fmt.Sprintf("-f lavfi -i testsrc2=s=160x90:r=25 %s-bf 0 -g 25 -sc_threshold 0 -t %d -output_ts_offset %d", x264, seconds, firstStamp))
}

// connect plays an encoder on a network. at says how many seconds from now each of its seconds arrives, and is negative for one that never does.
func (r *rig) connect(telescope string, film []byte, at func(second float64) float64) {
	from, to := io.Pipe()
	defer from.Close()
	go func() {
		defer to.Close()
		began, pictures, arrives := time.Now(), 0, 0.0
		for packet := range slices.Chunk(film, 188) {
			isVideo := packet[1]&0x1f == 1 && packet[2] == 0
			if isVideo && packet[1]&0x40 != 0 {
				arrives = at(float64(pictures) / 25)
				time.Sleep(time.Until(began.Add(time.Duration(arrives * 1e9))))
				pictures++
			}
			if !isVideo || arrives >= 0 {
				to.Write(packet)
			}
		}
	}()
	in, _ := r.named(telescope)
	s := in.newSession(r.t.Context(), source{"SRT", telescope}, func() { from.Close() })
	s.reconnects = true
	s.readTS(from)
}

// draining is the line of an encoder that connects with a queue, and sends at some multiple of real time until that is gone.
func draining(queued, speed float64) func(float64) float64 {
	return func(second float64) float64 { return max(second/speed, second-queued) }
}

func TestAQueueIsDatedByTheVideoBehindIt(t *testing.T) {
	t.Parallel()
	const queued = 12
	fresh, running := filmOf(t, 40, 0), filmOf(t, 40, 100)
	for name, tc := range map[string]struct {
		film []byte
		at   func(float64) float64
	}{
		"all at once":                {running, draining(queued, 1e6)},
		"from its very first":        {fresh, draining(queued, 20)},
		"at twice real time":         {running, draining(queued, 2)},
		"at one and a half times":    {running, draining(queued, 1.5)},
		"with a stall in its middle": {running, func(s float64) float64 { return max(s/20+1.2*min(1, float64(int(s/6))), s-queued) }},
		"after a slow start":         {running, func(s float64) float64 { return max(min(2*s, 1.2+s/10), s-queued) }},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			r.connect("", tc.film, tc.at)
			for i, m := range r.made() {
				off := m.start.Made.Sub(began.Add(time.Duration(i-queued) * time.Second))
				if off.Abs() > noticeable || m.start.Doubt > noticeable || m.start.Delay != slicer.InTransit || i == 0 && m.start.Behind < queued*time.Second {
					t.Fatalf("%s: second %d is dated %v too late: %+v", name, i, off, m.start)
				}
			}
			if last := r.made()[39]; last.began.Sub(last.start.Made) > noticeable {
				t.Errorf("%s: its last second goes out %v old", name, last.began.Sub(last.start.Made))
			}
		})
	}
}

func TestAQueueThatCannotBeAwaitedPassesForNoYoungerThanItIs(t *testing.T) {
	t.Parallel()
	const queued = 10
	fresh, running := filmOf(t, 70, 0), filmOf(t, 70, 100)
	for name, tc := range map[string]struct {
		film  []byte
		speed float64
	}{"a line with little to spare": {running, 1.25}, "from its very first, at twice real time": {fresh, 2}} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			r.connect("", tc.film, draining(queued, tc.speed))
			for i, m := range r.made() {
				st, made := m.start, began.Add(time.Duration(i-queued)*time.Second)
				if m.oldest().Sub(made) > noticeable || st.Made.Add(-st.Held-st.Unread).Sub(made) > noticeable {
					t.Fatalf("%s: second %d passes for %v younger than it is: %+v", name, i, m.oldest().Sub(made), st)
				}
			}
			if last := r.made()[69]; last.began.Sub(last.oldest()) > harmlessHold {
				t.Errorf("%s: its last second may be %v old", name, last.began.Sub(last.oldest()))
			}
		})
	}
}

func TestACameraWhoseClockIsALittleFastHasNoQueue(t *testing.T) {
	t.Parallel()
	evenSizes := encode(t, "-f lavfi -i color=s=32x32:r=25 "+x264+"-g 1 -t 60")
	for _, film := range [][]byte{filmOf(t, 60, 0), filmOf(t, 60, 100), evenSizes} {
		for _, speed := range []float64{1.02, 1.1} {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				r.connect("", film, func(second float64) float64 { return second / speed })
				for i, m := range r.made() {
					if m.start.Unread > noticeable {
						t.Fatalf("at %.2f times real time, second %d may be from a queue: %+v", speed, i, m.start)
					}
				}
			})
		}
	}
}

// overALine is draining for a line that carries a film's bytes at some multiple of their rate.
func overALine(film []byte, queued, speed float64) func(float64) float64 {
	var starts []float64 // of the pictures, in bytes
	for i, packet := range slices.Collect(slices.Chunk(film, 188)) {
		if packet[1]&0x5f == 0x41 && packet[2] == 0 {
			starts = append(starts, float64(188*i))
		}
	}
	rate := speed * float64(len(film)) * 25 / float64(len(starts))
	return func(second float64) float64 {
		return max(starts[min(len(starts)-1, int(second*25+0.5))]/rate, second-queued)
	}
}

func TestAQueueOnALineWithLittleToSpareIsNotTakenForAFastCamera(t *testing.T) {
	t.Parallel()
	const queued = 10
	film := filmOf(t, 40, 100)
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t), time.Now()
		r.connect("", film, overALine(film, queued, 1.1))
		if last := r.made()[39]; last.oldest().After(began.Add((39 - queued) * time.Second)) {
			t.Errorf("its last second passes for younger than it is: %+v", last.start)
		}
	})
}

func TestAQueueThatDrainsSlowlyThroughAPipePassesForNoYoungerThanItIs(t *testing.T) {
	t.Parallel()
	const queued = 12
	film := filmOf(t, 50, 0)
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t), time.Now()
		if err := pipePictures(r, film, overALine(film, queued, 2)); err != nil {
			t.Fatal(err)
		}
		for i, m := range r.made() {
			if younger := m.oldest().Sub(began.Add(time.Duration(i-queued) * time.Second)); younger > noticeable {
				t.Fatalf("second %d passes for %v younger than it is: %+v", i, younger, m.start)
			}
		}
		if last := r.made()[49]; last.began.Sub(last.oldest()) > harmlessHold {
			t.Errorf("its last second may be %v old", last.began.Sub(last.oldest()))
		}
	})
}

func TestASlowQueueOfAnEncoderThatWasHereBeforeIsInNoDoubt(t *testing.T) {
	t.Parallel()
	before, after := filmOf(t, 5, 95), filmOf(t, 40, 100)
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t), time.Now()
		r.connect("", before, draining(0, 1))
		time.Sleep(10 * time.Second)
		r.connect("", after, draining(10, 1.2))
		for i, m := range r.made() {
			if off := m.start.Made.Sub(began.Add(time.Duration(i) * time.Second)); off.Abs() > noticeable || m.start.Doubt > noticeable {
				t.Fatalf("second %d is dated %v too late: %+v", i, off, m.start)
			}
		}
	})
}

func TestTheFirstPicturesOfAHeadStartPassForNoYoungerThanTheyAre(t *testing.T) {
	t.Parallel()
	const ahead = 12
	film := filmOf(t, 21, 0)
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		if err := pipePictures(r, film, func(stamp float64) float64 { return max(0, stamp-ahead) }); err != nil {
			t.Fatal(err)
		}
		if first := r.made()[0]; first.began.Sub(first.oldest()) < ahead*time.Second {
			t.Errorf("a second that is %d s old passes for %v old", ahead, first.began.Sub(first.oldest()))
		}
	})
}

func TestTheFirstSecondOfAnEncoderWithNoQueueIsWholeInTime(t *testing.T) {
	t.Parallel()
	for _, film := range [][]byte{filmOf(t, 3, 0), filmOf(t, 3, 100)} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			r.connect("", film, func(s float64) float64 { return s + 0.015*float64(int(s*25)%3) })
			if first := r.made()[0]; first.ended.Sub(began) > 1100*time.Millisecond || first.start.Made.Sub(began).Abs() > noticeable || first.start.Doubt > 0 {
				t.Errorf("it is whole after %v: %+v", first.ended.Sub(began), first.start)
			}
		})
	}
}

// outage is a line that drops between two times. It then brings its queue, or has lost it.
func outage(from, to float64, queues bool) func(float64) float64 {
	return func(second float64) float64 {
		if second < from || second >= to {
			return second
		} else if queues {
			return to
		}
		return -1
	}
}

// twoTelescopes plays east, which is on air, and west. It returns the dates of the show's seconds, and of those that were offered late.
func twoTelescopes(t *testing.T, films [2][]byte, east, west func(float64) float64) (r *rig, shown, late []time.Duration) {
	r, began := newRig(t), time.Now()
	r.AddTelescope("east")
	r.AddTelescope("west")
	r.switcher.late = func(s sent.Second, chunk []byte, archived func()) {
		if c, err := media.Parse(chunk); err != nil || c.Settings == nil || len(c.Video) != int(s.Pictures) {
			t.Errorf("the late second %+v cannot be played: %v", s, err)
		}
		late = append(late, s.Made.Sub(began))
		archived()
	}
	var encoders sync.WaitGroup
	encoders.Go(func() { r.connect("east", films[0], east) })
	time.Sleep(300 * time.Millisecond)
	r.connect("west", films[1], west)
	encoders.Wait()
	for _, m := range r.made() {
		shown = append(shown, m.start.Made.Sub(began))
	}
	return r, shown, late
}

func TestTheQueuesOfTwoTelescopesCoverTheirOutageOnce(t *testing.T) {
	t.Parallel()
	film, short := filmOf(t, 40, 0), filmOf(t, 17, 0)
	never := func(s float64) float64 { return s }
	for name, tc := range map[string]struct {
		westFilm   []byte
		east, west func(float64) float64
	}{
		"both return together":                {film, outage(5, 17, true), outage(5, 17, true)},
		"west stands in with its queue":       {film, outage(5, 27, true), outage(5, 17, true)},
		"east's queue comes after west's cut": {film, outage(5, 27, true), outage(5, 17, false)},
		"only west has a queue":               {film, outage(5, 18, false), outage(5, 17, true)},
		"west leaves after its queue":         {short, outage(5, 18, false), outage(5, 17, true)},
		"east returns as its stand-in stops":  {short, outage(5, 18, true), never},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, shown, late := twoTelescopes(t, [2][]byte{film, tc.westFilm}, tc.east, tc.west)
			for i := 1; i < len(shown); i++ {
				if back := shown[i-1] - shown[i]; back > time.Second {
					t.Errorf("%s: the show steps back by %v at %v", name, back, shown[i-1])
				}
			}
			all := slices.Sorted(slices.Values(slices.Concat(shown, late)))
			for i := 1; i < len(all); i++ {
				if all[i]-all[i-1] > 2*time.Second {
					t.Errorf("%s: nothing is kept from %v to %v", name, all[i-1], all[i])
				}
			}
			if len(all) < 39 || len(all) > 44 || r.Lost() > time.Second {
				t.Errorf("%s: %d seconds of 40 are kept, and %v count as lost", name, len(all), r.Lost())
			}
		})
	}
}
