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
	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

const (
	// lookFor is how long a newer encoder has to show that it is ahead of real time. Only one that finds another being held back is looked at.
	lookFor = 3 * time.Second
	// mostLookedAt bounds the frames that wait meanwhile, for an encoder whose clock stands still.
	mostLookedAt = 2000
	// maxInLine is how many encoders with one key may have video waiting. Each takes up to aheadBytes of memory.
	maxInLine = 8
)

// turn is a session's place among those of its input.
type turn struct {
	// paced ends with hurry, after which no picture is held.
	paced context.Context
	hurry func()
	// held says that the last picture was early, or that the first waits for its turn.
	held atomic.Bool

	// Owned by the session's goroutine.
	look   look
	inLine bool
	// These are for a Recorder. liveSince is the time of the first picture, or of the last that was early.
	wasEarly  bool
	liveSince time.Time
}

// look holds a newer encoder's first frames, until their pace is known.
type look struct {
	over, ahead bool
	began       time.Time
	first       elementary.Stamp
	frames      []func()
}

// lookAt takes the stamp of each picture before that is taken in.
func (s *session) lookAt(stamp elementary.Stamp) {
	l := &s.turn.look
	if l.over {
		return
	}
	if l.began.IsZero() {
		l.began, l.first = time.Now(), stamp
	}
	took := time.Since(l.began)
	switch {
	case s.leavesHolding() || !s.in.holdsAny():
		s.endLook(false)
	case stamp.Known && l.first.Known && (stamp.DTS-l.first.DTS).Duration() > took+maxAhead:
		s.endLook(true)
	case took >= lookFor || len(l.frames) >= mostLookedAt:
		s.endLook(false)
	}
}

// afterLook takes a frame in, at once or when the look is over.
func (s *session) afterLook(take func()) {
	l := &s.turn.look
	if l.over || l.began.IsZero() {
		take()
		return
	}
	came := s.bytes.came
	l.frames = append(l.frames, func() {
		s.bytes.came = came
		take()
	})
}

func (s *session) endLook(ahead bool) {
	if s.turn.look.over {
		return
	}
	frames, came := s.turn.look.frames, s.bytes.came
	s.turn.look = look{over: true, ahead: ahead && len(frames) > 0}
	for _, take := range frames {
		take()
	}
	s.bytes.came = came
}

// awaitTurn waits, before the first keyframe, until the older encoders have nothing left here.
func (s *session) awaitTurn() {
	t := &s.turn
	if t.inLine {
		return
	}
	t.inLine = true
	s.bytes.widen()
	t.held.Store(t.look.ahead)
	older := s.in.joinLine(s)
	if !t.look.ahead {
		for _, o := range older {
			o.turn.hurry()
		}
	}
	for _, o := range older {
		o.bytes.stopSoon()
		o.awaitDry(s.ctx)
	}
	if t.look.ahead {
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
