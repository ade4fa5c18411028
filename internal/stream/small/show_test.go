package small

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

const (
	testRate = 300 * unit.Kbps
	// A test show gets this much brighter each second, so that a picture tells its time.
	brighterPerSecond = 50
	// toneHz is a test show's sound.
	toneHz = 440
)

// show returns seconds of a picture and a tone, cut into chunks of one second. The options are ffmpeg's, for its output.
func show(t *testing.T, seconds, fps int, options string) (chunks []media.Content) {
	t.Helper()
	all, err := media.ParseFile(mediatest.FFmpeg(t, nil, fmt.Sprintf(
		"-f lavfi -i color=s=32x18:r=%d:d=%d,geq=lum=20+%d*T:cb=128:cr=128,scale=960:540 -f lavfi -i sine=f=%d:r=48000:d=%[2]d "+
			"-c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p -g %[5]d -sc_threshold 0 -x264-params repeat-headers=1 -c:a aac -ac 2 -b:a 128k %s "+
			"-movflags empty_moov+default_base_moof+skip_trailer -video_track_timescale 90000 -frag_duration 90000000 -f mp4 -",
		fps, seconds, brighterPerSecond, toneHz, 2*fps, options)))
	if err != nil {
		t.Fatal(err)
	}
	for video := range slices.Chunk(all.Video, fps) {
		c := media.Content{Video: video, Break: len(chunks) == 0, Stretch: 7, Sequence: uint32(100 + len(chunks))}
		if video[0].IDR {
			c.Settings = all.Settings
		}
		chunks = append(chunks, c)
	}
	for i, f := range all.Audio {
		f.DTS, f.Length = all.Settings.Audio.Span(int64(i)), all.Settings.Audio.Span(1)
		c := &chunks[min(int(f.DTS/media.Second), len(chunks)-1)]
		c.Audio = append(c.Audio, f)
	}
	return chunks
}

const firstSeq = 40

// signed numbers the chunks. It leaves a gap for each that has no video.
func signed(t *testing.T, contents []media.Content) (full []*chunk.Chunk) {
	for i, c := range contents {
		if c.Video != nil {
			header := chunk.Header{Run: 5, Seq: uint64(firstSeq + i), Time: unit.Instant(i + 1), Link: "link"}
			full = append(full, &chunk.Chunk{Header: header, Parts: [][]byte{mediatest.Chunk(t, c)}})
		}
	}
	return full
}

// running starts a Maker that lasts as long as the test.
func running(t *testing.T, cfg Config) *Maker {
	m := New(cfg)
	ctx, stop := context.WithCancel(t.Context())
	var making sync.WaitGroup
	making.Go(func() { m.Run(ctx) })
	t.Cleanup(func() {
		stop()
		making.Wait()
	})
	return m
}

// shrink returns the small picture, once it has checked what must hold whatever the method.
func shrink(t *testing.T, program string, rate unit.Rate, contents []media.Content) (made []Chunk) {
	t.Helper()
	out := make(chan Chunk)
	m := running(t, Config{Rate: rate, FFmpeg: program, Patience: time.Minute, Made: func(c Chunk) { out <- c }})
	var bytes int
	var length time.Duration
	for _, full := range signed(t, contents) {
		m.Add(full)
		c := <-out
		want, got := parse(t, full.Bytes()), parse(t, c.Bytes)
		if c.Header.Run != full.Run || c.Header.Link != full.Link || c.Header.Seq != full.Seq || c.Header.Time != full.Time || (c.Header.Flags == chunk.Keyframe) != (got.Settings != nil) {
			t.Errorf("the small chunk of %+v is %+v", full.Header, c.Header)
		}
		if got.start() != want.start() || got.length() != want.length() || got.Break != want.Break || got.Stretch != want.Stretch || got.Sequence != want.Sequence {
			t.Errorf("chunk %d runs from %d for %d, and the full one from %d for %d; or their counts differ", full.Seq, got.start(), got.length(), want.start(), want.length())
		}
		if c.Method == Encoded && got.Settings == nil {
			t.Errorf("chunk %d has no keyframe", full.Seq)
		}
		bytes, length = bytes+len(c.Bytes), length+want.length().Duration()
		if bytes > rate.Bytes(length+MaxBurst) {
			t.Errorf("%d bytes in %v", bytes, length)
		}
		made = append(made, c)
	}
	return made
}

func parse(t *testing.T, data []byte) second {
	t.Helper()
	c, err := media.Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	return second{Content: c}
}

func wantMethods(t *testing.T, made []Chunk, want ...Method) {
	t.Helper()
	for i, c := range made {
		if c.Method != want[min(i, len(want)-1)] || (c.Why == nil) != (c.Method == Encoded) {
			t.Fatalf("chunk %d is %s, because %v; want %v", i, c.Method, c.Why, want)
		}
	}
}

func fileOf(t *testing.T, made []Chunk) []byte {
	var chunks [][]byte
	for _, c := range made {
		chunks = append(chunks, c.Bytes)
	}
	return mediatest.Export(t, chunks...)
}

// timesShown decodes a test show, and returns the time that each picture tells.
func timesShown(t *testing.T, file []byte) (seconds []float64) {
	const pixels, frameBytes = "2:2", 6
	for frame := range slices.Chunk(mediatest.FFmpeg(t, file, "-i pipe:0 -map 0:v -vf scale="+pixels+" -vsync passthrough -enc_time_base 1:90000 -f rawvideo -"), frameBytes) {
		seconds = append(seconds, (float64(frame[0])-20)/brighterPerSecond)
	}
	return seconds
}

// worstClick decodes a test show's sound, and returns how far a sample is from what the two before it predict for a
// pure tone, as a share of the tone's height. It leaves out the first and last tenth of a second.
func worstClick(t *testing.T, file []byte) (worst float64) {
	const rate = 48000
	var samples []float64
	for b := range slices.Chunk(mediatest.FFmpeg(t, file, "-i pipe:0 -map 0:a -ac 1 -f f32le -"), 4) {
		samples = append(samples, float64(math.Float32frombits(binary.LittleEndian.Uint32(b))))
	}
	samples = samples[rate/10 : len(samples)-rate/10]
	for i := 2; i < len(samples); i++ {
		worst = max(worst, math.Abs(samples[i]-2*math.Cos(2*math.Pi*toneHz/rate)*samples[i-1]+samples[i-2]))
	}
	return worst / slices.Max(samples)
}
