package media_test

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/app/demo/clip"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

var (
	stereo = media.Audio{Rate: 44100, Channels: 2}
	mono   = media.Audio{Rate: 48000, Channels: 1}
)

func seconds(t testing.TB) []media.Content {
	t.Helper()
	all, err := clip.Seconds()
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// withSound gives c frames of "sound" for as long as its picture, with RTMP's rounding of their times.
func withSound(c media.Content, format media.Audio) media.Content {
	settings := *c.Settings
	settings.Audio, c.Settings = format, &settings
	start := c.Video[0].DTS
	for i := int64(0); format.Span(i) < start+media.Second; i++ {
		if dts := format.Span(i); dts >= start {
			c.Audio = append(c.Audio, media.Frame{DTS: dts / 90 * 90, Length: format.Span(1), Data: []byte("sound")})
		}
	}
	return c
}

// notKeyframe pretends that c depends on the chunk before.
func notKeyframe(c media.Content) media.Content {
	c.Settings, c.Video = nil, slices.Clone(c.Video)
	c.Video[0].IDR = false
	return c
}

func TestParseGivesBackWhatWasWritten(t *testing.T) {
	want := withSound(seconds(t)[3], stereo)
	want.Break, want.Audio = true, want.Audio[:1]
	got, err := media.Parse(mediatest.Chunk(t, want))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the content changed (%v)", err)
	}
}

func TestParseRefuses(t *testing.T) {
	whole := mediatest.Chunk(t, seconds(t)[0])
	far := seconds(t)[0]
	far.Video[29].DTS += 3600 * media.Second
	for want, data := range map[string][]byte{
		"no umbra video": []byte("opaque bytes"),
		"upgrade":        bytes.Replace(whole, []byte("umbra\x01"), []byte("umbra\x02"), 1),
		"frames":         whole[:len(whole)-1],
		"no picture":     media.Head(nil, false),
		"too far apart":  mediatest.Chunk(t, far),
	} {
		if _, err := media.Parse(data); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	small := withSound(seconds(f)[0], mono)
	small.Video = []media.Frame{{Length: 3000, IDR: true, Data: []byte{0, 0, 0, 2, 0x65, 1}}}
	small.Audio = small.Audio[:2]
	f.Add(mediatest.Chunk(f, small))
	f.Add(mediatest.Chunk(f, notKeyframe(small)))
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := media.Parse(data)
		if err != nil {
			return
		}
		var splicer media.Splicer
		ts, _ := media.NewTSWriter(io.Discard)
		for seq := range uint64(2) {
			if seg := splicer.Add(seq, c); seg != nil {
				media.Fragment(1, seg.Video, seg.Audio)
				seg.Settings.Init()
				ts.Write(seg, nil)
				media.Standalone(c, *c.Settings, true)
			}
		}
	})
}

// Whatever is lost or changed, players get keyframes first, and picture and sound with no hole.
func TestSplicedStreamIsSeamless(t *testing.T) {
	all := seconds(t)
	rapid.Check(t, func(t *rapid.T) {
		var splicer media.Splicer
		var videoEnd, soundEnd media.Ticks
		var format media.Audio
		decodable := false
		for seq, c := range all {
			changed := rapid.IntRange(0, 9).Draw(t, "new encoder") == 0
			if changed {
				format = rapid.SampledFrom([]media.Audio{{}, mono, stereo}).Draw(t, "format")
			}
			if c.Break = changed; format != (media.Audio{}) {
				c = withSound(c, format)
				c.Audio = c.Audio[:rapid.SampledFrom([]int{len(c.Audio), len(c.Audio), 5, 0}).Draw(t, "sound")]
			}
			if !changed && rapid.Bool().Draw(t, "no keyframe") {
				c = notKeyframe(c)
			}
			if rapid.IntRange(0, 5).Draw(t, "lost") == 0 {
				decodable = false
				continue
			}
			resumes := !decodable && videoEnd > 0
			decodable = decodable || c.Settings != nil
			seg := splicer.Add(uint64(seq), c)
			if (seg != nil) != decodable {
				t.Fatalf("chunk %d: segment %v, decodable %v", seq, seg != nil, decodable)
			} else if seg == nil {
				continue
			}
			if videoEnd > 0 && (seg.Video[0].DTS != videoEnd || seg.Break != (resumes || changed)) {
				t.Fatalf("chunk %d starts at %d after %d, break %v", seq, seg.Video[0].DTS, videoEnd, seg.Break)
			}
			videoEnd = seg.Video[0].DTS + seg.Length()
			for _, f := range seg.Audio {
				if soundEnd > 0 && f.DTS != soundEnd {
					t.Fatalf("chunk %d: sound at %d after %d", seq, f.DTS, soundEnd)
				}
				soundEnd = f.DTS + f.Length
			}
			if skew := videoEnd - soundEnd; skew > media.Second || skew < -media.Second/10 {
				t.Fatalf("chunk %d: sound ends %v before the picture", seq, skew.Duration())
			}
		}
	})
}

