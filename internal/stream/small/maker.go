// Package small makes a broadcast's small picture from its full one: for each full chunk of video, one chunk
// at a low rate with the same number and the same span of time.
//
// Each chunk is encoded by an ffmpeg process of its own, and begins with a keyframe. So there is no encoder to
// restart after a cut, a change of size or a crash. Where ffmpeg is missing, fails or is late, the chunk is thinned
// instead, to one of the full picture's keyframes and its sound. journal/small-picture-source.md has the options.
package small

import (
	"context"
	"sync"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

const (
	// MinRate is the lowest rate that has room for sound, a picture and a chunk's headers.
	MinRate = 64 * unit.Kbps
	// DefaultPatience is several times what ffmpeg usually takes, and leaves viewers most of their 8 s.
	DefaultPatience = 2 * time.Second
	// maxWaiting bounds the chunks before and after ffmpeg. It is well over what an encoder sends at once after a stall.
	maxWaiting = 32
)

// Method says how a small chunk was made.
type Method string

const (
	// Encoded is moving video from ffmpeg, with mono sound.
	Encoded Method = "encoded"
	// Thinned shows one of the full picture's keyframes, and a newer one whenever the rate allows.
	Thinned Method = "thinned"
	// Black is what is left if no keyframe can be shown by itself, or none fits the rate.
	Black Method = "black"
)

// Chunk is one chunk of the small picture, ready to be signed.
type Chunk struct {
	// Header is the full chunk's, but for its flags. Signing fills in the size and the hash.
	Header chunk.Header
	Bytes  []byte
	Method Method
	// Why says why it is not Encoded.
	Why error
}

// Config is what a Maker needs.
type Config struct {
	// Rate counts all the bytes of the small chunks. It is at least MinRate.
	Rate unit.Rate
	// FFmpeg is the program's path, or a name to look for in PATH.
	FFmpeg string
	// Patience is how long a chunk waits for ffmpeg before it is thinned.
	Patience time.Duration
	// Made takes the small chunks, in order.
	Made func(Chunk)
}

// Maker makes the small picture. It is safe for concurrent use.
type Maker struct {
	cfg     Config
	full    chan *chunk.Chunk
	encoder *supervisor
}

// New returns a Maker, which does nothing before Run.
func New(cfg Config) *Maker {
	return &Maker{cfg: cfg, full: make(chan *chunk.Chunk, maxWaiting), encoder: newSupervisor(ffmpeg{cfg.FFmpeg, cfg.Rate}.encode, cfg.Patience)}
}

// Add takes the next full chunk, and returns at once. It reports false if the chunk is left out because Made has not kept up.
// A chunk that holds no video has no small one either.
func (m *Maker) Add(full *chunk.Chunk) bool {
	select {
	case m.full <- full:
		return true
	default:
		return false
	}
}

// Run makes chunks until ctx ends. No ffmpeg outlives it.
func (m *Maker) Run(ctx context.Context) {
	jobs := make(chan job, maxWaiting)
	var delivering sync.WaitGroup
	delivering.Go(func() { m.deliver(ctx, jobs) })
	m.begin(ctx, jobs)
	close(jobs)
	delivering.Wait()
	m.encoder.running.Wait()
}

// job is a chunk that ffmpeg may be working on.
type job struct {
	header  chunk.Header
	second  second
	encoded <-chan outcome
}

func (m *Maker) begin(ctx context.Context, jobs chan<- job) {
	var recent history
	for {
		select {
		case <-ctx.Done():
			return
		case full := <-m.full:
			content, err := media.Parse(full.Bytes())
			if err != nil {
				continue
			}
			s := recent.add(full.Seq, content)
			jobs <- job{full.Header, s, m.encoder.start(ctx, s)}
		}
	}
}

func (m *Maker) deliver(ctx context.Context, jobs <-chan job) {
	out := output{budget: budget{rate: m.cfg.Rate}}
	for j := range jobs {
		encoded := <-j.encoded
		if ctx.Err() == nil {
			m.cfg.Made(out.next(j.header, j.second, encoded))
		}
	}
}
