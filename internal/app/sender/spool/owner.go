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

// MayBeSent reports whether the seconds may be wanted in this archive, and the user can still have them sent.
func (a Aside) MayBeSent() bool { return a.Why != Foreign && a.Why != Undated && a.Why != ShutOut }

// Reason tells the user why a tape is set aside, and what to do.
type Reason string

// The reasons.
const (
	Foreign     Reason = "was recorded with the link or key of another broadcast or telescope: send it with those, or give its folder to --accept if it belongs to this one, or delete it"
	Undated     Reason = "is not wanted by its dates, but a clock may have been set: watch its copy in " + LeftOutFolder + ", and delete both if it was not part of the show"
	Unchecked   Reason = "may be from off air, since this computer restarted before its clock was ever compared with an origin's: " + watchAndDecide
	Unexplained Reason = "may be from off air, since it came long after its timestamps, and the broadcast was ended or reopened in between: " + watchAndDecide
	ShutOut     Reason = "cannot be archived, since the archive is closed: its copy in " + LeftOutFolder + " can be played, and added to another archive as a file"
	Unread      Reason = "may have more seconds than could be found, since the disk fails to read that folder: check the drive and run 'umbra send' again, or delete the folder"
	Elsewhere   Reason = "is on a drive that is no longer at that path: mount that one, and run 'umbra send' again"

	watchAndDecide = "watch its copy in " + LeftOutFolder + ", and then give its folder to --accept to have its dates decide, or delete it"
)

// Claim says who has let this sender in. Tapes that were recorded with the same link and key become that one's. Those for another broadcast
// or telescope are set aside, since an origin would archive them as this one's, and nothing can be taken out of an archive.
func (s *Spool) Claim(owner Owner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.owner = &owner
	s.claimTapes()
	s.writer.wake()
}

// claimTapes does the work of Claim, once that has been called. The caller holds mu.
func (s *Spool) claimTapes() {
	if s.owner == nil {
		return
	}
	for _, t := range s.tapes {
		if n := &t.note; s.isAccepted(t) || n.Owner == nil && n.Given == s.cfg.Given {
			n.Owner, n.Broadcast = s.owner, ""
		}
	}
	s.setForeign(func(t *tape) bool { return !s.isOurs(t) && !s.hasOtherKey(t) })
}

// setForeign sets aside the tapes that meet a test. The caller holds mu.
func (s *Spool) setForeign(foreign func(*tape) bool) {
	s.owed = slices.DeleteFunc(s.owed, func(c *second) bool {
		if foreign(c.tape) {
			c.tape.aside = Foreign
		}
		return c.tape.aside == Foreign
	})
}

// isOurs reports whether a tape is known to be for this sender's broadcast and telescope. The caller holds mu.
func (s *Spool) isOurs(t *tape) bool {
	if t.note.Owner == nil || s.owner == nil || t == s.own {
		return t.note.Given == s.cfg.Given
	}
	return *t.note.Owner == *s.owner
}

// hasOtherKey reports whether a tape is for this broadcast, and was recorded with another key that no origin has seen. The caller holds mu.
func (s *Spool) hasOtherKey(t *tape) bool {
	return t.note.Owner == nil && t.note.Broadcast == s.cfg.Broadcast && t.note.Given != s.cfg.Given && t.aside != Foreign
}

// OtherKey returns the Config.Given of such a tape, if there is one. Owed lists none of its seconds until ResolveKey has been called.
func (s *Spool) OtherKey() (given string, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.owed, func(c *second) bool { return s.hasOtherKey(c.tape) }); i >= 0 {
		return s.owed[i].tape.note.Given, true
	}
	return "", false
}

// ResolveKey takes an origin's word on whether that key is another telescope's. If it is nobody's, it was mistyped or has been replaced, and this sender's takes its place.
func (s *Spool) ResolveKey(given string, anothers bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.tapes {
		if n := &t.note; !anothers && s.hasOtherKey(t) && n.Given == given {
			n.Owner, n.Broadcast = s.owner, ""
		}
	}
	s.setForeign(func(t *tape) bool { return s.hasOtherKey(t) && t.note.Given == given })
}

