package ingest

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"umbra/internal/stream/media"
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
	const frames, settled = 30 * 300, 30 * 90
	for _, gops := range [][]int{{1}, {7}, {10}, {15}, {20}, {25}, {36}, {45}, {50}, {75}, {100}, {125}, {250}, {250, 31, 97, 250, 12}} {
		var keys []int
		for n := 0; n < frames; n += gops[len(keys)%len(gops)] {
			keys = append(keys, n)
		}
		starts := func(from int, timeline media.Ticks) (starts []int) {
			s := schedule{anchors: anchors{wanted: true}}
			for n := from; n < frames; n++ {
				_, isKey := slices.BinarySearch(keys, n)
				f := media.Frame{DTS: timeline + media.Ticks(n)*frame, IDR: isKey, Data: fmt.Append(nil, "picture ", n)}
				first := n == from || s.full() || s.endsBefore(f)
				if s.add(f, first, n == from); first && n >= settled {
					starts = append(starts, n)
				}
				if f.DTS-s.start > chunkLength+maxStretch {
					t.Fatalf("keyframes after %v pictures: a chunk has lasted %v", gops, (f.DTS - s.start).Duration())
				}
			}
			return starts
		}
		early := starts(0, 0)
		if len(early) > (frames-settled)/30*12/10 { // an anchor forgives at most 2 s, about every 11 s
			t.Errorf("keyframes after %v pictures: %d chunks in %d s", gops, len(early), (frames-settled)/30)
		}
		for _, from := range keys[1:6] {
			if late := starts(from, time24h); !slices.Equal(early, late) {
				t.Errorf("keyframes after %v pictures: chunks begin at %v at one origin, and at %v at one that began at %d", gops, early[:6], late[:6], from)
			}
		}
	}
}

// Chunks that agree only by chance would make the Backup card say "ready" too soon.
func TestTwoOriginsCutAlikeFromTheSecondOfRareKeyframes(t *testing.T) {
	for _, fps := range []int{10, 25, 30} {
		for gop := 2*fps + 1; gop < 4*fps; gop++ {
			starts := func(from, judged int) (starts []int) {
				s := schedule{anchors: anchors{wanted: true}}
				for n := from; n < 30*gop; n++ {
					f := media.Frame{DTS: time24h + media.Ticks(n)*media.Second/media.Ticks(fps), IDR: n%gop == 0, Data: fmt.Append(nil, "picture ", n)}
					first := n == from || s.full() || s.endsBefore(f)
					if s.add(f, first, n == from); first && n >= judged {
						starts = append(starts, n)
					}
				}
				return starts
			}
			for from := gop; from < 8*gop && gop != 3*fps; from += gop {
				if early, late := starts(0, from+gop), starts(from, from+gop); !slices.Equal(early, late) {
					t.Errorf("%d pictures a second, a keyframe every %d: an origin that began at %d cuts at %v, and the other at %v", fps, gop, from, late[:9], early[:9])
					break
				}
			}
		}
	}
}

func TestChunksSayWhenTheirRhythmIsShared(t *testing.T) {
	// The chunks before the second keyframe cannot know. A camera's keyframes here are all the same, so frequent ones give no anchor.
	for gop, own := range map[int]int{60: 2, 75: 3, 45: 10} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.SetPaired(true)
			c := r.camera("one")
			c.film(t, 360, gop)
			r.finish(c.session, nil)
			for i, chunk := range r.made()[:10] {
				if chunk.start.OwnRhythm != (i < own) {
					t.Errorf("with a keyframe every %d pictures, chunk %d has a rhythm of its own: %v", gop, i, chunk.start.OwnRhythm)
				}
			}
		})
	}
}
