package spool

// A second that comes long after its date was either held up on its way, or dated by a camera whose clock has lost time.
// Only the seconds that follow it show which, so it stays in memory until they have, and its file is then amended.

import (
	"slices"
	"time"

	"umbra/internal/ingest"
	"umbra/internal/stream/slicer"
)

// explain takes the start of each second. The caller holds mu.
func (s *Spool) explain(st ingest.Start) {
	why, final := slicer.Explains(st.Delay, st.Break)
	for len(s.unexplained) > 0 && (final || len(s.unexplained) >= slicer.MaxUnexplained) {
		c := s.unexplained[0]
		s.unexplained = s.unexplained[1:]
		if why != slicer.Unexplained && c.state == owed {
			c.Delay = why
			c.endings = append(c.endings, c.header)
			s.saveAgain(c)
		}
		s.freeMemory(c)
	}
}

// awaitsExplanation reports whether the encoder may yet show why a second came late. The caller holds mu.
func (s *Spool) awaitsExplanation(c *second) bool {
	return slices.Contains(s.unexplained, c) && time.Since(s.grewAt) < slicer.IdleAfter
}
