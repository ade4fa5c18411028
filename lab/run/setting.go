//go:build linux

package run

import (
	"fmt"
	"time"

	"umbra/lab/check"
	"umbra/lab/scenario"
)

// setting is what the conductor and the world share: what is played, on which machines, and by which clock.
type setting struct {
	Config
	scenario *scenario.Scenario
	machines fleet
	start    time.Time     // zero on the clock that the parts follow
	epoch    time.Duration // the first chunk, on that clock
	failure  error
}

// now counts from the first chunk.
func (s *setting) now() time.Duration { return time.Since(s.start) - s.epoch }

func (s *setting) fail(err error) {
	if s.failure == nil {
		s.failure = err
	}
}

func (s *setting) trace(at time.Duration, proc check.ProcID, format string, args ...any) {
	fmt.Fprintf(s.Trace, "%8.3f p%d %s\n", at.Seconds(), proc, fmt.Sprintf(format, args...))
}
