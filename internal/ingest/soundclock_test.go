package ingest

import (
	"testing"

	"umbra/internal/stream/media"
)

// misplaced feeds a clock 10 s of frames, and returns for how long their times were over a frame from where they were recorded.
func misplaced(recorded, stamp func(counted media.Ticks) media.Ticks) (total media.Ticks) {
	format := media.Audio{Rate: 48000, Channels: 2}
	var clock soundClock
	for n := int64(0); format.Span(n) < 10*media.Second; n++ {
		const millisecond = media.Second / 1000 // RTMP's stamps are no finer
		counted := format.Span(n)
		if at := clock.next(format, stamp(counted)/millisecond*millisecond, true); abs(at-recorded(counted)) > format.Span(1) {
			total += format.Span(1)
		}
	}
	return total
}

func TestSoundAfterAShortHoleIsSoonInItsPlace(t *testing.T) {
	for hole := media.Second / 20; hole < media.Second; hole += media.Second / 20 {
		for from := 3 * media.Second; from < 4*media.Second; from += media.Second / 7 {
			recorded := func(counted media.Ticks) media.Ticks {
				if counted >= from {
					return counted + hole
				}
				return counted
			}
			if wrong := misplaced(recorded, recorded); wrong > media.Second/10 {
				t.Fatalf("after a hole of %v at %v, %v of sound was early", hole.Duration(), from.Duration(), wrong.Duration())
			}
		}
	}
}

func TestSoundThatIsStampedLateAfterAStallStaysInItsPlace(t *testing.T) {
	for stall := media.Second / 20; stall < maxSoundJitter; stall += media.Second / 20 {
		onArrival := func(counted media.Ticks) media.Ticks {
			if counted >= 3*media.Second {
				return max(counted, 3*media.Second+stall)
			}
			return counted
		}
		if wrong := misplaced(func(counted media.Ticks) media.Ticks { return counted }, onArrival); wrong > 0 {
			t.Errorf("a stall of %v moved %v of sound", stall.Duration(), wrong.Duration())
		}
	}
}
