package lane

import (
	"math"
	"time"
)

// spacing fits a straight line to the arrival times of a round's probes. On a path with jitter,
// that gives the time that the round took far better than its first and last arrival do.
type spacing struct {
	// x is a probe's count of those still to be sent, and y its arrival in seconds after the first.
	n, x, y, xx, xy, yy float64
	lowest, highest     uint16 // of x
	reordered           bool
}

func (s *spacing) add(left uint16, after time.Duration) {
	if s.n == 0 {
		s.lowest = left
	}
	s.reordered = s.reordered || left > s.lowest
	s.lowest, s.highest = min(s.lowest, left), max(s.highest, left)
	x, y := float64(left), after.Seconds()
	s.n, s.x, s.y, s.xx, s.xy, s.yy = s.n+1, s.x+x, s.y+y, s.xx+x*x, s.xy+x*y, s.yy+y*y
}

// span returns the time from the first probe to the last along the line, and its standard error.
func (s *spacing) span() (span, stdErr time.Duration) {
	xx, xy, yy := s.n*s.xx-s.x*s.x, s.n*s.xy-s.x*s.y, s.n*s.yy-s.y*s.y
	slope, length := xy/xx, float64(s.highest-s.lowest)*float64(time.Second)
	variance := max(0, yy/xx-slope*slope) / max(1, s.n-2)
	return time.Duration(-slope * length), time.Duration(math.Sqrt(variance) * length)
}
