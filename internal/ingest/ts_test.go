package ingest

// What real encoders send, through MPEG-TS, with ffmpeg as both the encoder and the judge.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/app/demo/clip"
	"umbra/internal/ingest/tsdemux"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

const packetSize, syncByte = tsdemux.PacketSize, tsdemux.SyncByte

var complaints = []string{codeRefused, codeTakeover, codeBitrate, codeBurst, codeKeyframes, codeNoKeyframe,
	codeFrameRate, codeBadFrame, codeSlow, codeClock, codeSoundDropped, codeSoundStopped, codeBadSound, codeSoundClock, codeConnection}

func TestPicturesSurvive(t *testing.T) {
	for name, tc := range map[string]struct {
		args, shape string
		warning     []string // a code, and words that its line must have
	}{
		"good":       {good + "-t 4", "BKKK", nil},
		"B-frames":   {good + "-bf 3 -r 30000/1001 -frames:v 120", "BKKK", nil},
		"baseline":   {good + "-profile:v baseline -t 3", "BKK", nil},
		"60 fps":     {good + "-vf fps=60 -g 120 -t 4", "BpKp", nil},
		"all intra":  {good + "-g 1 -t 3", "BKK", nil},
		"slices":     {good + "-tune zerolatency -slices 4 -t 3", "BKK", nil},
		"no sound":   {picture + x264 + keys + "-t 5", "BKKKK", nil},
		"wrap":       {good + "-output_ts_offset 95440 -t 5", "BKKKK", nil}, // 2^33 ticks is 95,443.7 s
		"sound ends": {picture + "-t 2 " + sound + x264 + keys + "-t 8", "BKKKKKKK", []string{codeSoundStopped}},
		"MP2 sound":  {good + "-c:a mp2 -t 3", "BKK", []string{codeSoundDropped, "-c:a aac"}},
		"surround":   {good + "-ac 6 -t 3", "BKK", []string{codeSoundDropped, "-ac 2"}},
		"no keyframe setting": {picture + sound + x264 + "-frames:v 310", "BppppppppKp",
			[]string{codeKeyframes, "Keyframe Interval to 1 s", "-g 30"}},
		"open GOP":      {good + "-x264-params open-gop=1:b-adapt=0 -bf 3 -t 4", "BppKp", []string{codeKeyframes, "open GOP"}},
		"intra refresh": {good + "-x264-params intra-refresh=1 -bf 0 -t 4", "BppK", []string{codeKeyframes, "intra refresh"}},
		"60 slices":     {good + "-x264-params slice-max-mbs=1 -t 2", "BK", nil},
		"interlaced":    {good + "-s 160x96 -flags +ildct -t 2", "BK", nil},
		"M2TS packets":  {picture + x264 + keys + "-mpegts_m2ts_mode 1 -t 2", "BK", nil},
		"one a second":  {good + "-vf fps=1 -g 1 -t 4", "BKKK", []string{codeFrameRate, "-vf fps=30"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := encode(t, tc.args)
			r := mustPipeIn(t, source)
			r.wantShape(tc.shape)
			r.wantPictures(source)
			others := slices.Clone(complaints)
			if tc.warning != nil {
				r.wantWarning(tc.warning[0], tc.warning[1:]...)
				others = slices.DeleteFunc(others, func(code string) bool { return code == tc.warning[0] })
			}
			r.wantNoWarning(others...)
		})
	}
}

func TestStoppingTheOriginDoesNotBlameTheEncoder(t *testing.T) {
	t.Parallel()
	stream := encode(t, good+"-t 8")
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := r.ReadTS(ctx, bytes.NewReader(stream)); err != nil || ctx.Err() == nil || len(r.made()) == 0 {
			t.Fatalf("it was not stopped on air: %d chunks, error %v", len(r.made()), err)
		}
		r.wantNoWarning(codeOffline)
	})
}

