package media_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"pgregory.net/rapid"

	"umbra/internal/stream/media"
)

// Archived chunks were written by mediacommon's fmp4, so the bytes must be the same, and must read back.
func TestBoxesAreThoseOfTheLibrary(t *testing.T) {
	picture := *seconds(t)[0].Settings
	rapid.Check(t, func(t *rapid.T) {
		settings := media.Settings{SPS: picture.SPS, PPS: picture.PPS}
		init := fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: 1, TimeScale: 90000, Codec: &codecs.H264{SPS: picture.SPS, PPS: picture.PPS}}}}
		if rapid.Bool().Draw(t, "sound") {
			config := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, ChannelConfig: rapid.Uint8Range(1, 2).Draw(t, "channels"),
				SampleRate: rapid.SampledFrom([]int{8000, 24000, 44100, 96000}).Draw(t, "rate")}
			if rapid.Bool().Draw(t, "HE-AAC") {
				config.ExtensionType, config.ExtensionSampleRate = mpeg4audio.ObjectTypeSBR, 48000
			}
			settings.Audio = media.AudioOf(config)
			init.Tracks = append(init.Tracks, &fmp4.InitTrack{ID: 2, TimeScale: 90000, Codec: &codecs.MPEG4Audio{Config: config}})
		}
		start := media.Ticks(rapid.Int64Range(0, 1<<50).Draw(t, "start"))
		video, videoTrack := drawFrames(t, 1, start, 1)
		audio, audioTrack := drawFrames(t, 2, start, 0)
		part := fmp4.Part{SequenceNumber: 7, Tracks: []*fmp4.PartTrack{videoTrack}}
		if len(audio) > 0 {
			part.Tracks = append(part.Tracks, audioTrack)
		}
		var wantInit, wantFragment seekablebuffer.Buffer
		if init.Marshal(&wantInit) != nil || part.Marshal(&wantFragment) != nil {
			t.Fatal("the library refuses the content")
		}
		gotInit, err := settings.Init()
		if err != nil || !bytes.Equal(gotInit, wantInit.Bytes()) {
			t.Fatalf("the settings are\n%x (%v), want\n%x", gotInit, err, wantInit.Bytes())
		}
		if got := media.Fragment(7, video, audio); !bytes.Equal(got, wantFragment.Bytes()) {
			t.Fatalf("the fragment is\n%x, want\n%x", got, wantFragment.Bytes())
		}
		want := media.Content{Video: video, Audio: audio}
		if video[0].IDR {
			want.Settings = &settings
		}
		if got, err := media.Parse(append(media.Head(gotInit, false), wantFragment.Bytes()...)); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("read %+v (%v), want %+v", got, err, want)
		}
	})
}

func drawFrames(t *rapid.T, id int, dts media.Ticks, least int) (frames []media.Frame, track *fmp4.PartTrack) {
	track = &fmp4.PartTrack{ID: id, BaseTime: uint64(dts)}
	for range rapid.IntRange(least, 5).Draw(t, "frames") {
		f := media.Frame{DTS: dts, Length: media.Ticks(rapid.IntRange(1, 9000).Draw(t, "length")), Data: rapid.SliceOfN(rapid.Byte(), 1, 9).Draw(t, "data")}
		if id == 1 {
			f.IDR, f.Delay = rapid.Bool().Draw(t, "IDR"), media.Ticks(rapid.IntRange(-1, 2).Draw(t, "delay")*3000)
		}
		frames, dts = append(frames, f), dts+f.Length
		track.Samples = append(track.Samples, &fmp4.Sample{Duration: uint32(f.Length), PTSOffset: int32(f.Delay), IsNonSyncSample: id == 1 && !f.IDR, Payload: f.Data})
	}
	return frames, track
}
