package ingest

import "time"

const (
	// leastHold is the shortest wait that is more than jitter.
	leastHold = time.Second
	// harmlessHold leaves viewers live, so such a head start is worth neither a warning nor the gap that catching up costs them.
	harmlessHold = 4 * time.Second
	// leastGain is by how much a hold must exceed all before it to count as growing.
	leastGain = 50 * time.Millisecond
	// levelFor is how long a hold must not have grown to show that its source keeps to real time.
	levelFor = 4 * time.Second
)

// holds follows how long a source's pictures wait at the origin. The wait grows for one that is faster than real time.
// It stays level for a live one that only had a head start, as ffmpeg has after it has probed its input.
type holds struct {
	began time.Time // when a picture was last held for at most leastHold
	ever  peak
	// lately begins anew with each harmless hold and each catching up, since the pictures that a stall has delayed wait less than the rest.
	lately   peak
	shortest time.Duration // since that grew
}

// peak is the longest hold of some.
type peak struct {
	longest time.Duration
	grewAt  time.Time
}

func (p *peak) grows(now time.Time, held time.Duration) bool {
	if held <= p.longest+leastGain {
		return false
	}
	*p = peak{held, now}
	return true
}

// note takes a picture's hold, and how long it may have waited unread before that. It returns whether the sum is growing, or else
// how much of it is a head start. An encoder that is made to wait shows no pace of its own, so it has none.
func (h *holds) note(now time.Time, held, unread time.Duration) (grows bool, headStart time.Duration) {
	if held += unread; held <= leastHold {
		h.began = now
	}
	h.shortest = min(h.shortest, held)
	if held <= harmlessHold {
		h.lately = peak{}
	} else if h.lately.grows(now, held) {
		h.shortest = held
	}
	if h.ever.grows(now, held) {
		return held > harmlessHold || h.crept(), 0
	}
	if unread > 0 || h.crept() || h.shortest <= harmlessHold || now.Sub(h.lately.grewAt) < levelFor {
		return false, 0
	}
	headStart, h.shortest, h.lately = h.shortest, 0, peak{}
	return false, headStart
}

// crept reports whether the hold has grown too slowly to have come from one burst.
func (h *holds) crept() bool { return h.ever.grewAt.Sub(h.began) > 2*h.ever.longest }

// judgeHold warns of a source that gains on real time. It lets one with a head start catch up, which would otherwise stay late for good.
func (s *session) judgeHold(now time.Time, held, unread time.Duration) {
	grows, headStart := s.holds.note(now, held, unread)
	if grows && s.turn.held.Load() {
		s.in.health.RaiseFor(encoderFast(), heldShownFor+s.exposure().Duration())
	}
	s.pace.due = s.pace.due.Add(-headStart)
}
