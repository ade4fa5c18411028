package check

import (
	"fmt"
	"time"

	"umbra/lab/scenario"
)

// Glance is a rough view of a run that is still going on. Unlike the report, it excuses no loss.
type Glance struct {
	Running int // viewers
	// These sort the running viewers that were owed the newest chunk whose time is up, by how they played it.
	Full, Small, Dark int
	Violations        int // those that need no hindsight
}

// Glance looks at the run at a time up to which all has been observed.
func (c *Checker) Glance(now time.Duration) (g Glance) {
	index := int((now - liveLimit) / time.Second)
	for _, p := range c.procs {
		g.Violations += p.violated
		if p.isOrigin() || c.hosts[p.host].Kind == scenario.Relay || p.life.from > now || p.life.to <= now {
			continue
		}
		g.Running++
		switch {
		case Due(index) < p.life.from+joinLimit:
		case p.playedInTime(index):
			g.Full++
		case p.dark(index):
			g.Dark++
		default:
			g.Small++
		}
	}
	return g
}

func (g Glance) String() string {
	return fmt.Sprintf("%d viewers; %v ago %d had the full picture, %d the small one and %d none; %d violations so far",
		g.Running, liveLimit, g.Full, g.Small, g.Dark, g.Violations)
}

// CutShort ends the run early, at a time after which nothing has been observed.
func (c *Checker) CutShort(end time.Duration) {
	c.Note("interrupted after %v of %v", end, c.end)
	shorter := *c.scenario
	shorter.Duration = scenario.Seconds(end.Seconds())
	c.scenario, c.end = &shorter, end
}
