package spool

// What an origin's answer does to a second. Only "archived" deletes one. An origin finds a second unwanted from dates and from
// the decisions that it has heard of, and either may be wrong, so such a second goes to LeftOutFolder.

import (
	"slices"

	"umbra/internal/stream/sent"
)

// Settle takes an origin's answer. It never waits for the disk.
func (s *Spool) Settle(id sent.ID, fate sent.Fate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.find(id)
	if c == nil || !c.described {
		return
	}
	c.unconfirmed = fate == sent.Unconfirmed
	switch {
	case fate == sent.Archived:
		s.settled++
		s.remove(c)
	case fate == sent.Closed:
		s.setAside(c, ShutOut)
	case c.Delay != c.askedAs: // the answer is to a question that is out of date
	case fate == sent.Unwanted:
		s.setAside(c, s.doubtAbout(c))
	case fate == sent.Doubtful && s.isUndated(c.tape):
		s.setAside(c, Unchecked)
	case fate == sent.Doubtful && !s.awaitsExplanation(c):
		s.setAside(c, Unexplained)
	}
}

// setAside has a second go to LeftOutFolder once it is saved. With a doubt it also stays on its tape, so the next start asks again. The caller holds mu.
func (s *Spool) setAside(c *second, doubt Reason) {
	s.settled++
	c.state, s.owed = unwanted, without(s.owed, c)
	if doubt != "" {
		c.state, c.tape.aside = doubted, doubt
	}
	if c.saved {
		s.writer.dismiss(c)
	}
}

// doubtAbout returns why an origin may have misjudged a second, or nothing. A date is beyond doubt
// if the broadcast's time is known to have been the same before the second as it is now. The caller holds mu.
func (s *Spool) doubtAbout(c *second) Reason {
	n := c.tape.note
	if !s.isAccepted(c.tape) && (n.Ahead == nil || c.Made < n.CheckedFrom || n.CheckedBy != s.own.note.CheckedBy || c.Number <= n.ResetAfter) {
		return Undated
	}
	return ""
}

func (s *Spool) isAccepted(t *tape) bool { return slices.Contains(s.cfg.Accepted, t.id) }

// isUndated reports whether nothing relates a tape's clock to the broadcast's. The caller holds mu.
func (s *Spool) isUndated(t *tape) bool { return t != s.own && t.note.Ahead == nil && !s.isAccepted(t) }
