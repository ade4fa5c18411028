package elementary_test

import (
	"fmt"
	"slices"
	"testing"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// encode returns x264's pictures, with the keyframes marked, and a hash of each as it is shown.
func encode(t *testing.T, options string) (video []media.Frame, shown []string) {
	stream := mediatest.FFmpeg(t, nil, "-f lavfi -i testsrc2=s=160x96:r=30 -vf fade=in:0:150 -frames:v 150 -c:v libx264 -threads 1 "+
		"-pix_fmt yuv420p -g 30 -sc_threshold 0 "+options+" -f h264 -")
	pictures := elementary.Pictures{Damaged: func(why error) { t.Fatal(why) }, Picture: func(_ elementary.Stamp, units [][]byte) {
		video = append(video, media.Frame{DTS: media.Ticks(len(video)+1) * 3000, Data: media.JoinUnits(units),
			IDR: slices.ContainsFunc(units, elementary.IsParameterSet)})
	}}
	pictures.Write(stream)
	pictures.Flush()
	return video, mediatest.Pictures(t, stream)
}

// decodeStrictly fails the test at any fault in the pictures, as Chromium's build of ffmpeg does.
func decodeStrictly(t *testing.T, video []media.Frame) []string {
	var stream []byte
	for _, f := range video {
		units, _ := media.Units(f.Data, 4)
		for _, unit := range units {
			stream = append(append(stream, 0, 0, 0, 1), unit...)
		}
	}
	return mediatest.Hashes(string(mediatest.FFmpeg(t, stream, "-err_detect explode -f h264 -i pipe:0 "+mediatest.HashOutput)))
}

func TestAStrictDecoderStartsAtEveryRecoveryPoint(t *testing.T) {
	for name, options := range map[string]string{
		"intra refresh":    "-bf 0 -x264-params intra-refresh=1",
		"B-pyramid":        "-preset veryfast -bf 3 -x264-params open-gop=1:b-adapt=0",
		"leading B-frames": "-g 32 -bf 3 -x264-params open-gop=1:b-adapt=0",
		"strict pyramid":   "-g 32 -bf 3 -x264-params open-gop=1:b-adapt=0:b-pyramid=strict",
		"many references":  "-preset slower -slices 3 -bf 5 -x264-params open-gop=1",
		"interlaced":       "-flags +ildct -bf 3 -x264-params open-gop=1:b-adapt=0",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			video, want := encode(t, options)
			starts := 0
			for i, f := range video[:100] {
				if i == 0 || !f.IDR {
					continue
				}
				starts++
				t.Run(fmt.Sprint(i), func(t *testing.T) {
					got := decodeStrictly(t, elementary.MarkComplete(elementary.WithLeadIn(video[i:])))
					// Intra refresh takes 30 pictures to fill in.
					if exact := len(video) - i - 30; len(got) < exact || !slices.Equal(got[len(got)-exact:], want[len(want)-exact:]) {
						t.Errorf("the last %d of %d pictures are not the encoder's", exact, len(got))
					}
				})
			}
			if starts < 2 {
				t.Errorf("only %d recovery points were tried", starts)
			}
		})
	}
}

func TestAnIDRFrameNeedsNoLeadIn(t *testing.T) {
	video, _ := encode(t, "")
	if got := elementary.MarkComplete(elementary.WithLeadIn(video)); !slices.EqualFunc(got, video, func(a, b media.Frame) bool { return slices.Equal(a.Data, b.Data) }) {
		t.Error("the pictures were changed")
	}
}

// Firefox takes each of them for a keyframe, and starts at the last.
func TestADecoderCanStartAtAnyGreyPicture(t *testing.T) {
	video, _ := encode(t, "-g 32 -bf 3 -x264-params open-gop=1:b-adapt=0")
	video = video[1+slices.IndexFunc(video[1:], func(f media.Frame) bool { return f.IDR }):]
	led := elementary.WithLeadIn(video)
	grey := led[:len(led)-len(video)]
	if len(grey) < 2 {
		t.Fatalf("there are %d grey pictures", len(grey))
	}
	encoders, _ := media.Units(video[0].Data, 4)
	for i, f := range grey {
		var sets elementary.ParameterSets
		units, _ := media.Units(f.Data, 4)
		sets.AddAll(slices.Concat(encoders, units))
		if _, err := sets.Slice(units[slices.IndexFunc(units, elementary.IsSlice)]); err != nil {
			t.Errorf("grey picture %d cannot be read without those before it: %v", i, err)
		}
	}
}
