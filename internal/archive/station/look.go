package station

import (
	"time"

	"umbra/internal/base/unit"
)

// look is how a watch stands with the origin's request to examine all of its files, which comes before a closing.
// A request is a number that the origin has drawn.
type look struct {
	asked, answered unit.Instant
	// began is when the job began, or zero once it has been through its files. Later scans do not make it owe, however slow they are.
	began time.Time
}

func (l look) isDue() bool { return l.asked != l.answered }

// noteRequest takes the origin's request, which it repeats in each reply.
func (s *adder) noteRequest(request unit.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.look.asked = request
}

// beginLook returns the request that a thorough scan would now answer, and whether that is still due.
func (s *adder) beginLook() (request unit.Instant, due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.look.asked, s.look.isDue()
}

// endLook is called once all that the scan found is awaited or known to be archived.
func (s *adder) endLook(request unit.Instant) {
	s.noteScan(time.Time{})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.look.answered = request
}

// noteScan takes the time at which the first look for files began, or zero once it has ended.
func (s *adder) noteScan(began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if began.IsZero() || s.look.began.IsZero() {
		s.look.began = began
	}
}
