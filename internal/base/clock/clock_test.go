package clock

import (
	"testing"
	"time"
)

func TestClockCountsSleepButNotAChangedWallClock(t *testing.T) {
	for system, runtimeCountsSleep := range map[string]bool{"Linux and macOS": false, "Windows": true} {
		sinceBoot, awake := 100*time.Hour, 70*time.Hour
		c := newClock(time.Time.Local, func() (_, _ time.Duration) { return sinceBoot, awake })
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
			if elapsed += step.run; runtimeCountsSleep {
				elapsed += step.sleep
			}
			awake += step.run
			sinceBoot += step.run + step.sleep
			wall += step.run + step.sleep + step.setWall
			want += step.run + step.sleep
			if now, slept := c.advance(elapsed, wall); now.Sub(start) != want || slept != (step.sleep > 0) {
				t.Errorf("%s, %s: %v have passed, want %v; slept: %v", system, step.name, now.Sub(start), want, slept)
			}
		}
	}
}
