package ingest

// An Ingest whose Sink is a disk keeps no picture waiting, since a crash would lose that.
// A picture that is early is dated as if it had waited, and the Sink holds it back from viewers.

import "time"

const (
	// roomPoll is how often a reader that has paused looks whether it may go on.
	roomPoll = 20 * time.Millisecond
	// unrecordedPieces bounds the reads that are on their way to a Recorder.
	unrecordedPieces = 64
)

// Recorder is a Sink that outlasts a crash. It gets each picture as soon as that is known to be whole.
type Recorder interface {
	Sink
	// HoldUntil says when viewers may get what follows. Nothing that came before is held any longer than that.
	HoldUntil(time.Time)
	// Full reports whether so much is held back that the encoder must wait. It may be called at any time.
	Full() bool
}

// leavesHolding reports whether a Recorder holds the session's early pictures.
func (s *session) leavesHolding() bool { return s.in.recorder != nil && !s.recording }

// mustPause reports whether the encoder's next bytes are safer left with it.
func (s *session) mustPause() bool {
	if !s.leavesHolding() {
		return false
	}
	r, held := s.bytes, s.turn.held.Load()
	full := held && r.limit.Load() == 0 && s.in.recorder.Full()
	if full && !r.keptBack {
		r.overflowed.Store(true)
		r.behindSince = time.Now()
	}
	r.keptBack = full || r.keptBack && held
	return full || len(r.pieces) >= unrecordedPieces
}

// takenAt returns when a picture that is so early counts as taken in. The caller holds in.mu.
// As in turn.go, a source that is ahead follows what is held, and a live one has that let go.
func (s *session) takenAt(early time.Duration) time.Time {
	in, t, now := s.in, &s.turn, time.Now()
	if in.recorder == nil {
		return now
	}
	held := in.heldFor()
	if early > 0 && !t.wasEarly {
		s.pace.due, t.wasEarly = s.pace.due.Add(held), true
	}
	if early > 0 || s.pictures == 0 {
		t.liveSince = now
	}
	if held > 0 && now.Sub(t.liveSince) > lookFor {
		held, s.lastAt, in.clock = 0, now, sourceClock{}
	}
	in.heldUntil = now.Add(max(early, held))
	in.recorder.HoldUntil(in.heldUntil)
	return in.heldUntil
}

// heldFor returns how much longer the Recorder holds the last picture back. The caller holds mu.
func (in *input) heldFor() time.Duration { return max(0, time.Until(in.heldUntil)) }

// takeRest returns how long the encoder has rested before its next picture. While the Recorder held its last one, that is no rest. The caller holds in.mu.
func (s *session) takeRest() time.Duration {
	rest := s.bytes.takeRest()
	if s.turn.wasEarly && time.Since(s.lastAt) < leastRest {
		return 0
	}
	return rest
}
