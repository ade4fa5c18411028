package mixer

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
	"umbra/internal/stream/small"
)

const (
	fps = 30
	// The test show gets this much brighter each second, so that a picture tells its time.
	brighterPerSecond = 20
)

var pictureOf = map[rune]chunk.Picture{'f': chunk.Full, 's': chunk.Small}

// show returns ten chunks with a keyframe in every third, and their small picture as the given program makes it.
func show(t *testing.T, program, options string) (both [chunk.Pictures][]media.Content) {
	all, err := media.ParseFile(mediatest.FFmpeg(t, nil, "-f lavfi -i color=s=32x18:r=30:d=10,geq=lum=20+20*T:cb=128:cr=128,scale=768:432 -f lavfi -i sine=r=48000:d=10 "+
		"-c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p -g 90 -sc_threshold 0 -x264-params repeat-headers=1:b-adapt=0 -c:a aac -ac 2 "+options+
		" -movflags empty_moov+default_base_moof+skip_trailer -video_track_timescale 90000 -frag_duration 90000000 -f mp4 -"))
	if err != nil {
		t.Fatal(err)
	}
	made := make(chan small.Chunk)
	maker := small.New(small.Config{Rate: 300 * unit.Kbps, FFmpeg: program, Patience: time.Minute, Made: func(c small.Chunk) { made <- c }})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go maker.Run(ctx)
	sound := all.Settings.Audio
	for second, video := range slices.Collect(slices.Chunk(all.Video, fps)) {
		full := media.Content{Video: video}
		if video[0].IDR {
			full.Settings = all.Settings
		}
		for i, f := range all.Audio {
			f.DTS, f.Length = sound.Span(int64(i)), sound.Span(1)
			if int(f.DTS/media.Second) == second {
				full.Audio = append(full.Audio, f)
			}
		}
		maker.Add(&chunk.Chunk{Header: chunk.Header{Seq: uint64(1 + second)}, Parts: [][]byte{mediatest.Chunk(t, full)}})
		shrunk, err := media.Parse((<-made).Bytes)
		if err != nil {
			t.Fatal(err)
		}
		both[chunk.Full], both[chunk.Small] = append(both[chunk.Full], full), append(both[chunk.Small], shrunk)
	}
	return both
}

// The show changes down in the middle of a full keyframe's pictures, and up again at its last one.
func TestAChangeOfPictureLosesNoSecondAndShowsNoneTwice(t *testing.T) {
	for name, c := range map[string]struct{ program, options string }{
		"encoded":                           {"ffmpeg", "-bf 3"},
		"thinned, between keyframes":        {"", "-bf 3"},
		"thinned, with no B-frames between": {"", "-profile:v baseline"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			both := show(t, c.program, c.options)
			var splicer Splicer
			var file bytes.Buffer
			ts, _ := media.NewTSWriter(&file)
			var end, soundEnd media.Ticks
			silent := 0
			for second, letter := range "ffssssffss" {
				picture := pictureOf[letter]
				seg := splicer.Add(picture, uint64(1+second), both[picture][second])
				if seg == nil {
					t.Fatalf("second %d is left out", second)
				}
				if second > 0 && (seg.Video[0].DTS-end > media.Second/10 || seg.Audio[0].DTS != soundEnd) {
					t.Errorf("second %d begins at %d with sound at %d, and the last ended at %d and %d", second, seg.Video[0].DTS, seg.Audio[0].DTS, end, soundEnd)
				}
				for _, f := range seg.Audio {
					soundEnd = f.DTS + f.Length
					if len(f.Data) <= 6 {
						silent++
					}
				}
				end = seg.Video[0].DTS + seg.Length()
				if err := ts.Write(seg, nil); err != nil {
					t.Fatal(err)
				}
			}
			if silent > 4 {
				t.Errorf("%d frames of the sound are silent", silent)
			}
			var shown []float64
			for frame := range slices.Chunk(mediatest.FFmpeg(t, file.Bytes(), "-i pipe:0 -map 0:v -vf scale=2:2 -fps_mode passthrough -enc_time_base 1:90000 -f rawvideo -"), 6) {
				shown = append(shown, (float64(frame[0])-20)/brighterPerSecond)
				if shown[len(shown)-1] < slices.Max(shown)-0.25 {
					t.Fatalf("the picture went back: %v", shown)
				}
			}
			if len(shown) != 4*fps+6*fps/2 || slices.Max(shown) < 8.8 {
				t.Errorf("%d pictures were shown, of the times %v", len(shown), shown)
			}
		})
	}
}

func TestForVLCAChangeOfPictureIsNoBreakAndFollowsSpacers(t *testing.T) {
	t.Parallel()
	both := show(t, "ffmpeg", "-bf 3")
	splicer := Splicer{ForVLC: true}
	var file bytes.Buffer
	ts, _ := media.NewTSWriter(&file)
	for second, letter := range "ffssssffss" {
		seg := splicer.Add(pictureOf[letter], uint64(1+second), both[pictureOf[letter]][second])
		if seg.Break || !seg.Settings.Equal(*both[chunk.Full][0].Settings) || seg.Length() != media.Second {
			t.Errorf("second %d is a break, has other settings, or lasts %d ticks", second, seg.Length())
		}
		if err := ts.Write(seg, nil); err != nil {
			t.Fatal(err)
		}
	}
	if shown := len(mediatest.Pictures(t, file.Bytes())); shown != 4*fps+6*fps/2+3*spacers {
		t.Errorf("%d pictures were shown", shown)
	}
}

func TestTheThinnedPicturesSoundGoesOnAfterAGap(t *testing.T) {
	t.Parallel()
	thinned := show(t, "", "")[chunk.Small]
	var splicer Splicer
	var file bytes.Buffer
	ts, _ := media.NewTSWriter(&file)
	for _, second := range []int{0, 2, 4, 5, 6} {
		seg := splicer.Add(chunk.Small, uint64(1+second), thinned[second])
		if seg == nil || len(seg.Audio) < 40 || ts.Write(seg, nil) != nil {
			t.Fatalf("second %d is left out, or has no sound", second)
		}
	}
	if shown := len(mediatest.Pictures(t, file.Bytes())); shown != 5*fps/2 {
		t.Errorf("%d pictures were shown", shown)
	}
}
