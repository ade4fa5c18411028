package ingest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/slicer"
	"umbra/lab/knownbug"
)

// earliest is the time from which the Sink takes a chunk to be, when it asks whether that was off air.
func (m made) earliest() time.Time { return m.start.Made.Add(-m.start.Held - m.start.Unread) }

// stalling has a line stand still for a while, once it has brought some seconds.
func stalling(line func(float64) float64, after, lasts float64) func(float64) float64 {
	return func(second float64) float64 {
		if second < after {
			return line(second)
		}
		return max(line(second), line(after)+lasts+(second-after)/3)
	}
}

// restartedRig is a rig that knows what another knew when it stopped.
func restartedRig(t *testing.T, before *rig) *rig {
	r := newRig(t)
	r.recall(before.Epochs())
	return r
}

// evenFilm has pictures of one size, so that nothing but their pace shows a queue.
func evenFilm(t *testing.T, seconds, firstStamp int) []byte {
	return encode(t, fmt.Sprintf("-f lavfi -i color=s=32x32:r=25 %s-g 1 -t %d -output_ts_offset %d", x264, seconds, firstStamp))
}

func TestNoPictureOfAnUnknownEncodersQueuePassesForYoungerThanItIs(t *testing.T) {
	t.Parallel()
	const queued = 14
	film, even, short := filmOf(t, 24, 100), evenFilm(t, 24, 100), filmOf(t, 6, 100)
	for name, tc := range map[string]struct {
		film []byte
		at   func(float64) float64
	}{
		"a tenth to spare":                {film, overALine(film, queued, 1.1)},
		"3% to spare":                     {film, overALine(film, queued, 1.03)},
		"a tenth to spare, with one size": {even, draining(queued, 1.1)},
		"a line that is too slow":         {film, overALine(film, queued, 0.7)},
		"a stall of 2 s":                  {film, stalling(draining(queued, 3), 6, 2)},
		"a stall of 6 s":                  {film, stalling(draining(queued, 3), 6, 6)},
		"a connection that breaks":        {short, draining(queued, 3)},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			r.connect("", tc.film, tc.at)
			for i, m := range r.made() {
				if younger := m.earliest().Sub(began.Add(time.Duration(i-queued) * time.Second)); younger > noticeable {
					t.Errorf("%s: second %d passes for %v younger than it is: %+v", name, i, younger, m.start)
					return
				}
			}
		})
	}
}

func TestTheDoubtEndsOnceAStalledQueueHasDrained(t *testing.T) {
	t.Parallel()
	const queued = 10
	film := filmOf(t, 30, 100)
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.connect("", film, stalling(draining(queued, 3), 6, 2))
		if m := r.made()[25]; m.began.Sub(m.oldest()) > noticeable {
			t.Errorf("second 25 may be %v old", m.began.Sub(m.oldest()))
		}
	})
}

// The seed draws the outage, the line's pace, and a stall. The origin restarts in the outage.
func TestAQueueHasItsTrueDatesAfterARestart(t *testing.T) {
	t.Parallel()
	before := filmOf(t, 3, 97)
	films := [][]byte{filmOf(t, 20, 100), evenFilm(t, 20, 100)}
	for seed := range uint64(24) {
		draw := rand.New(rand.NewPCG(seed, 0))
		film, queued, speed := films[seed%2], 3+15*draw.Float64(), []float64{1.03, 1.1, 1.3, 3, 20}[draw.IntN(5)]
		line := overALine(film, queued, speed)
		if draw.IntN(2) == 0 && speed >= 3 {
			line = stalling(line, float64(1+draw.IntN(2)), 1+draw.Float64())
		}
		synctest.Test(t, func(t *testing.T) {
			first, began := newRig(t), time.Now()
			first.connect("", before, draining(0, 1))
			time.Sleep(time.Until(began.Add(time.Duration((3 + queued) * 1e9))))
			r := restartedRig(t, first)
			r.connect("", film, line)
			for i, m := range r.made() {
				off := m.start.Made.Sub(began.Add(time.Duration(3+i) * time.Second))
				if off.Abs() > noticeable || m.start.Unread > 0 || m.start.Delay == slicer.AtSource {
					t.Errorf("seed %d, %.1f s at %.2f times: second %d is dated %v too late: %+v", seed, queued, speed, i, off, m.start)
					return
				}
			}
			if pictures := len(r.made()); pictures < 20 {
				t.Errorf("seed %d: only %d of 20 seconds went on", seed, pictures)
			}
		})
	}
}

