package small

import (
	"math"
	"slices"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

func TestEachSmallChunkShowsItsOwnSecond(t *testing.T) {
	for name, c := range map[string]struct {
		fps     int
		options string
	}{
		"B-frames":      {30, ""},
		"no sound":      {25, "-an -bf 0"},
		"a slow camera": {1, "-bf 0"},
		"five a second": {5, "-bf 0"},
		"upright, fast": {60, "-s 406x720 -aspect 9:16 -ar 44100"},
		"intra refresh": {30, "-bf 0 -x264-params repeat-headers=1:intra-refresh=1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			made := shrink(t, "ffmpeg", testRate, show(t, 4, c.fps, c.options))
			wantMethods(t, made, Encoded)
			for i, second := range made {
				if !parse(t, second.Bytes).Settings.Equal(*parse(t, made[0].Bytes).Settings) {
					t.Errorf("chunk %d has other settings, which is a break for players", i)
				}
			}
			times := timesShown(t, fileOf(t, made))
			for i, got := range times {
				if want := 4 * float64(i) / float64(len(times)); math.Abs(got-want) > 0.09 {
					t.Fatalf("picture %d of %d is that of %.2f s, and not %.2f s", i, len(times), got, want)
				}
			}
		})
	}
}

func TestTheSoundHasNoSeams(t *testing.T) {
	t.Parallel()
	full := show(t, 4, 30, "")
	made := shrink(t, "ffmpeg", testRate, full)
	if click := worstClick(t, fileOf(t, made)); !(click < 0.02) {
		t.Errorf("the tone jumps by %.3f of its height", click)
	}
	var want, got []media.Frame
	for i := range made {
		want, got = append(want, full[i].Audio...), append(got, parse(t, made[i].Bytes).Audio...)
	}
	if !slices.EqualFunc(got, want[:len(want)-soundOverlap], func(a, b media.Frame) bool { return a.DTS == b.DTS }) {
		t.Errorf("the %d frames of sound do not have the times of the full picture's %d", len(got), len(want))
	}
}

func TestAPlayerChangesPictureWithoutShowingASecondTwice(t *testing.T) {
	t.Parallel()
	full := show(t, 4, 30, "")
	made := shrink(t, "ffmpeg", testRate, full)
	made[0].Bytes, made[2].Bytes = mediatest.Chunk(t, full[0]), mediatest.Chunk(t, full[2])
	times := timesShown(t, fileOf(t, made))
	if len(times) != 2*30+2*frameRate {
		t.Errorf("it showed %d pictures", len(times))
	}
	for i := 1; i < len(times); i++ {
		if step := times[i] - times[i-1]; step < -0.03 || step > 0.15 {
			t.Errorf("picture %d goes from %.2f s to %.2f s", i, times[i-1], times[i])
		}
	}
}

func TestCutsChangeTheSizeAndTheSound(t *testing.T) {
	t.Parallel()
	cuts := slices.Concat(show(t, 2, 30, "")[:1], show(t, 2, 25, "-s 320x240 -an"), show(t, 2, 30, "-ar 22050 -ac 1"))
	cuts[4].Audio = nil
	made := shrink(t, "ffmpeg", testRate, cuts)
	wantMethods(t, made, Encoded)
	if got := len(timesShown(t, fileOf(t, made))); got != 3*15+2*13 {
		t.Errorf("it showed %d pictures", got)
	}
}

func TestNoiseKeepsToTheRate(t *testing.T) {
	t.Parallel()
	full := show(t, 3, 30, "-vf noise=alls=60:allf=t -b:v 3M")
	for _, rate := range []unit.Rate{MinRate, testRate} {
		made, size := shrink(t, "ffmpeg", rate, full), 0
		wantMethods(t, made, Encoded)
		for _, c := range made {
			size += len(c.Bytes)
		}
		if got := unit.Rate(8 * size / len(made)); got > rate.Times(1.05) || got < rate/2 {
			t.Errorf("asked for %v, it made %v", rate, got)
		}
	}
}

func TestAfterAGapItThinsUntilTheNextKeyframe(t *testing.T) {
	t.Parallel()
	full := show(t, 4, 30, "-g 90")
	full[1] = media.Content{}
	wantMethods(t, shrink(t, "ffmpeg", testRate, full), Encoded, Thinned, Encoded)
}

func TestAnotherOriginsChunkContinuesThePictures(t *testing.T) {
	t.Parallel()
	full := show(t, 2, 30, "")
	var h history
	h.add(firstSeq, full[0])
	s := h.add(chunk.Number(2, firstSeq+1), media.Content{Video: media.Shifted(full[1].Video, 5*media.Second), Follows: h.lineage})
	if len(s.pictures) != 60 || s.pictures[0].DTS != full[0].Video[0].DTS+5*media.Second {
		t.Errorf("it has %d pictures to decode", len(s.pictures))
	}
}
