// Package ingest takes a stream from OBS, ffmpeg or the like, over RTMP, SRT or a pipe, and turns
// it into chunks on one rising timeline. A frame passes through these files:
//
//	rtmp.go, flv.go, rtmp/; srt.go, ts.go, tsdemux/    the protocols
//	../stream/elementary/                              whole pictures and AAC frames, found in byte streams
//	session.go, h264.go, fields.go, sound.go, pace.go  one encoder's frames, moved onto the timeline
//	schedule.go, cutter.go                             chunks, written to the Sink
//	meter.go, advice.go                                what the operator is told about them
package ingest

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/stream/media"
)

// Sink receives each chunk as its bytes are made. Calls never overlap, every BeginChunk is followed
// by an EndChunk, and the Sink may keep the slices.
type Sink interface {
	// BeginChunk starts a chunk. keyframe says that its first frame is a keyframe.
	BeginChunk(keyframe bool)
	Write(p []byte)
	EndChunk()
	// KeepAlive comes between chunks, once a second, while a slow camera makes its next picture.
	KeepAlive()
}

// Config is what an Ingest needs. All of it is required.
type Config struct {
	Sink Sink
	// Key is the stream key. SRT needs 10 to 79 characters.
	Key string
	// Rate is the stream's declared rate. The Sink enforces it; here it shapes the advice.
	Rate   unit.Rate
	Health *health.Set
	Log    *slog.Logger
}

// stallAfter is how long an encoder may send no picture before its open chunk is closed short, so
// that viewers get what there is.
const stallAfter = time.Second

// ErrReplaced ends the session of an encoder when a newer one starts to send pictures.
var ErrReplaced = errors.New("a newer encoder took over")

// Ingest is the origin's one input, whatever number of encoders come and go. It is safe for
// concurrent use.
type Ingest struct {
	key    string
	health *health.Set
	log    *slog.Logger
	meter  *meter

	mu      sync.Mutex // held while the Sink is called
	cutter  cutter
	current *session    // the encoder on air, if any
	stall   *time.Timer // runs while current is set
}

// New returns an Ingest with no encoder yet.
func New(cfg Config) *Ingest {
	in := &Ingest{key: cfg.Key, health: cfg.Health, log: cfg.Log, meter: &meter{declared: cfg.Rate, health: cfg.Health}}
	in.cutter = cutter{sink: cfg.Sink, closed: in.meter.chunk, stretch: media.FirstStretch(time.Now())}
	return in
}

// Status describes the encoder on air. It never waits for the Sink.
func (in *Ingest) Status() Status { return in.meter.status() }

func (in *Ingest) isKey(s string) bool {
	return in.key != "" && subtle.ConstantTimeCompare([]byte(strings.TrimSpace(s)), []byte(in.key)) == 1
}

// hasKey reports whether the key is a part of an address or of an SRT stream id, such as
// "live/KEY?x=1" or "#!::r=KEY,m=publish".
func (in *Ingest) hasKey(address string) bool {
	for range 1 + maxEscapes {
		parts := strings.FieldsFunc(address, func(r rune) bool { return strings.ContainsRune("/?&=,:;'\"\x00", r) || unicode.IsSpace(r) })
		if in.isKey(address) || slices.ContainsFunc(parts, in.isKey) {
			return true
		}
		address, _ = url.PathUnescape(address) // empty if it is not validly escaped
	}
	return false
}

// maxEscapes is how many times an address may have been percent-encoded: once by its user, and once by the encoder.
const maxEscapes = 2

// isHangUp reports whether err says only that the peer closed its connection or went away.
func isHangUp(err error) bool {
	op, isNetwork := errors.AsType[*net.OpError](err)
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || isNetwork && !op.Timeout()
}

// putOnAir makes s the current session. The caller holds mu.
func (in *Ingest) putOnAir(s *session) {
	if old := in.current; old != nil {
		in.takeOffAir()
		old.replaced = true
		old.cancel()
		go old.hangUp() // closing may wait on the network
		in.health.RaiseFor(tookOver(s.source, old.source), eventShownFor)
	}
	in.current = s
	in.stall = time.AfterFunc(stallAfter, func() { in.stalled(s) })
	in.meter.begin(s.source)
	in.log.Info("encoder on air", "protocol", s.source.protocol, "from", s.source.from)
}

// takeOffAir ends the current session's last chunk. The caller holds mu.
func (in *Ingest) takeOffAir() {
	in.stall.Stop()
	in.cutter.close()
	in.current = nil
	in.meter.end()
}

func (in *Ingest) stalled(s *session) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.current == s && time.Since(s.lastAt) >= stallAfter {
		in.cutter.close()
		expected, overdue := s.awaitsPicture()
		if !expected {
			in.meter.stalled()
			return
		}
		if overdue {
			in.health.Raise(pictureOverdue()) // the meter clears it with the next chunk
		}
		in.cutter.sink.KeepAlive()
		in.stall.Reset(stallAfter)
	}
}

// finish ends s, whose input ended with err, and returns the reason to give for that.
func (in *Ingest) finish(s *session, err error) error {
	defer s.cancel()
	s.release()
	s.takeFrames(s.fields.flush())
	err = cmp.Or(s.err, err)
	in.mu.Lock()
	defer in.mu.Unlock()
	if s.replaced {
		return ErrReplaced
	}
	if in.current == s {
		in.takeOffAir()
		if s.ctx.Err() == nil { // otherwise it is the origin that is leaving
			in.health.Raise(encoderGone(s.source))
		}
	}
	if r, ok := errors.AsType[*Refusal](err); ok {
		in.health.RaiseFor(r.warning(), eventShownFor)
	} else if s.ctx.Err() == nil && !isHangUp(err) {
		in.health.RaiseFor(connectionFailed(s.source, err), eventShownFor)
	} else if s.ctx.Err() == nil && s.pictures == 0 && !s.began.IsZero() {
		in.health.RaiseFor(connectionFailed(s.source, errors.New("it left before its first keyframe")), eventShownFor)
	}
	in.log.Info("encoder left", "protocol", s.source.protocol, "from", s.source.from, "reason", err)
	return err
}