func TestSteadySoundIsKeptWhole(t *testing.T) {
	var splicer media.Splicer
	for seq, c := range seconds(t) {
		c = withSound(c, stereo)
		seg := splicer.Add(uint64(seq), c)
		if len(seg.Audio) != len(c.Audio) || slices.ContainsFunc(seg.Audio, func(f media.Frame) bool { return string(f.Data) != "sound" }) {
			t.Fatalf("chunk %d: %d frames of sound became %d", seq, len(c.Audio), len(seg.Audio))
		}
	}
}

func TestExport(t *testing.T) {
	all := seconds(t)
	out := mediatest.TempFile(t)
	export := media.NewExport(out)
	var want []string
	for _, seq := range []uint64{1, 2, 3, 7, 8, 9, 10} {
		data := mediatest.Chunk(t, all[seq])
		switch seq {
		case 7:
			data = mediatest.Chunk(t, notKeyframe(all[seq]))
		case 9:
			data = []byte("opaque")
		default:
			want = append(want, mediatest.Pictures(t, data)...)
		}
		if err := export.Add(seq, data); err != nil {
			t.Fatal(err)
		}
	}
	if report, err := export.Finish(); err != nil || report != (media.ExportReport{Written: 5, Length: 5 * time.Second, Skipped: 2}) {
		t.Errorf("report %+v, %v", report, err)
	}
	file := mediatest.Contents(t, out)
	if !slices.Equal(mediatest.Pictures(t, file), want) {
		t.Error("the file's pictures are not the chunks'")
	}
	pcm := mediatest.FFmpeg(t, file, "-i pipe:0 -map 0:a -ac 1 -f s16le -")
	if len(pcm)/2/48000 != 5 || slices.Max(pcm) != 0 {
		t.Errorf("want 5 s of silence, got %d bytes", len(pcm))
	}
	if export.Add(10, nil) == nil {
		t.Error("a repeated number was taken")
	}
	if _, err := media.NewExport(mediatest.TempFile(t)).Finish(); err == nil {
		t.Error("an empty export succeeded")
	}
}

type fullDisk struct{ io.ReaderAt }

func (fullDisk) WriteAt([]byte, int64) (int, error) { return 0, io.ErrShortWrite }

func TestExportPassesWriteErrorsOn(t *testing.T) {
	if err := media.NewExport(fullDisk{}).Add(1, mediatest.Chunk(t, seconds(t)[0])); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("got %v", err)
	}
}

// BenchmarkExport is the cost of one second of a 2 Mbps stream, in fragments as an origin makes them.
func BenchmarkExport(b *testing.B) {
	c := withSound(seconds(b)[0], stereo)
	for i := range c.Video {
		c.Video[i].Data = make([]byte, 8000)
	}
	init, _ := c.Settings.Init()
	data := media.Head(init, false)
	for i := range 10 {
		data = append(data, media.Fragment(1, c.Video[3*i:][:3], c.Audio[4*i:][:4])...)
	}
	b.SetBytes(int64(len(data)))
	export := media.NewExport(mediatest.TempFile(b))
	for seq := uint64(0); b.Loop(); seq++ {
		if err := export.Add(seq, data); err != nil {
			b.Fatal(err)
		}
	}
}

