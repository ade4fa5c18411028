// Package ingest takes a stream from OBS, ffmpeg or the like, over RTMP, SRT or a pipe, and turns
// it into chunks on one rising timeline. A frame passes through these files:
//
//	rtmp.go, flv.go, rtmp/; srt.go, ts.go, tsdemux/    the protocols
//	../stream/elementary/                              whole pictures and AAC frames, found in byte streams
//	session.go, h264.go, fields.go, sound.go           one encoder's frames, moved onto the timeline
//	showingorder.go, picturetimes.go, strays.go        the times that it left out, or got wrong
//	sender.go                                          in place of all those, the seconds of an `umbra send`
//	readahead.go, pace.go, turn.go, replies.go         how early they come, and their wait
//	queue.go, queue_doubt.go, epoch.go                 how old they are when an encoder connects
//	headstart.go                                       whether that wait grows
//	recorder.go                                        how an `umbra send` has them wait on its disk instead
//	losses.go, leftovers.go                            those that never go on
//	age.go, arrivals.go, trend.go, rhythm.go           how late they come, and why
//	input.go, telescopes.go, switcher.go               one input for each key, and which of them is on air
//	reserve.go, holes.go, latetape.go                  what the others keep, and which of that the show lacks
//	pulse.go                                           whether inputs stopped together
//	schedule.go, anchor.go, cutter.go                  chunks, written to the Sink
//	meter.go, advice.go                                what the operator is told about them
package ingest

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
)

// Sink receives each chunk as its bytes are made. Calls never overlap, every BeginChunk is followed
// by an EndChunk, and the Sink may keep the slices.
type Sink interface {
	BeginChunk(Start)
	Write(p []byte)
	EndChunk()
	// KeepAlive comes between chunks, once a second, while a slow camera makes its next picture.
	KeepAlive()
	// BreakOff says that the encoder has stopped within the open chunk, which is about to be ended short.
	BreakOff()
}

// Start describes a chunk that begins.
type Start struct {
	// Keyframe says that its first frame is a keyframe.
	Keyframe bool
	// Break says that it does not continue the last chunk, as when the encoder has connected again.
	Break bool
	// Made is when that frame would have come, by its timestamp, had nothing held it up.
	Made time.Time
	// Held is how long before Made that frame had reached the origin, which held it back. Doubt includes it.
	Held time.Duration
	// These are as in slicer.Start.
	Delay                slicer.Delay
	Doubt, Unread, Burst time.Duration
	OwnRhythm            bool
	// Behind is how much newer video is waiting at the origin already, if the chunk is from a queue.
	Behind time.Duration
	// After is how much of the stream has passed since the last chunk began.
	After time.Duration
	// Early says that the last chunk was older than its Made said, and so this one may be too.
	Early bool
	// Lead is how long before Made the sound begins.
	Lead time.Duration
	// Sent names the sender's second that the chunk is, or is the start of. It is zero for any other encoder.
	Sent sent.ID
	// Telescope is the name of that sender's input.
	Telescope string
}

// Config is what an Ingest needs. All of it is required.
type Config struct {
	// Sink may be a Recorder.
	Sink Sink
	// Key is the stream key. SRT needs 10 to 79 characters.
	Key string
	// Bars, if set, reports whether encoders are refused whatever key they show. It may wait, and is asked before the key is compared.
	Bars func() bool
	// Holds, if set, reports whether one telescope is refused though it shows its key.
	Holds func(telescope string) bool
	// CutOff, if set, takes chunks of the video that was still waiting when an encoder was hung up on. It must not block.
	CutOff func(chunk []byte)
	// Late, if set, takes a second from an input in reserve, for whose time the show has no picture. It must not block.
	// It calls archived if the archive takes the second, which then no longer counts as lost.
	Late func(s sent.Second, chunk []byte, archived func())
	// Epochs, if set, is what Ingest.Epochs returned in the last run.
	Epochs Epochs
	// Leftovers may be nil.
	Leftovers Leftovers
	// Rate gives the stream's declared rate. The Sink enforces it; here it shapes the advice.
	Rate   func() unit.Rate
	Health *health.Set
	Log    *slog.Logger
}

// Ingest is the origin's one stream, whatever number of encoders come and go. It is safe for
// concurrent use.
type Ingest struct {
	*input   // the one that takes Config.Key
	bars     func() bool
	holds    func(telescope string) bool
	health   *health.Set
	rate     func() unit.Rate
	epochs   Epochs // from the last run
	switcher switcher

	adding sync.Mutex // held while the list of inputs is changed
}

// New returns an Ingest with no encoder yet.
func New(cfg Config) *Ingest {
	in := &Ingest{health: cfg.Health, rate: cfg.Rate, epochs: cfg.Epochs}
	sw := &in.switcher
	sw.health, sw.log, sw.cutOff, sw.leftovers = cfg.Health, cfg.Log, cfg.CutOff, cfg.Leftovers
	sw.late = cfg.Late
	recorder, records := cfg.Sink.(Recorder)
	sw.cutter = cutter{sink: cfg.Sink, atOnce: records, closed: func(chunkFacts) { sw.chunks.Add(1) }}
	in.bars, in.holds = cfg.Bars, cfg.Holds
	in.input = in.newInput("", cfg.Key, cfg.Log)
	in.input.recorder = recorder
	sw.inputs.Store(&[]*input{in.input})
	sw.onAir.Store(in.input)
	return in
}

// Status describes the encoder on air. It never waits for the Sink.
func (in *Ingest) Status() Status {
	status := in.switcher.onAir.Load().meter.status()
	status.Chunks = in.switcher.chunks.Load()
	return status
}

// SetPaired says whether there is another origin, which must cut the stream into the same chunks.
func (in *Ingest) SetPaired(paired bool) { in.switcher.paired.Store(paired) }

// isHangUp reports whether err says only that the peer closed its connection or went away.
func isHangUp(err error) bool {
	op, isNetwork := errors.AsType[*net.OpError](err)
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || isNetwork && !op.Timeout()
}
