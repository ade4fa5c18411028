// Package small makes a broadcast's small picture from its full one: for each full chunk of video, one chunk
// at a low rate with the same number and the same span of time.
//
// Each chunk is encoded by an ffmpeg process of its own, and begins with a keyframe. So there is no encoder to
// restart after a cut, a change of size or a crash. Where ffmpeg is missing, fails or is late, the chunk is thinned
// instead, to one of the full picture's keyframes and its sound. journal/small-picture-source.md has the options.
package small

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

const (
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
	// Supplied is what the source sent for a full chunk that holds no video.
	Supplied Method = "supplied"
	// None has no bytes, because the full chunk holds no video and the source sent nothing for it.
	None Method = "none"
)

var errNoVideo = errors.New("the source's chunks hold no video")

// Chunk is one chunk of the small picture, ready to be signed.
type Chunk struct {
	// Header is the full chunk's, but for its flags. Signing fills in the size and the hash.
	Header chunk.Header
	Bytes  []byte
	Method Method
	// Why says why it is neither Encoded nor Supplied.
	Why error
}

// Config is what a Maker needs.
type Config struct {
	// Rate counts all the bytes of the small chunks. It is at least MinRate, or zero to make none.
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
	cfg      Config
	rate     atomic.Int64
	full     chan input
	encoder  *supervisor
	supplied supplied
}

// input is a full chunk.
type input struct {
	*chunk.Chunk
	own bool // this origin has signed it
}

// New returns a Maker, which does nothing before Run.
func New(cfg Config) *Maker {
	m := &Maker{cfg: cfg, full: make(chan input, maxWaiting), encoder: newSupervisor(ffmpeg{cfg.FFmpeg}.encode, cfg.Patience)}
	m.SetRate(cfg.Rate)
	return m
}

// SetRate changes Config.Rate from the next chunk on.
func (m *Maker) SetRate(rate unit.Rate) { m.rate.Store(int64(rate)) }

// Failure returns why ffmpeg is not being used, or nil.
func (m *Maker) Failure() error { return m.encoder.lastFailure() }

// Supply gives the small chunk for a full one that holds no video, and has not been added yet. It keeps data.
func (m *Maker) Supply(fullSum [sha256.Size]byte, data []byte) {
	m.supplied.add(suppliedChunk{fullSum, data})
}

// Add takes the next full chunk, and returns at once. It reports false if the chunk is left out because Made has not kept up.
func (m *Maker) Add(full *chunk.Chunk) bool { return m.add(input{full, true}) }

// Follow takes a chunk of the other origin while this one stands by, and makes nothing of it. After a takeover, the Maker
// so has the pictures since the last keyframe, and knows whether ffmpeg works.
func (m *Maker) Follow(full *chunk.Chunk) { m.add(input{full, false}) }

func (m *Maker) add(full input) bool {
	select {
	case m.full <- full:
		return true
	default:
		return false
	}
}

// Run makes chunks until ctx ends. No ffmpeg outlives it.
func (m *Maker) Run(ctx context.Context) error {
	jobs := make(chan job, maxWaiting)
	var delivering sync.WaitGroup
	delivering.Go(func() { m.deliver(ctx, jobs) })
	m.begin(ctx, jobs)
	close(jobs)
	delivering.Wait()
	m.encoder.running.Wait()
	return nil
}

// job is a chunk that ffmpeg may be working on.
type job struct {
	header   chunk.Header
	second   second
	encoded  <-chan outcome // nil if the chunk holds no video
	supplied []byte
}

func (m *Maker) begin(ctx context.Context, jobs chan<- job) {
	var recent history
	for {
		select {
		case <-ctx.Done():
			return
		case full := <-m.full:
			j, wanted := m.start(ctx, &recent, full)
			if wanted {
				jobs <- j
			}
		}
	}
}

// start adds a chunk to the history, and reports whether a small one is being made of it.
func (m *Maker) start(ctx context.Context, recent *history, full input) (j job, wanted bool) {
	data, rate := full.Bytes(), unit.Rate(m.rate.Load())
	j.header, wanted = full.Header, full.own && rate != 0
	content, err := media.Parse(data)
	if err != nil {
		if wanted {
			j.supplied = m.supplied.take(data)
		}
		return j, wanted
	}
	j.second = recent.add(full.Seq, content)
	j.second.rate = rate
	if wanted {
		j.encoded = m.encoder.start(ctx, j.second)
	} else if rate != 0 {
		m.encoder.rehearse(ctx, j.second)
	}
	return j, wanted
}

func (m *Maker) deliver(ctx context.Context, jobs <-chan job) {
	var out output
	for j := range jobs {
		made := j.finish(&out)
		if ctx.Err() == nil {
			m.cfg.Made(made)
		}
	}
}

// finish waits for ffmpeg.
func (j job) finish(out *output) Chunk {
	header := chunk.Header{Run: j.header.Run, Seq: j.header.Seq, Time: j.header.Time, Counts: j.header.Counts, Link: j.header.Link}
	switch {
	case j.encoded != nil:
		return out.next(header, j.second, <-j.encoded)
	case j.supplied != nil:
		header.Flags = chunk.Keyframe
		return Chunk{Header: header, Bytes: j.supplied, Method: Supplied}
	}
	return Chunk{Header: header, Method: None, Why: errNoVideo}
}
