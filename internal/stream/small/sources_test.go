package small

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"umbra/internal/base/unit"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// A keyframe that was taken at a low frame rate is shown long after its decoding, and so after all of a short chunk.
func TestAChunkThatEndsBeforeItsKeyframesDelayIsEncoded(t *testing.T) {
	t.Parallel()
	full := show(t, 2, 30, "-an -bf 0")
	full[0].Video[0].Delay, full[1].Video = media.Second/2, full[1].Video[:2]
	wantMethods(t, shrink(t, "ffmpeg", testRate, full), Encoded)
}

func TestSoundIsHeardWhicheverWayTheMicrophoneIsWired(t *testing.T) {
	t.Parallel()
	for _, wiring := range []string{"c0=c0|c1=-1*c0", "c0=c0|c1=0*c0", "c0=0*c0|c1=c0"} {
		made, peak := shrink(t, "ffmpeg", testRate, show(t, 2, 30, "-af pan=stereo|"+wiring)), float32(0)
		for sample := range slices.Chunk(mediatest.FFmpeg(t, fileOf(t, made), "-i pipe:0 -map 0:a -f f32le -"), 4) {
			peak = max(peak, math.Float32frombits(binary.LittleEndian.Uint32(sample)))
		}
		if peak < 0.125/4 {
			t.Errorf("with %s, a tone of 0.125 has %.4f", wiring, peak)
		}
	}
}

func TestANoteToTurnThePictureDoesNotSqueezeIt(t *testing.T) {
	t.Parallel()
	full := show(t, 1, 30, "-an")
	quarterTurn := []byte{0, 0, 0, 7, byte(h264.NALUTypeSEI), 47, 3, 0x08, 0x00, 0x09, 0x80}
	full[0].Video[0].Data = append(quarterTurn, full[0].Video[0].Data...)
	var sps h264.SPS
	err := sps.Unmarshal(parse(t, shrink(t, "ffmpeg", testRate, full)[0].Bytes).Settings.SPS)
	if err != nil || sps.Width() < sps.Height() {
		t.Errorf("a wide picture became %dx%d: %v", sps.Width(), sps.Height(), err)
	}
}

func TestALongExposureWithMuchSoundCanBeSentInTime(t *testing.T) {
	t.Parallel()
	var exposure media.Content
	for i, c := range show(t, 24, 1, "-bf 0 -af aeval=random(0)|random(1) -b:a 160k") {
		if i == 0 {
			exposure, exposure.Audio = c, nil
		}
		exposure.Audio = append(exposure.Audio, c.Audio...)
	}
	exposure.Video[0].Length = 24 * media.Second
	made := shrink(t, "no-such-ffmpeg", testRate, []media.Content{exposure})[0]
	if took := testRate.Time(len(made.Bytes)); took.Seconds() > 8 || !bytes.Contains(made.Bytes, exposure.Video[0].Data) {
		t.Errorf("the chunk is %s, and takes %v to send", made.Method, took)
	}
	for _, rate := range []unit.Rate{MinRate, 100 * unit.Kbps} {
		made := shrink(t, "ffmpeg", rate, []media.Content{exposure})
		if wantMethods(t, made, Encoded); rate > MinRate && len(parse(t, made[0].Bytes).Audio) == 0 {
			t.Errorf("at %v it has no sound", rate)
		}
	}
}

func TestNewHeadersForThePictureCostNoSound(t *testing.T) {
	t.Parallel()
	full := show(t, 3, 30, "-g 30")
	missing := 0
	for i := range full {
		full[i].Break = true
		missing += len(full[i].Audio)
	}
	for _, c := range shrink(t, "ffmpeg", testRate, full) {
		missing -= len(parse(t, c.Bytes).Audio)
	}
	if missing != soundOverlap {
		t.Errorf("%d frames of sound are missing, and only the last %d wait for the next chunk", missing, soundOverlap)
	}
}

func TestTheSmallPictureMovesBetweenRareKeyframes(t *testing.T) {
	t.Parallel()
	pictures := show(t, 1, 33, "-an -bf 0 -s 64x36")[0]
	var full []media.Content
	for i, f := range pictures.Video {
		f.DTS, f.Length = media.Ticks(i)*media.Second, media.Second
		full = append(full, media.Content{Video: []media.Frame{f}})
	}
	full[0].Settings = pictures.Settings
	wantMethods(t, shrink(t, "ffmpeg", testRate, full), Encoded)
}

// On a busy computer, ffmpeg has exited long before its output has been read.
func TestOutputThatIsReadAfterFFmpegHasExitedCounts(t *testing.T) {
	full, program := show(t, 1, 5, "-an"), filepath.Join(t.TempDir(), "ffmpeg")
	if err := os.WriteFile(program, []byte("#!/bin/sh\nffmpeg \"$@\" >\"$0.out\"\n(sleep 0.5; cat \"$0.out\") &\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	wantMethods(t, shrink(t, program, testRate, full), Encoded)
}

// ffmpeg decodes HE-AAC v2, which has one coded channel, to two.
func TestSoundThatIsDeclaredMonoHasOneChannel(t *testing.T) {
	t.Parallel()
	full := show(t, 2, 30, "-ac 1 -ar 24000")
	full[0].Settings.Audio = media.AudioOf(mpeg4audio.AudioSpecificConfig{
		Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 24000, ChannelConfig: 1, ExtensionType: mpeg4audio.ObjectTypePS, ExtensionSampleRate: 48000,
	})
	made := shrink(t, "ffmpeg", testRate, full[:1])
	wantMethods(t, made, Encoded)
	small := parse(t, made[0].Bytes)
	if small.Settings.Audio.Channels != 1 || len(small.Audio) == 0 {
		t.Fatalf("it has %d frames of %+v", len(small.Audio), small.Settings.Audio)
	}
	const channelPair = 1 // the first three bits of a frame name its first element
	if slices.ContainsFunc(small.Audio, func(f media.Frame) bool { return f.Data[0]>>5 == channelPair }) {
		t.Error("its frames hold two channels")
	}
}
