package ingest

// Encoders with one key take turns, so that a newer one cuts off nothing which an older one has delivered.
//
// A newer encoder that is ahead of real time would have to wait anyway, so it waits until the older one is played out.
// Any other would stay late by that wait. For that one, the older one's pictures are passed on without delay,
// and the Sink archives those that viewers have no time for.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"umbra/internal/base/wait"
	"umbra/internal/stream/media"
)

// maxInLine is how many encoders with one key may have video waiting. Each takes up to twice aheadBytes of memory.
const maxInLine = 8

// turn is a session's place among those of its input.
type turn struct {
	// paced ends with hurry, after which no picture is held.
	paced context.Context
	hurry func()
	// held says that the last picture was early, or that the first waits for its turn.
	held atomic.Bool

	// Owned by the session's goroutine.
	inLine bool
	// These are for a Recorder. liveSince is the time of the first picture, or of the last that was early.
	wasEarly  bool
	liveSince time.Time
}

// awaitTurn waits, before the first keyframe, until the older encoders have nothing left here.
func (s *session) awaitTurn() {
	t := &s.turn
	if t.inLine {
		return
	}
	t.inLine = true
	s.bytes.widen()
	t.held.Store(s.queue.ahead)
	older := s.in.joinLine(s)
	if !s.queue.ahead {
		for _, o := range older {
			o.turn.hurry()
		}
	}
	for _, o := range older {
		o.bytes.stopSoon()
		o.awaitDry(s.ctx)
	}
	if s.queue.ahead {
		s.pace.due = time.Now().Add(maxAhead) // the older one has used up the head start
	}
}

// awaitDry returns once the session waits for its encoder, and not just for a reader that has paused.
func (s *session) awaitDry(ctx context.Context) {
	for pauses := int64(0); ; wait.For(ctx, 5*roomPoll) {
		select {
		case <-s.bytes.dry:
		case <-s.ctx.Done():
			return
		case <-ctx.Done():
			return
		}
		before := pauses
		pauses = s.bytes.pauses.Load()
		if pauses == before {
			return
		}
	}
}

// awaitDue holds a picture that is early, or else returns how long the Recorder must.
func (s *session) awaitDue(dts media.Ticks, exposed bool) time.Duration {
	early := s.pace.early(dts, exposed)
	s.turn.held.Store(early > 0 && s.turn.paced.Err() == nil)
	if s.leavesHolding() {
		return early
	}
	if early > 0 {
		wait.For(s.turn.paced, early)
	}
	return 0
}

// joinLine returns the sessions before s that may have video waiting.
func (in *input) joinLine(s *session) (older []*session) {
	in.lineMu.Lock()
	defer in.lineMu.Unlock()
	older = slices.DeleteFunc(slices.Clone(in.line), func(o *session) bool { return !o.delivers() })
	in.line = append(in.line, s)
	return older
}

// leaveLine reports whether a newer session is about to go on from s.
func (in *input) leaveLine(s *session) (followed bool) {
	in.lineMu.Lock()
	defer in.lineMu.Unlock()
	i := slices.Index(in.line, s)
	if i < 0 {
		return false
	}
	in.line = slices.Delete(in.line, i, i+1)
	return i < len(in.line)
}

// holdsAny reports whether an encoder is being held back.
func (in *input) holdsAny() bool {
	in.lineMu.Lock()
	defer in.lineMu.Unlock()
	return slices.ContainsFunc(in.line, func(s *session) bool { return s.delivers() && s.turn.held.Load() })
}

func (in *input) lineIsFull() bool {
	in.lineMu.Lock()
	defer in.lineMu.Unlock()
	return len(in.line) >= maxInLine
}

// awaitPlaceInLine keeps an encoder from starting while the line is full.
func (in *input) awaitPlaceInLine(ctx context.Context) {
	for in.lineIsFull() && ctx.Err() == nil {
		wait.For(ctx, acceptRetry)
	}
}
