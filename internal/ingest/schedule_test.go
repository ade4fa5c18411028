package ingest

import (
	"fmt"
	"slices"
	"testing"

	"umbra/internal/stream/media"
	"umbra/lab/knownbug"
)

// Two origins find each other's chunks only if they cut one encoder's pictures alike, whatever each has had before.
func TestTwoOriginsCutAlikeWhateverTheyHadBefore(t *testing.T) {
	pasts := map[string]struct{ gop, breakEvery int }{"many cuts": {60, 37}, "a few cuts": {60, 400}, "many scene changes": {37, 1 << 30}}
	for _, length := range []media.Ticks{3000, 3003, 3600} {
		fps := int((media.Second + length/2) / length)
		for _, gop := range []int{fps, 2 * fps} {
			starts := func(before, pastGOP, breakEvery int) (starts []int) {
				var s schedule
				for n := -before; n < 60*fps; n++ {
					isBreak := n == -before || n <= 0 && n%breakEvery == 0 && breakEvery < before
					f := media.Frame{DTS: media.Ticks(n+10000) * length, IDR: isBreak || n < 0 && n%pastGOP == 0 || n >= 0 && n%gop == 0}
					first := isBreak || s.full() || s.endsBefore(f)
					if s.add(f, first, isBreak); first && n >= 10*fps {
						starts = append(starts, n)
					}
				}
				return starts
			}
			for name, past := range pasts {
				if got, want := starts(3000, past.gop, past.breakEvery), starts(0, 1, 1); !slices.Equal(got, want) {
					t.Errorf("%d pictures a second, a keyframe every %d, after %s: chunks begin at %v, and not at %v", fps, gop, name, got[:6], want[:6])
				}
			}
		}
	}
}

func TestTwoOriginsCutAlikeWithKeyframesBetweenWholeSeconds(t *testing.T) {
	const gop = 15
	starts := func(from int) (starts []int) {
		var s schedule
		for n := from; n < 1800; n++ {
			f := media.Frame{DTS: media.Ticks(n) * frame, IDR: n%gop == 0}
			first := n == from || s.full() || s.endsBefore(f)
			if s.add(f, first, n == from); first && n >= 1700 {
				starts = append(starts, n)
			}
		}
		return starts
	}
	var seen error
	if early, late := starts(0), starts(gop); !slices.Equal(early, late) {
		seen = fmt.Errorf("after a minute, chunks begin at %v at one origin and at %v at the other", early, late)
	}
	knownbug.Open(t, "A takeover may skip or repeat a second if the keyframes are not a whole number of seconds apart.", seen)
}
