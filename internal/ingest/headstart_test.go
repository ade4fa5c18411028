package ingest

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestALiveEncoderWithAHeadStartCatchesUp(t *testing.T) {
	stream := encode(t, "-f lavfi -i testsrc2=s=160x90:r=25 "+x264+"-g 25 -sc_threshold 0 -t 61")
	for name, at := range map[string]func(stamp float64) float64{
		"it has probed its input for 5 s":  func(s float64) float64 { return max(0, s-5) },
		"and for 12 s, on a jittery line":  func(s float64) float64 { return max(0, s-12) + 0.1*math.Abs(math.Sin(3*max(0, s-12))) },
		"it passes on segments of 6 s":     func(s float64) float64 { return max(0, 6*math.Floor(s/6)-12) },
		"it repeats each exposure of 10 s": func(s float64) float64 { return 10 * math.Floor(s/10) },
	} {
		var r *rig
		synctest.Test(t, func(t *testing.T) {
			r = newRig(t)
			if err := pipePictures(r, stream, at); err != nil {
				t.Fatal(err)
			}
			if last := r.made()[60]; last.began.Sub(last.oldest()) > harmlessHold {
				t.Errorf("%s: its last second goes out %v old", name, last.began.Sub(last.oldest()))
			}
			if at(6) > 0 { // until it levels off, a larger head start looks like a file
				r.wantNoWarning(codeFast)
			}
		})
		r.t = t
		r.wantPictures(stream)
	}
}

func TestAHeadStartIsMadeUpWheneverItsLineStalls(t *testing.T) {
	stream := encode(t, "-f lavfi -i testsrc2=s=160x90:r=25 "+x264+"-g 25 -sc_threshold 0 -t 81")
	for _, ahead := range []float64{7, 12} {
		for _, stall := range []float64{2.5, 6, 10} {
			for _, from := range []float64{2, 6, 11, 14} {
				var r *rig
				synctest.Test(t, func(t *testing.T) {
					r = newRig(t)
					if err := pipePictures(r, stream, func(stamp float64) float64 {
						if at := max(0, stamp-ahead); at < from || at > from+stall {
							return at
						}
						return from + stall
					}); err != nil {
						t.Fatal(err)
					}
					if last := r.made()[80]; last.began.Sub(last.oldest()) > harmlessHold+time.Second/10 {
						t.Errorf("%v s ahead, with a stall of %v s at %v s: its last second goes out %v old", ahead, stall, from, last.began.Sub(last.oldest()))
					}
				})
				r.t = t
				r.wantPictures(stream)
			}
		}
	}
}

func TestPicturesThatComeInLargeBatchesHaveNoHeadStart(t *testing.T) {
	var h holds
	began := time.Now()
	for at := time.Duration(0); at < 2*time.Minute; at += 40 * time.Millisecond {
		if grows, headStart := h.note(began.Add(at), at%(12*time.Second), 0); headStart > 0 || grows && at > 12*time.Second {
			t.Fatalf("after %v the head start is %v, and whether the hold grows is %v", at, headStart, grows)
		}
	}
}

func TestAFileThatFillsTheOriginsRoomHasNoHeadStartAfterAFreeze(t *testing.T) {
	const freezeAt, freeze = time.Minute, 5 * time.Second
	var h holds
	began := time.Now()
	h.note(began, 0, 0)
	for at := 40 * time.Second; at < 2*time.Minute; at += 40 * time.Millisecond {
		unread := at - 39*time.Second
		if at >= freezeAt { // the wait leaps, and then stands for as long
			unread = max(unread, freezeAt+freeze-39*time.Second)
		}
		if _, headStart := h.note(began.Add(at), 30*time.Second, unread); headStart > 0 {
			t.Fatalf("after %v the head start is %v", at, headStart)
		}
	}
}

// Filler makes the stream twice as large as the origin's room, so its end waits in the encoder.
func TestAWaitOnTheEncodersSideCountsAsAge(t *testing.T) {
	const seconds, speed = 20, 10
	stream := encode(t, "-f lavfi -i testsrc2=s=160x90:r=25 "+x264+"-g 25 -sc_threshold 0 -t 20 -muxrate 27M")
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t), time.Now()
		if err := pipeAt(r, stream, seconds, speed); err != nil {
			t.Fatal(err)
		}
		for i, m := range r.made() {
			made := began.Add(time.Duration(i) * time.Second / speed)
			if earliest := m.start.Made.Add(-m.start.Held - m.start.Unread); earliest.Sub(made) > time.Second/2 || m.oldest().After(earliest) {
				t.Errorf("chunk %d passes for %v younger than it is: %+v", i, earliest.Sub(made), m.start)
			}
		}
		if took := time.Since(began); len(r.made()) != seconds || took < 17*time.Second {
			t.Errorf("%d seconds were played in %v", len(r.made()), took)
		}
	})
}
