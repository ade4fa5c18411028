package local

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// Rounds schedules a node's periodic work, and notices when the node itself was stalled.
type Rounds struct {
	earliest                     time.Duration
	last, next, wake, drainUntil unit.Instant
	heldUntil                    unit.Instant // the next round waits until then for the input to be read
	wokeAt                       unit.Instant // when the last stall ended
	readUpTo                     unit.Instant // when the one before it did, if the node was stalled again before drainUntil; otherwise zero
}

// NewRounds returns a schedule whose first round is at first. Hurry keeps rounds at least earliest apart.
func NewRounds(now, first unit.Instant, earliest time.Duration) Rounds {
	return Rounds{earliest: earliest, next: first, wake: now}
}

// Now makes the next round due at once.
func (r *Rounds) Now(now unit.Instant) { r.next = now }

// Hurry brings the next round forward.
func (r *Rounds) Hurry(now unit.Instant) { r.next = min(r.next, max(now, r.last.Add(r.earliest))) }

// Wake starts a call of the node, and reports whether a round is due.
func (r *Rounds) Wake(now unit.Instant) (due bool) {
	if now.Sub(r.wake) > tuning.StallAfter {
		r.readUpTo = r.ReadUpTo(now)
		r.wokeAt, r.drainUntil = now, now.Add(tuning.DrainFor)
		if r.heldUntil <= r.next { // a node that is always late must still have its rounds
			r.heldUntil = r.drainUntil
		}
	}
	return now >= max(r.next, r.heldUntil)
}

// Stalled reports whether what the node reads now may have waited while it did not run.
func (r *Rounds) Stalled(now unit.Instant) bool {
	return now < r.drainUntil || now.Sub(r.wake) > tuning.StallAfter
}

// ReadUpTo returns the time as of which the node may blame a peer, because it has read what had come by then. That is now, unless it is Stalled.
// It is then zero, and the node waits for DrainUntil. But one that runs only in short turns never gets there, and goes by the start of its last turn.
func (r *Rounds) ReadUpTo(now unit.Instant) unit.Instant {
	switch late := now.Sub(r.wake) > tuning.StallAfter && now != r.wokeAt; { // a stall that Wake has yet to see
	case late && r.wake <= r.drainUntil:
		return r.wokeAt
	case late:
		return 0
	case now < r.drainUntil:
		return r.readUpTo
	}
	return now
}

// DrainUntil returns when a node that was stalled will have read its input.
func (r *Rounds) DrainUntil() unit.Instant { return r.drainUntil }

// Since returns the time since the last round.
func (r *Rounds) Since(now unit.Instant) time.Duration { return min(now.Sub(r.last), time.Second) }

// Finished ends a round.
func (r *Rounds) Finished(now unit.Instant, untilNext time.Duration) {
	r.last, r.next = now, now.Add(untilNext)
}

// Sleep ends a call of the node. It returns when to call it next, given when its other work is due.
func (r *Rounds) Sleep(work unit.Instant) unit.Instant {
	r.wake = min(work, max(r.next, r.heldUntil))
	return r.wake
}

// WakeAt returns what Sleep last returned.
func (r *Rounds) WakeAt() unit.Instant { return r.wake }
