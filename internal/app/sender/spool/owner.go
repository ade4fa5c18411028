package spool

// What a tape learns from an origin.

import (
	"cmp"
	"slices"
	"time"
)

// leastClockChange is by how much two clocks must have drifted before the note is written again.
const leastClockChange = 20 * time.Millisecond

// Owner is whom a tape was recorded for.
type Owner struct {
	Broadcast string `cbor:"1,keyasint"`
	Telescope string `cbor:"2,keyasint"`
}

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
			c.tape.foreign, s.bytes = true, s.bytes-c.size
		}
		return c.tape.foreign
	})
	s.writer.wake()
}

func originIndex(backup bool) int {
	if backup {
		return 1
	}
	return 0
}

// SetAhead notes how far an origin's clock is ahead of the own tape's. A later start then dates the tape's seconds rightly,
// even if the computer has lost its time with its power.
func (s *Spool) SetAhead(backup bool, ahead time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if noted := &s.own.note.Ahead[originIndex(backup)]; *noted == nil || (**noted-ahead).Abs() > leastClockChange {
		*noted = &ahead
		s.writer.wake()
	}
}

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
