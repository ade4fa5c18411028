package ingest

// The same pictures and sound, packed in random legal ways. A failure prints the seed that repeats it.

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/ingest/rtmp"
	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// programme is an encoder's frames. Its first picture is at time zero.
type programme struct{ video, sound []media.Frame }

// programmeOf returns the frames in the rig's chunks.
func programmeOf(r *rig) (p programme) {
	for _, c := range r.contents() {
		p.video, p.sound = append(p.video, c.Video...), append(p.sound, c.Audio...)
	}
	if len(p.video) > 0 {
		start := p.video[0].DTS
		for _, frames := range [][]media.Frame{p.video, p.sound} {
			for i := range frames {
				frames[i].DTS -= start
			}
		}
	}
	return p
}

// encodeProgramme returns ffmpeg's frames, which ffmpeg has checked. The sound must be 48 kHz mono.
func encodeProgramme(t *testing.T, args string) programme {
	source := encode(t, args)
	r := mustPipeIn(t, source)
	r.wantPictures(source)
	p := programmeOf(r)
	p.sound = slices.DeleteFunc(p.sound, func(f media.Frame) bool { return f.DTS < 0 })
	return p
}

func unitsOf(f media.Frame) [][]byte {
	units, _ := media.Units(f.Data, 4)
	return units
}

// unpaced runs a session that is so late that it is never held back.
func unpaced(r *rig, read func(*session) error) error {
	s := r.newSession(r.t.Context(), source{}, nil)
	s.pace.due = time.Now().Add(-time.Hour)
	return read(s)
}

func takeTS(t *testing.T, stream io.Reader) *rig {
	r := newRig(t)
	unpaced(r, func(s *session) error { return s.readTS(stream) })
	return r
}

// takeRTMP gives a new rig everything that a publisher sent.
func takeRTMP(t *testing.T, sent []byte) *rig {
	r := newRig(t)
	conn, err := rtmp.NewConn(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(sent), io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	if publish, address, err := conn.Request(); err != nil || !publish || !slices.ContainsFunc(address, r.hasKey) {
		t.Fatalf("publish %v to %q: %v", publish, address, err)
	}
	read := func() (rtmp.Message, error) { return conn.Read(func([]string, string) error { return nil }) }
	unpaced(r, func(s *session) error { return s.readRTMP(read) })
	return r
}

// randomReads hands out its bytes in pieces of random size.
type randomReads struct {
	*rand.Rand
	rest []byte
}

func (r *randomReads) Read(p []byte) (int, error) {
	if len(r.rest) == 0 {
		return 0, io.EOF
	}
	n := copy(p[:min(len(p), 1+r.IntN(3000))], r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

// wantProgramme checks that the rig made want's frames, at their times to within RTMP's precision.
// Sound leaves with pictures, so the last of it may be missing.
func wantProgramme(t rapid.TB, r *rig, want programme) {
	got := programmeOf(r)
	same := func(a, b media.Frame) bool {
		return bytes.Equal(a.Data, b.Data) && a.IDR == b.IDR && abs(a.DTS-b.DTS) <= 180 && abs(a.Delay-b.Delay) <= 180
	}
	if len(got.video) != len(want.video) || len(got.sound) < len(want.sound)-15 || len(got.sound) > len(want.sound) {
		t.Fatalf("%d of %d pictures and %d of %d AAC frames came\n%s", len(got.video), len(want.video), len(got.sound), len(want.sound), r.logged())
	}
	for i, f := range slices.Concat(got.video, got.sound) {
		if w := slices.Concat(want.video, want.sound)[i]; !same(f, w) {
			t.Fatalf("frame %d is %d bytes at %d+%d, want %d bytes at %d+%d\n%s", i, len(f.Data), f.DTS, f.Delay, len(w.Data), w.DTS, w.Delay, r.logged())
		}
	}
	for _, w := range r.health.List() {
		if w.Code != codeOffline {
			t.Fatalf("warning: %s", w.Text)
		}
	}
}

func TestAnyPackingGivesTheEncodersFrames(t *testing.T) {
	for name, args := range map[string]string{"slices": "-bf 0 -slices 3", "B-frames": "-bf 3"} {
		want := encodeProgramme(t, good+args+" -t 2")
		for container, take := range map[string]func(*rand.Rand) *rig{
			"MPEG-TS": func(rnd *rand.Rand) *rig { return takeTS(t, &randomReads{rnd, packTS(rnd, want)}) },
			"RTMP":    func(rnd *rand.Rand) *rig { return takeRTMP(t, packRTMP(rnd, want)) },
		} {
			t.Run(name+" in "+container, rapid.MakeCheck(func(t *rapid.T) {
				wantProgramme(t, take(seeded(rapid.Uint64().Draw(t, "seed"))), want)
			}))
		}
	}
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// ffmpeg is the judge of whether the random packings are legal.
func TestFFmpegReadsTheRandomMPEGTS(t *testing.T) {
	t.Parallel()
	source := encode(t, good+"-bf 0 -slices 3 -t 2")
	p, want := programmeOf(mustPipeIn(t, source)), mediatest.Pictures(t, source)
	for seed := range uint64(6) {
		stream := packTSWith(seeded(seed), p, tsHabits{stride: packetSize, cuts: int(seed % 3), delimiters: seed%2 == 0})
		bare := mediatest.FFmpeg(t, stream, "-f mpegts -i pipe:0 -map 0:v -c copy -bsf:v setts=ts=N*3000 -f h264 -")
		if !slices.Equal(mediatest.Pictures(t, bare), want) {
			t.Errorf("seed %d: ffmpeg finds other pictures", seed)
		}
	}
}

func TestLostPacketsNeverPassInSilence(t *testing.T) {
	t.Parallel()
	source := encode(t, good+"-t 2")
	want := programmeOf(mustPipeIn(t, source))
	rapid.Check(t, func(rt *rapid.T) {
		from := packetSize * rapid.IntRange(60, len(source)/packetSize-60).Draw(rt, "first packet")
		to := from + packetSize*rapid.IntRange(1, 15).Draw(rt, "packets")
		r := takeTS(t, bytes.NewReader(slices.Concat(source[:from], source[to:])))
		got := programmeOf(r)
		for _, f := range got.video {
			if !slices.ContainsFunc(want.video, func(w media.Frame) bool { return bytes.Equal(w.Data, f.Data) }) {
				rt.Fatalf("a damaged picture was passed on at %d", f.DTS)
			}
		}
		for i := 1; i < len(got.sound); i++ {
			at := slices.IndexFunc(want.sound, func(w media.Frame) bool { return w.DTS == got.sound[i].DTS })
			inPlace := at >= 0 && bytes.Equal(want.sound[at].Data, got.sound[i].Data) && got.sound[i].DTS-got.sound[i-1].DTS == aacFrame
			if !inPlace && !strings.Contains(r.logged(), codeBadSound) {
				rt.Fatalf("sound was lost at %d with no warning", got.sound[i].DTS)
			}
		}
		if len(got.video) < len(want.video) && !strings.Contains(r.logged(), codeBadFrame) {
			rt.Fatalf("%d pictures were lost with no warning", len(want.video)-len(got.video))
		}
	})
}

func stampAt(dts media.Ticks) elementary.Stamp {
	return elementary.Stamp{DTS: dts, PTS: dts, Known: true}
}