func TestEncodersOwnTimesAreCarried(t *testing.T) {
	t.Parallel()
	source := encode(t, good+"-bf 3 -r 30000/1001 -frames:v 90")
	var frames []media.Frame
	for _, c := range mustPipeIn(t, source).contents() {
		frames = append(frames, c.Video...)
	}
	var shown []media.Ticks
	for i, f := range frames {
		if f.DTS-frames[0].DTS != media.Ticks(i)*3003 {
			t.Fatalf("frame %d is decoded at %d", i, f.DTS-frames[0].DTS)
		}
		shown = append(shown, f.DTS+f.Delay)
	}
	if slices.IsSorted(shown) {
		t.Error("the frames are not reordered")
	}
	slices.Sort(shown)
	for i := range shown {
		if shown[i]-shown[0] != media.Ticks(i)*3003 {
			t.Fatalf("picture %d is shown at %d", i, shown[i]-shown[0])
		}
	}
}

func TestSoundSurvives(t *testing.T) {
	t.Parallel()
	source := encode(t, good+"-ar 44100 -t 5")
	sent := mediatest.FFmpeg(t, source, "-i pipe:0 -map 0:a -c copy -bsf:a aac_adtstoasc -f data -")
	var got []byte
	for _, c := range mustPipeIn(t, source).contents() {
		for _, f := range c.Audio {
			got = append(got, f.Data...)
		}
	}
	// The muxer holds the last sound back until after the last picture.
	if !bytes.HasPrefix(sent, got) || len(got) < len(sent)*9/10 {
		t.Errorf("%d bytes of sound are not the start of the %d sent", len(got), len(sent))
	}
}

func TestChunksAreAnMP4AsTheyAre(t *testing.T) {
	t.Parallel()
	source := encode(t, good+"-t 3")
	var joined []byte
	for _, m := range mustPipeIn(t, source).made()[1:] {
		joined = append(joined, m.data...)
	}
	if !slices.Equal(mediatest.Pictures(t, joined), mediatest.Pictures(t, source)[30:]) {
		t.Error("chunks joined end to end do not decode to the encoder's pictures")
	}
}

func TestNewSettingsOnTheSamePipe(t *testing.T) {
	t.Parallel()
	small, large := encode(t, good+"-t 2"), encode(t, good+"-s 320x180 -ac 2 -t 3")
	// The first encoder dies inside a packet.
	torn := append([]byte{syncByte, 0x1f, 0xff, 0x10}, make([]byte, 77)...)
	r := mustPipeIn(t, slices.Concat(small, torn, large))
	contents := r.contents()
	first, last := contents[0].Settings, contents[len(contents)-1].Settings
	if bytes.Equal(first.SPS, last.SPS) || first.Audio.Channels != 1 || last.Audio.Channels != 2 {
		t.Errorf("settings went from %v to %v", first, last)
	}
	if shape := r.shape(); !strings.HasPrefix(shape, "BKB") || !strings.HasSuffix(shape, "K") {
		t.Errorf("chunks are %s", shape)
	}
	got, want := mediatest.Pictures(t, r.export()), mediatest.Pictures(t, large)
	if len(got) < len(want) || !slices.Equal(got[len(got)-len(want):], want) {
		t.Error("the second encoder's pictures did not survive")
	}
	r.wantWarning(codeClock)
}

func TestRateAdvice(t *testing.T) {
	const noise = "-f lavfi -i color=gray:s=320x180:r=30 -c:v libx264 -threads 1 -preset ultrafast -pix_fmt yuv420p "
	t.Run("OBS's defaults", func(t *testing.T) {
		t.Parallel()
		r := mustPipeIn(t, encode(t, noise+"-vf noise=alls=80:allf=t -b:v 6000k -maxrate 6000k -bufsize 6000k -g 250 -t 6"))
		r.wantWarning(codeBitrate, "Video Bitrate to 1800 Kbps")
		r.wantWarning(codeKeyframes, "Keyframe Interval to 1 s")
		r.wantNoWarning(codeBurst)
	})
	t.Run("a still picture turns noisy", func(t *testing.T) {
		t.Parallel()
		r := mustPipeIn(t, encode(t, noise+keys+"-vf noise=alls=80:allf=t:enable=gte(t\\,6) -b:v 2000k -t 8"))
		r.wantWarning(codeBurst, "-maxrate 1800k -bufsize 900k")
	})
	t.Run("the advised rate draws no complaint", func(t *testing.T) {
		t.Parallel()
		r := mustPipeIn(t, encode(t, sound+noise+keys+"-vf noise=alls=80:allf=t -b:v 1800k -maxrate 1800k -bufsize 900k -c:a aac -b:a 96k -t 8"))
		r.wantNoWarning(complaints...)
	})
}

