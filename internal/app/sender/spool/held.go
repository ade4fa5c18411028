package spool

// What an encoder has given ahead of real time. It is on the disk, and no origin hears of it before it is due.

import "time"

// longestHold is how far ahead an encoder may get before it has to wait.
const longestHold = time.Minute

// holding is guarded by Spool.mu.
type holding struct {
	until time.Time // for the parts that come next
	parts []*second // each once for every part of it that is held, oldest first
	bytes int64     // of those parts
	timer *time.Timer
}

func (c *second) isHeld() bool { return c.released < len(c.parts) }

// HoldUntil implements ingest.Recorder.
func (s *Spool) HoldUntil(due time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if due.Before(s.held.until) {
		for _, c := range s.recent {
			c.bringForward(due)
		}
	}
	s.held.until = due
}

// bringForward has all of a second be due by some time, and dates it so. The caller holds mu.
func (c *second) bringForward(due time.Time) {
	for i := c.released; i < len(c.parts); i++ {
		if c.parts[i].Came.After(due) {
			c.parts[i].Came = due
		}
	}
	by := min(max(0, c.start.Made.Sub(due)), c.start.Held)
	c.Made, c.Lead = c.Made.Add(-by), c.Lead-by
	c.start.Made, c.start.Held, c.start.Doubt = c.start.Made.Add(-by), c.start.Held-by, c.start.Doubt-by
}

// Full implements ingest.Recorder. What is held stays in memory too, so it may take only half of that.
func (s *Spool) Full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Until(s.held.until) > longestHold || s.held.bytes > s.cfg.MemoryBytes/2
}

// releaseDue lets the parts be sent whose time has come, and is called again for the next. The caller holds mu.
func (s *Spool) releaseDue() {
	h := &s.held
	if h.timer != nil {
		h.timer.Stop()
	}
	for len(h.parts) > 0 {
		c := h.parts[0]
		part := c.parts[c.released]
		if early := time.Until(part.Came); early > 0 {
			h.timer = time.AfterFunc(early, func() { s.grow(s.releaseDue) })
			return
		}
		c.released, h.parts, h.bytes = c.released+1, h.parts[1:], h.bytes-int64(len(part.Bytes))
	}
}
