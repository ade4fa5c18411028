package ingest

import (
	"slices"
	"time"

	"umbra/internal/stream/media"
)

const (
	// A source whose least lateness in each of steadySeconds seconds is the same, within steadyWithin, has no backlog:
	// one that waited for a line would gain or lose more. Its clock has paused or runs slow, so it counts as on time.
	steadySeconds = 4
	steadyWithin  = 50 * time.Millisecond
)

// sourceClock says when each picture was made, from its timestamp and the picture that came soonest after its own.
type sourceClock struct {
	dts  media.Ticks // of the last picture, on the encoder's clock
	made time.Time

	least    []time.Duration // the least lateness in each of the last seconds; the last is not over
	secondAt time.Time
}

// date takes the next picture. first says that it is of a new connection, which may be the same encoder's.
func (c *sourceClock) date(now time.Time, dts media.Ticks, first bool) time.Time {
	step := dts - c.dts
	made := c.made.Add(step.Duration())
	if late := now.Sub(made); c.made.IsZero() || step < -maxStepBack || first && (step <= 0 || late > maxQueued) {
		made, c.least = now, nil
	} else if late < 0 {
		made = now
	}
	c.dts, c.made = dts, made.Add(c.forgiven(now, now.Sub(made)))
	return c.made
}

// forgiven returns how much of a picture's lateness has lasted so steadily that it is none.
func (c *sourceClock) forgiven(now time.Time, late time.Duration) (forgiven time.Duration) {
	if n := len(c.least); n > 0 && now.Sub(c.secondAt) < time.Second {
		c.least[n-1] = min(c.least[n-1], late)
		return 0
	}
	if len(c.least) == steadySeconds {
		if least := slices.Min(c.least); slices.Max(c.least)-least <= steadyWithin {
			forgiven, c.least = min(least, late), nil
		} else {
			c.least = slices.Delete(c.least, 0, 1)
		}
	}
	c.least, c.secondAt = append(c.least, late-forgiven), now
	return forgiven
}