func TestRefusals(t *testing.T) {
	for name, tc := range map[string]struct{ args, problem, advice string }{
		"MPEG-2":   {picture, "MPEG-2", "-c:v libx264"},
		"HEVC":     {picture + "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1", "HEVC", "-c:v libx264"},
		"4:4:4":    {good + "-pix_fmt yuv444p", "4:4:4", "-pix_fmt yuv420p"},
		"4:2:2":    {good + "-pix_fmt yuv422p", "4:2:2", "NV12"},
		"10-bit":   {good + "-pix_fmt gray10le", "10-bit", "-pix_fmt yuv420p"},
		"mono":     {good + "-pix_fmt gray", "monochrome", "-pix_fmt yuv420p"},
		"lossless": {good + "-qp 0", "lossless", "-b:v"},
		"no video": {sound + "-c:a aac", "not MPEG-TS with video", "-c:v libx264"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantRefusal(t, encode(t, tc.args+" -t 1"), tc.problem, tc.advice)
		})
	}
	t.Run("FLV", func(t *testing.T) {
		wantRefusal(t, mediatest.FFmpeg(t, nil, good+"-t 1 -f flv -"), "not MPEG-TS", "-f mpegts")
	})
}

func wantRefusal(t *testing.T, stream []byte, problem, advice string) {
	t.Helper()
	r, err := pipeIn(t, stream)
	if _, ok := errors.AsType[*Refusal](err); !ok {
		t.Fatalf("got %v, want a refusal", err)
	}
	r.wantShape("")
	r.wantWarning(codeRefused, problem, advice)
}

// endless repeats what next returns.
type endless struct {
	next func() []byte
	rest []byte
	read atomic.Int64 // the session reads in the background
}

func (e *endless) Read(p []byte) (int, error) {
	if len(e.rest) == 0 {
		e.rest = e.next()
	}
	n := copy(p, e.rest)
	e.rest = e.rest[n:]
	e.read.Add(int64(n))
	return n, nil
}

func TestEndlessBadInputEnds(t *testing.T) {
	random, counter := rand.NewChaCha8([32]byte{}), byte(0)
	for name, next := range map[string]func() []byte{
		"zeros": func() []byte { return make([]byte, 4096) },
		"noise": func() []byte { b := make([]byte, 4096); random.Read(b); return b },
		"a frame with no end": func() []byte {
			counter++
			return append([]byte{syncByte, 1, 0, 0x10 | counter&15}, make([]byte, packetSize-4)...)
		},
	} {
		in := &endless{next: next}
		if err := newRig(t).newSession(t.Context(), source{}, nil).readTS(in); err == io.EOF || in.read.Load() > 2*tsdemux.MaxWithoutVideo {
			t.Errorf("%s: %v after %d bytes", name, err, in.read.Load())
		}
	}
}

func TestAFileIsHeldToRealTime(t *testing.T) {
	t.Parallel()
	chunks := mustPipeIn(t, encode(t, good+"-t 10")).made()
	if took := chunks[9].ended.Sub(chunks[0].began); took < 10*time.Second-maxAhead-100*time.Millisecond || took > 10*time.Second {
		t.Errorf("10 s of stream were taken in %v", took)
	}
}

func TestBuiltInClipLoops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		pr, pw := io.Pipe()
		time.AfterFunc(90*time.Second+20*time.Millisecond, func() { pw.Close() })
		go clip.Stream(t.Context(), pw)
		if err := r.ReadTS(t.Context(), pr); err != nil {
			t.Fatal(err)
		}
		r.wantShape("B" + strings.Repeat("K", 90))
		r.wantNoWarning(complaints...)
	})
}

func FuzzReadTS(f *testing.F) {
	f.Add(encode(f, good+"-s 16x16 -b:a 8k -frames:v 4"))
	f.Add(bytes.Repeat([]byte{syncByte}, 3*packetSize))
	f.Fuzz(func(t *testing.T, stream []byte) {
		r, _ := pipeIn(t, stream)
		r.contents()
	})
}