func TestTheSoundOfALongExposureIsNotReplacedBySilence(t *testing.T) {
	const exposure = 4 * media.Second
	settings := media.Settings{SPS: []byte{1}, PPS: []byte{2}, Audio: media.Audio{Rate: 48000, Channels: 2}}
	one, real := settings.Audio.Span(1), []byte("real sound")
	var splicer media.Splicer
	var heard, next media.Ticks
	for i := range media.Ticks(4) {
		c := media.Content{Settings: &settings, Video: []media.Frame{{DTS: i * exposure, Length: exposure, IDR: true, Data: []byte{0, 0, 0, 1, 0x65}}}}
		for ; next < i*exposure; next += one { // it comes with the picture that follows it
			c.Audio = append(c.Audio, media.Frame{DTS: next, Length: one, Data: real})
		}
		for _, f := range splicer.Add(uint64(i), c).Audio {
			if bytes.Equal(f.Data, real) {
				heard += f.Length
			}
		}
	}
	if heard != next {
		t.Errorf("of %v of sound, %v is heard", next.Duration(), heard.Duration())
	}
}

func TestSegmentsMadeApartHaveNoHoleInTheirSound(t *testing.T) {
	for _, audio := range []media.Audio{{}, {Rate: 44100, Channels: 1}, {Rate: 48000, Channels: 2}} {
		settings := media.Settings{SPS: []byte{1}, PPS: []byte{2}, Audio: audio}
		var before *media.Segment
		for i := range media.Ticks(4) {
			var c media.Content
			for dts := 1e9 + i*media.Second; len(c.Video) < 25; dts += media.Second / 25 {
				c.Video = append(c.Video, media.Frame{DTS: dts, Length: media.Second / 25})
			}
			for n := int64(0); i == 0 && audio.Rate > 0 && n < 30; n++ { // it stops early in the first chunk
				c.Audio = append(c.Audio, media.Frame{DTS: 1e9 + audio.Span(n), Data: []byte{1}})
			}
			seg := media.Standalone(c, settings, i == 3)
			if before != nil {
				if audio.Rate > 0 {
					seg.JoinSound(before)
				}
				sound := append([]media.Frame{before.Audio[len(before.Audio)-1]}, seg.Audio...)
				for j, f := range sound[1:] {
					if step := f.DTS - sound[j].DTS; step <= 0 || step >= 2*f.Length {
						t.Errorf("%+v: frame %d of segment %d comes %v after the last", audio, j, i, step.Duration())
					}
				}
			}
			before = seg
		}
		if last := before.Audio[len(before.Audio)-1]; last.DTS+last.Length < 1e9+4*media.Second {
			t.Errorf("%+v: the sound ends before the picture", audio)
		}
	}
}

// A browser never plays a picture that has no sound, and hls.js then never ends the replay.
func TestTheLastSegmentHasSoundUntilItsLastPictureIsShown(t *testing.T) {
	const frame = media.Second / 30
	c := media.Content{Video: []media.Frame{{DTS: 1e9, Delay: 2 * frame, Length: frame}, {DTS: 1e9 + frame, Delay: 2 * frame, Length: frame}}}
	sound := media.Standalone(c, media.Settings{SPS: []byte{1}, PPS: []byte{2}}, true).Audio
	if last := sound[len(sound)-1]; last.DTS+last.Length < 1e9+4*frame {
		t.Errorf("the sound ends %v before the picture", (1e9 + 4*frame - last.DTS - last.Length).Duration())
	}
}

func TestANewEncodersSegmentHasSoundFromBeforeItsFirstPicture(t *testing.T) {
	settings := media.Settings{SPS: []byte{1}, PPS: []byte{2}, Audio: media.Audio{Rate: 44100, Channels: 2}}
	const start, late = 1e9, media.Second / 20
	c := media.Content{Break: true, Video: []media.Frame{{DTS: start, Length: media.Second / 30, IDR: true}}, Audio: []media.Frame{{DTS: start + late, Data: []byte{1}}}}
	sound := media.Standalone(c, settings, false).Audio
	if first, own := sound[0], sound[len(sound)-1]; first.DTS >= start || len(own.Data) != 1 || own.DTS < start+late || own.DTS > start+late+3 {
		t.Errorf("the sound begins %v after the picture, and the encoder's own %v", (first.DTS - start).Duration(), (own.DTS - start).Duration())
	}
}