// Comparison is one of the own tape's clock with the broadcast's time at an origin.
type Comparison struct {
	// Ahead is how far that time is ahead, give or take Margin.
	Ahead, Margin time.Duration
	// Process names that start of the origin, and Started is its date on the tape's clock.
	Process uint64
	Started unit.Instant
	// Clocks is as in uplink.Pong.
	Clocks [2]uint64
}

// Compare notes a comparison. A later start then dates the seconds of this boot rightly, even if the computer has lost its time with its power.
func (s *Spool) Compare(with Comparison) {
	s.mu.Lock()
	defer s.mu.Unlock()
	boot := s.own.note.Boot
	for _, t := range s.tapes {
		n := &t.note
		if t != s.own && (!s.isOfThisBoot(*n) || !s.isOurs(t)) {
			continue
		}
		ahead := with.Ahead + boot.At.Sub(n.Boot.At)
		change := (*cmp.Or(n.Ahead, &ahead) - ahead).Abs()
		switch datedByLast := t == s.own || n.formerUntil() < t.last; {
		case change > mostDrift+with.Margin:
			if datedByLast {
				n.FormerClock = n.Clocks[0]
			}
			n.ResetAfter, n.FormerAhead = t.last, *n.Ahead
		case datedByLast && n.ResetAfter == 0 && n.Ahead != nil && n.Clocks[0] != 0 && n.Clocks[0] != with.Clocks[0]:
			n.ChangedAfter, n.FormerClock, n.FormerAhead = t.last, n.Clocks[0], *n.Ahead
		}
		// A clock that came and went unseen may have dated an end or a cut, and may have been wrong.
		missedOne := with.Clocks[0] != n.Clocks[0] && with.Clocks[1] != 0 && n.Clocks[0] != 0 && !slices.Contains(n.Clocks[:], with.Clocks[1])
		if n.Clocks = with.Clocks; n.Ahead == nil || missedOne {
			n.CheckedFrom = with.Started.Add(n.Boot.At.Sub(boot.At))
		}
		n.CheckedBy = with.Process
		if n.Ahead == nil || t == s.own && change > leastClockChange {
			n.Ahead = &ahead
		}
	}
	s.writer.wake()
}

func (s *Spool) isOfThisBoot(n note) bool { return n.Boot.ID != "" && n.Boot.ID == s.cfg.Boot.ID }

// Ahead returns how far the broadcast's time was ahead of a second's clock, given how far it is ahead of the own tape's.
// For a tape that has met no origin, it has to trust that this computer's clock has not been set since.
func (s *Spool) Ahead(id sent.ID, ofOwn time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tapeOf(id.Tape)
	switch {
	case id.Number <= t.note.formerUntil():
		return t.note.FormerAhead
	case t == s.own || t.note.Ahead == nil:
		return ofOwn
	}
	return *t.note.Ahead
}

// Former returns the clock by which Ahead dates a second, if the broadcast may have left that. Only within one boot can the sender measure the step.
func (s *Spool) Former(id sent.ID, ofOwn time.Duration) sent.FormerClock {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tapeOf(id.Tape)
	switch measured, changed := t == s.own || s.isOfThisBoot(t.note), id.Number <= t.note.formerUntil(); {
	case measured && !changed, t.note.Ahead == nil:
		return sent.FormerClock{}
	case !changed:
		return sent.FormerClock{Run: t.note.Clocks[0], Differs: (ofOwn - *t.note.Ahead).Abs() > mostDrift}
	case !measured:
		return sent.FormerClock{Run: t.note.FormerClock, Differs: (ofOwn - t.note.FormerAhead).Abs() > mostDrift}
	}
	return sent.FormerClock{Run: t.note.FormerClock, Step: ofOwn + s.own.note.Boot.At.Sub(t.note.Boot.At) - t.note.FormerAhead}
}