func TestAnEncoderThatWasStartedAnewDuringARestartIsSoonLive(t *testing.T) {
	t.Parallel()
	before, films := filmOf(t, 3, 0), [][]byte{filmOf(t, 10, 0), filmOf(t, 10, 5), evenFilm(t, 10, 5)}
	for i, film := range films {
		synctest.Test(t, func(t *testing.T) {
			first := newRig(t)
			first.connect("", before, draining(0, 1))
			time.Sleep(20 * time.Second)
			r := restartedRig(t, first)
			r.connect("", film, draining(0, 1))
			for second, m := range r.made() {
				late := m.began.Sub(m.oldest()) > slicer.UsualDelay
				if late && (i == 0 || second > steadySeconds+1 || m.start.Delay == slicer.InTransit) {
					t.Errorf("film %d: second %d passes for %v old: %+v", i, second, m.began.Sub(m.oldest()), m.start)
				}
			}
		})
	}
}

func TestAnEncoderThatIsBehindFromItsStartPassesForNoYoungerThanItIs(t *testing.T) {
	t.Parallel()
	const queued = 4
	film := filmOf(t, 12, 0)
	for _, speed := range []float64{0.5, 0.7} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			r.connect("", film, overALine(film, queued, speed))
			for i, m := range r.made() {
				made := began.Add(time.Duration(i-queued) * time.Second)
				if m.ended.Sub(made) > 8*time.Second && m.oldest().Sub(made) > noticeable || m.start.Unread > 0 {
					t.Errorf("at %.1f times, second %d passes for %v younger than it is: %+v", speed, i, m.oldest().Sub(made), m.start)
					return
				}
			}
		})
	}
}

// Such a line gains less in a second than a healthy encoder's pictures jitter, and their sizes say nothing.
func TestAnUnknownEncodersQueueOfEqualPicturesOnAFullLinePassesForNoYoungerThanItIs(t *testing.T) {
	t.Parallel()
	const queued = 14
	film := evenFilm(t, 5, 100)
	var seen error
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t), time.Now()
		r.connect("", film, draining(queued, 1.03))
		if younger := r.made()[0].earliest().Sub(began.Add(-queued * time.Second)); younger > noticeable {
			seen = fmt.Errorf("its first second passes for %v younger than it is", younger)
		}
	})
	knownbug.Open(t, "An origin can take an encoder's queue for live video if it has never had that encoder, the line is within 5% of the stream's rate, and all pictures are of one size.", seen)
}

// exposures returns a picture every 2 s. The times that connect asks for count 25 of them to a second.
func exposures(t *testing.T, firstStamp int) []byte {
	return encode(t, fmt.Sprintf("-f lavfi -i color=s=32x32:r=1/2 %s-tune zerolatency -g 1 -t 16 -output_ts_offset %d", x264, firstStamp))
}

func TestASlowCameraWhoseFirstPictureHasWaitedIsInNoDoubt(t *testing.T) {
	t.Parallel()
	film := exposures(t, 100)
	for _, waited := range []float64{0.7, 1.2, 1.9} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.connect("", film, func(second float64) float64 { return max(0, second*25*2-waited) })
			for i, m := range r.made() {
				if m.start.Unread > leastHole {
					t.Errorf("after a wait of %.1f s, exposure %d may be from a queue: %+v", waited, i, m.start)
					return
				}
			}
		})
	}
}

func TestAnEpochIsNotGivenToAnEncoderWhoseTimestampsHaveGoneBack(t *testing.T) {
	t.Parallel()
	before, after := filmOf(t, 20, 0), evenFilm(t, 4, 4)
	synctest.Test(t, func(t *testing.T) {
		first := newRig(t)
		first.connect("", before, draining(0, 1))
		time.Sleep(8 * time.Second)
		r, began := restartedRig(t, first), time.Now()
		r.connect("", after, draining(0, 1))
		if early := began.Sub(r.made()[0].start.Made); early > noticeable {
			t.Errorf("its first second is dated %v too early", early)
		}
	})
}

func TestKeyframesThatAreLongOnTheLineLeaveNoDoubtForGood(t *testing.T) {
	t.Parallel()
	film := filmOf(t, 24, 0)
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		// Every other keyframe takes 1.7 s, and the pictures behind it come with it.
		r.connect("", film, func(second float64) float64 { return max(second, float64(int(second/2))*2+1.7) })
		for i, m := range r.made()[14:] {
			if m.start.Doubt > noticeable {
				t.Errorf("second %d is in doubt: %+v", 14+i, m.start)
				return
			}
		}
	})
}
