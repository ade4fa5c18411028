package pictures

import (
	"cmp"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tuning"
)

// Unused is the small picture's state once the full one has taken its place.
const Unused playout.State = "unused"

// screen passes on all of the full picture, and of the small one only the seconds that the full one has not reached.
// A player that shows each number in the picture that brings it first thus sees every number once, or is told of its gap.
type screen struct {
	full, small playout.Sink

	shown       uint64 // the newest number, in either picture
	fullShows   bool   // it was the full picture's
	smallPlayed bool   // the small picture has been on the screen
	fullState   playout.State
	smallState  playout.State // as its node says
	told        playout.State // as the small sink last heard

	// The small picture runs a second or two behind. So when the full one first comes, what it plays is held until
	// the small one has got there, and the change skips nothing. Later a hold could make its word that it is live untrue.
	admitted  bool
	held      []func()
	heldFrom  uint64 // the first number that is held
	heldUntil unit.Instant
}

// lacksFull reports whether the viewer waits for the full picture, or has lost it.
func (s *screen) lacksFull() bool {
	return s.fullState == playout.Queued || s.fullState == playout.Behind || !s.fullShows && s.told != Unused
}

// smallShows reports whether the newest second was the small picture's.
func (s *screen) smallShows() bool { return s.smallPlayed && !s.fullShows }

// advance ends a hold that has lasted too long, and returns when to call it next.
func (s *screen) advance(now unit.Instant) unit.Instant {
	if s.held == nil {
		return unit.Never
	}
	s.heldUntil = cmp.Or(s.heldUntil, now.Add(tuning.AwaitSmallFor))
	if now < s.heldUntil {
		return s.heldUntil
	}
	s.release()
	return unit.Never
}

// holdOnlyIfLive takes either picture's state. A report of trouble must not wait, and a picture in trouble is not worth waiting for.
func (s *screen) holdOnlyIfLive(state playout.State) {
	if s.held != nil && state != playout.Live {
		s.release()
	}
}

func (s *screen) release() {
	held := s.held
	s.held, s.heldUntil = nil, 0
	s.reportSmallGap(s.heldFrom)
	for _, event := range held {
		event()
	}
}

// reportSmallGap tells of the numbers between the newest one shown and the next.
func (s *screen) reportSmallGap(next uint64) {
	if s.shown != 0 && next > s.shown+1 {
		s.small.Gap(s.shown+1, next-1)
	}
}

func (s *screen) tellSmall(state playout.State) {
	if state != s.told {
		s.told = state
		s.small.State(state)
	}
}

func (s *screen) passFull(event func()) {
	if s.held == nil {
		event()
	} else {
		s.held = append(s.held, event)
	}
}

// fullEnv is the full node's tree.Env.
type fullEnv struct {
	conn.Network
	fullSink
}

type fullSink struct{ *screen }

func (s fullSink) State(state playout.State) {
	s.fullState = state
	s.passFull(func() { s.full.State(state) })
	s.holdOnlyIfLive(state)
}

func (s fullSink) Gap(from, to uint64) { s.passFull(func() { s.full.Gap(from, to) }) }

func (s fullSink) Play(c *chunk.Chunk) {
	if s.held == nil && s.told != Unused && s.shown != 0 && c.Seq > s.shown+1 {
		s.held, s.heldFrom = []func(){}, c.Seq
		if s.admitted || s.told != playout.Live {
			s.release()
		}
	}
	s.admitted = true
	s.passFull(func() {
		s.full.Play(c)
		if c.Seq > s.shown {
			s.shown, s.fullShows = c.Seq, true
			s.tellSmall(Unused)
		}
	})
}

type smallSink struct{ *screen }

func (s smallSink) State(state playout.State) {
	s.smallState = state
	if !s.fullShows {
		s.tellSmall(state)
	}
	s.holdOnlyIfLive(state)
}

// Gap does nothing, because the node does not know which numbers the full picture has shown.
func (smallSink) Gap(_, _ uint64) {}

func (s smallSink) Play(c *chunk.Chunk) {
	if s.held != nil && c.Seq >= s.heldFrom {
		s.release()
	}
	if c.Seq <= s.shown {
		return
	}
	s.tellSmall(s.smallState)
	s.reportSmallGap(c.Seq)
	s.shown, s.fullShows, s.smallPlayed = c.Seq, false, true
	s.small.Play(c)
	if s.held != nil && c.Seq+1 == s.heldFrom {
		s.release()
	}
}
