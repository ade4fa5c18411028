package spool

// What a tape learns from an origin.

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/base/unit"
)

// leastClockChange is by how much two clocks must have drifted before the note is written again.
const leastClockChange = 20 * time.Millisecond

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
	Undated Reason = "is not wanted by its dates, but no origin has checked the clock that gave those: delete it if it was not part of the show"
)

// Claim says who has let this sender in. Tapes without an owner become that one's. Those of another are set aside,
// since an origin would take them for this telescope's, and might answer that they are not wanted.
func (s *Spool) Claim(owner Owner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.tapes {
		t.note.Owner = cmp.Or(t.note.Owner, &owner)
	}
	s.owed = slices.DeleteFunc(s.owed, func(c *second) bool {
		if c.tape != s.own && *c.tape.note.Owner != owner {
			c.tape.aside, s.bytes = Foreign, s.bytes-c.size
		}
		return c.tape.aside == Foreign
	})
	s.writer.wake()
}

func originIndex(backup bool) int {
	if backup {
		return 1
	}
	return 0
}

// SetAhead notes how far an origin's clock is ahead of the own tape's. A later start then dates the seconds of this boot rightly,
// even if the computer has lost its time with its power.
func (s *Spool) SetAhead(backup bool, ahead time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	boot := s.own.note.Boot
	for _, t := range s.tapes {
		noted := &t.note.Ahead[originIndex(backup)]
		sameClock := t == s.own || boot.ID != "" && t.note.Boot.ID == boot.ID
		if sameClock && *noted == nil || t == s.own && (**noted-ahead).Abs() > leastClockChange {
			*noted = new(ahead + boot.At.Sub(t.note.Boot.At))
			s.writer.wake()
		}
	}
}

// isDated reports whether a tape's clock has been compared with an origin's. The caller holds mu.
func (s *Spool) isDated(t *tape) bool { return t == s.own || t.note.Ahead != [2]*time.Duration{} }

// Ahead returns how far an origin's clock is ahead of a tape's, given how far it is ahead of the own tape's.
// For a tape that has met neither origin, it has to trust that this computer's clock has not been set since.
func (s *Spool) Ahead(id uint64, backup bool, ofOwn time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tapes[slices.IndexFunc(s.tapes, func(t *tape) bool { return t.id == id })]
	same, other, otherOfOwn := t.note.Ahead[originIndex(backup)], t.note.Ahead[originIndex(!backup)], s.own.note.Ahead[originIndex(!backup)]
	switch {
	case t == s.own || same == nil && other == nil:
		return ofOwn
	case same != nil:
		return *same
	case otherOfOwn != nil:
		return *other + ofOwn - *otherOfOwn
	}
	return *other
}
