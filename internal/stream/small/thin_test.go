package small

import (
	"bytes"
	"slices"
	"testing"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

const noFFmpeg = "ffmpeg-that-is-not-installed"

func TestThinningShowsTheFullPicturesKeyframesAndKeepsItsSound(t *testing.T) {
	const detail = "-vf noise=alls=12 -qp 33 " // a keyframe takes more than a second's bytes
	for name, options := range map[string]string{"high": "", "baseline": "-profile:v baseline", "interlaced": "-flags +ildct", "no sound": "-an"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			full := show(t, 4, 30, detail+options)
			made := shrink(t, noFFmpeg, testRate, full)
			wantMethods(t, made, Thinned)
			var want, newest, standing []string
			for i, c := range full {
				if c.Settings != nil {
					newest = mediatest.Pictures(t, mediatest.Export(t, mediatest.Chunk(t, media.Content{Settings: c.Settings, Video: c.Video[:1]})))
				}
				if made[i].Header.Flags == chunk.Keyframe {
					standing = newest
				}
				want = append(want, slices.Repeat(standing, frameRate)...)
				if got := parse(t, made[i].Bytes).Audio; len(got) != len(c.Audio) || bytesIn(got) != bytesIn(c.Audio) {
					t.Errorf("chunk %d has %d of %d frames of sound", i, len(got), len(c.Audio))
				}
			}
			if got := mediatest.Pictures(t, fileOf(t, made)); !slices.Equal(got, want) {
				t.Errorf("it showed %d pictures, %v; want %v", len(got), slices.Compact(got), slices.Compact(want))
			}
			if made[1].Header.Flags == chunk.Keyframe || want[0] == want[len(want)-1] {
				t.Errorf("a first chunk of %d bytes must stand for a while, and then give way", len(made[0].Bytes))
			}
		})
	}
}

func TestWithNoKeyframeToShowTheSoundGoesOnUnderBlack(t *testing.T) {
	t.Parallel()
	full := show(t, 2, 5, "-vf noise=alls=80 -qp 15")
	made := shrink(t, noFFmpeg, testRate, full)
	wantMethods(t, made, Black)
	file := fileOf(t, made)
	if times, click := timesShown(t, file), worstClick(t, file); len(times) != 10 || slices.Max(times) >= 0 || !(click < 0.02) {
		t.Errorf("it showed %v, and the tone jumps by %.3f", times, click)
	}
	wantMethods(t, shrink(t, "ffmpeg", testRate, full[1:]), Black)
}

func TestSoundThatWouldTakeTheWholeRateIsLeftOut(t *testing.T) {
	t.Parallel()
	made := shrink(t, noFFmpeg, MinRate, show(t, 2, 30, ""))
	wantMethods(t, made, Thinned)
	if sound := parse(t, made[1].Bytes).Audio; len(sound) > 0 {
		t.Errorf("it kept %d bytes of sound", bytesIn(sound))
	}
}

func TestACutEverySecondKeepsToTheRate(t *testing.T) {
	t.Parallel()
	made := shrink(t, noFFmpeg, testRate, slices.Repeat(show(t, 1, 30, "-vf noise=alls=12 -qp 25"), 20))
	if got := len(timesShown(t, fileOf(t, made))); got != 20*frameRate {
		t.Errorf("it showed %d pictures", got)
	}
}

func TestThePictureDoesNotGoBackWhenFFmpegFailsBetweenKeyframes(t *testing.T) {
	var recent history
	var made []Chunk
	var out output
	for i, full := range signed(t, show(t, 3, 30, "")) {
		s := recent.add(full.Seq, parse(t, full.Bytes()).Content)
		s.rate = testRate
		result := outcome{err: errOverRate}
		if i == 0 {
			result.content, result.err = ffmpeg{"ffmpeg"}.encode(t.Context(), s)
		}
		made = append(made, out.next(full.Header, s, result))
	}
	wantMethods(t, made, Encoded, Thinned)
	shown := timesShown(t, fileOf(t, made))
	if !slices.IsSorted(shown) || slices.Max(shown) < 1.9 {
		t.Errorf("the pictures are of the times %v", shown)
	}
}

func TestNoThinnedChunkHoldsAPictureOfAnotherSecond(t *testing.T) {
	t.Parallel()
	full := show(t, 5, 10, "-g 40")
	full[2] = media.Content{} // a time off air
	made := shrink(t, noFFmpeg, testRate, full)
	for _, c := range made[1:] {
		if bytes.Contains(c.Bytes, full[0].Video[0].Data) {
			t.Errorf("second %d has the first one's keyframe", c.Header.Seq-firstSeq)
		}
	}
	wantMethods(t, made, Thinned)
	if !bytes.Contains(made[3].Bytes, full[4].Video[0].Data) {
		t.Error("the next keyframe is not shown")
	}

	backup, afterTakeover := collecting(t, noFFmpeg)
	backup.Follow(signed(t, full)[0])
	backup.Add(signed(t, full)[1])
	if c := <-afterTakeover; c.Header.Flags == chunk.Keyframe {
		t.Errorf("a takeover between keyframes begins with a %s one", c.Method)
	}
}

func TestAJoinerCanStartThoughNoMoreKeyframesCanBeShown(t *testing.T) {
	t.Parallel()
	const laterOnesAreHuge = "-g 5 -qp 15 -vf noise=alls=80:enable=gte(t\\,1)"
	made := shrink(t, noFFmpeg, testRate, show(t, 5, 5, laterOnesAreHuge))
	wantMethods(t, made, Thinned, Thinned, Thinned, Black)
	if made[4].Header.Flags != chunk.Keyframe {
		t.Error("black has no second keyframe")
	}
}
