package spool

// What an origin's answer does to a second. Only "archived" deletes one. An origin finds a second unwanted from dates and from
// the decisions that it has heard of, and either may be wrong, so such a second goes to LeftOutFolder.

import (
	"slices"

	"umbra/internal/stream/sent"
)

// longestLeadIn is how many seconds after an unwanted one may still make it wanted. It covers keyframes that are 10 s apart.
const longestLeadIn = 10

// Settle takes an origin's answer. It never waits for the disk.
func (s *Spool) Settle(id sent.ID, fate sent.Fate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.find(id)
	if c == nil || !c.described {
		return
	}
	c.answer = fate
	switch {
	case fate == sent.Archived:
		for _, earlier := range s.waitingFor(c) {
			earlier.answer = sent.Unknown // the origin wants it now
		}
		s.settled++
		s.remove(c)
	case fate == sent.Closed:
		s.setAside(c, ShutOut)
	case c.Delay != c.askedAs: // the answer is to a question that is out of date
		if fate == sent.Unwanted {
			c.answer = sent.Unknown
		}
	case fate == sent.Unwanted && !s.mayLeadIn(c):
		for _, c := range append(s.waitingFor(c), c) {
			s.setAside(c, s.doubtAbout(c))
		}
	case fate == sent.Doubtful && s.isUndated(c.tape) && !s.isAccepted(c.tape):
		s.setAside(c, Unchecked)
	case fate == sent.Doubtful && !s.awaitsExplanation(c):
		s.setAside(c, Unexplained)
	}
}

// waitingFor returns the unwanted seconds that are still owed because this one depends on them. The caller holds mu.
func (s *Spool) waitingFor(c *second) []*second {
	end := slices.Index(s.owed, c)
	first := end
	for first > 0 && s.owed[first].dependsOn(s.owed[first-1]) && s.owed[first-1].answer == sent.Unwanted {
		first--
	}
	return slices.Clone(s.owed[first:end])
}

// mayLeadIn reports whether a later second, which may yet be archived, cannot be decoded without this one. An origin then wants both. The caller holds mu.
func (s *Spool) mayLeadIn(c *second) bool {
	later := s.owed[slices.Index(s.owed, c)+1:]
	for _, next := range later[:min(len(later), longestLeadIn)] {
		if !next.dependsOn(c) {
			break
		}
		if c = next; c.answer != sent.Unwanted {
			return true
		}
	}
	return false
}

// dependsOn reports whether a second may go on from another's pictures. That of a file which has not been read may.
func (c *second) dependsOn(last *second) bool { return c.Follows(last.ID) && !c.keyframe }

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
func (s *Spool) isUndated(t *tape) bool { return t != s.own && t.note.Ahead == nil }
