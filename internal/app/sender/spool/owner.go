package spool

// What a tape learns from an origin.

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
)

const (
	// leastClockChange is by how much two clocks must have drifted before the note is written again.
	leastClockChange = 50 * time.Millisecond
	// mostDrift is how far two clocks part in half a day. A larger change shows that one has been set.
	mostDrift = 4 * time.Second
)

// Owner is whom a tape was recorded for.
type Owner struct {
	Broadcast string `cbor:"1,keyasint"`
	Telescope string `cbor:"2,keyasint"`
}

// Boot is one start of the computer. It relates the clocks of the tapes that share it, however the time was set between them.
type Boot struct {
	// ID is empty if the system does not say.
	ID string `cbor:"1,keyasint"`
	// At is its date on the tape's clock.
	At unit.Instant `cbor:"2,keyasint"`
}

// Aside is a tape with seconds that this start can neither deliver nor delete.
type Aside struct {
	Folder string
	Why    Reason
}

// Reason tells the user why a tape is set aside, and what to do.
type Reason string

// The reasons.
const (
	Foreign Reason = "is for another broadcast or telescope: send it with its own link and key, or delete it"
	Undated Reason = "is not wanted by its dates, but a clock may have been set: watch its copy in " + LeftOutFolder + ", and delete both if it was not part of the show"
	Adopted Reason = "is not wanted from this telescope, but was recorded with another link or key: send it with those, or delete it"
)

// Claim says who has let this sender in. Tapes that were recorded with the same link and key become that one's. Those of another owner are set aside,
// since an origin would take them for this telescope's, and might answer that they are not wanted.
func (s *Spool) Claim(owner Owner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.tapes {
		if t.note.Given == s.cfg.Given {
			t.note.Owner = cmp.Or(t.note.Owner, &owner)
		}
	}
	s.owed = slices.DeleteFunc(s.owed, func(c *second) bool {
		if c.tape != s.own && c.tape.note.Owner != nil && *c.tape.note.Owner != owner {
			c.tape.aside, s.bytes = Foreign, s.bytes-c.size
		}
		return c.tape.aside == Foreign
	})
	s.writer.wake()
}

// Comparison is one of the own tape's clock with the broadcast's time at an origin.
type Comparison struct {
	// Ahead is how far that time is ahead, give or take Margin.
	Ahead, Margin time.Duration
	// Process names that start of the origin, and Started is its date on the tape's clock.
	Process uint64
	Started unit.Instant
}

// Compare notes a comparison. A later start then dates the seconds of this boot rightly, even if the computer has lost its time with its power.
func (s *Spool) Compare(with Comparison) {
	s.mu.Lock()
	defer s.mu.Unlock()
	boot := s.own.note.Boot
	for _, t := range s.tapes {
		n := &t.note
		if t != s.own && (boot.ID == "" || n.Boot.ID != boot.ID || !s.isOurs(t)) {
			continue
		}
		ahead := with.Ahead + boot.At.Sub(n.Boot.At)
		change := (*cmp.Or(n.Ahead, &ahead) - ahead).Abs()
		if change > mostDrift+with.Margin {
			n.ResetAfter, n.FormerAhead = t.last, *n.Ahead
		}
		if n.Ahead == nil {
			n.CheckedFrom = with.Started.Add(n.Boot.At.Sub(boot.At))
		}
		n.CheckedBy = with.Process
		if n.Ahead == nil || t == s.own && change > leastClockChange {
			n.Ahead = &ahead
		}
	}
	s.writer.wake()
}

// isOurs reports whether a tape is known to be for this sender's broadcast and telescope. The caller holds mu.
func (s *Spool) isOurs(t *tape) bool {
	return t.aside != Foreign && (t.note.Owner != nil || t.note.Given == s.cfg.Given)
}

// Ahead returns how far the broadcast's time was ahead of a second's clock, given how far it is ahead of the own tape's.
// For a tape that has met no origin, it has to trust that this computer's clock has not been set since.
func (s *Spool) Ahead(id sent.ID, ofOwn time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tapes[slices.IndexFunc(s.tapes, func(t *tape) bool { return t.id == id.Tape })]
	switch {
	case id.Number <= t.note.ResetAfter:
		return t.note.FormerAhead
	case t == s.own || t.note.Ahead == nil:
		return ofOwn
	}
	return *t.note.Ahead
}
