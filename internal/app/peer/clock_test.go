package peer

import (
	"testing"
	"time"
)

func TestClockCountsSleepButNotAChangedWallClock(t *testing.T) {
	var up time.Duration
	c := newClock(func() time.Duration { return 100*time.Hour + up })
	start := c.base
	var elapsed, wall, want time.Duration
	for _, step := range []struct {
		name                string
		run, sleep, setWall time.Duration
	}{
		{name: "running", run: time.Second},
		{name: "clock set forward", run: time.Second, setWall: time.Hour},
		{name: "clock set back", run: time.Second, setWall: -3 * time.Hour},
		{name: "sleep", run: time.Millisecond, sleep: time.Minute},
		{name: "after sleep", run: time.Second},
		{name: "sleep and clock set back", sleep: 10 * time.Second, setWall: -time.Hour},
		{name: "stopped by a signal", run: time.Minute},
	} {
		elapsed += step.run
		up += step.run + step.sleep
		wall += step.run + step.sleep + step.setWall
		want += step.run + step.sleep
		if now, slept := c.advance(elapsed, wall); now.Sub(start) != want || slept != (step.sleep > 0) {
			t.Errorf("%s: %v have passed, want %v; slept: %v", step.name, now.Sub(start), want, slept)
		}
	}
}
