package spool

// What an origin's answer does to a second. An origin finds a second unwanted from dates, and any clock may have been wrong.
// So dates alone never delete pictures: unless the sender has itself seen that they were off air, they go to LeftOutFolder.

import (
	"fmt"

	"umbra/internal/base/disk"
	"umbra/internal/stream/sent"
)

// LeftOutFolder, in a data folder, has a folder for each tape with plain chunks. Only the user deletes them.
const LeftOutFolder = "not-wanted"

// Settle takes an origin's answer. witnessed says that the sender knows, without any date, that the second was not on air.
func (s *Spool) Settle(id sent.ID, fate sent.Fate, witnessed bool) {
	if fate == sent.Unwanted && !witnessed && !s.leaveOut(id) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.find(id)
	if c == nil || !c.described {
		return
	}
	c.unconfirmed = fate == sent.Unconfirmed
	if fate != sent.Archived && fate != sent.Unwanted {
		return
	}
	s.settled++
	doubt := s.doubtAbout(c)
	if fate == sent.Archived || witnessed || doubt == "" {
		s.remove(c)
		return
	}
	c.tape.aside, s.owed, s.bytes = doubt, without(s.owed, c), s.bytes-c.size
}

// doubtAbout returns why an origin may have misjudged a second, or nothing. A date is beyond doubt
// if the broadcast's time is known to have been the same before the second as it is now. The caller holds mu.
func (s *Spool) doubtAbout(c *second) Reason {
	switch n := c.tape.note; {
	case !s.isOurs(c.tape):
		return Adopted
	case n.Ahead == nil || c.Made < n.CheckedFrom || n.CheckedBy != s.own.note.CheckedBy || c.Number <= n.ResetAfter:
		return Undated
	}
	return ""
}

// leaveOut reports whether it has made a safe copy of a second in LeftOutFolder.
func (s *Spool) leaveOut(id sent.ID) bool {
	_, chunk := s.Read(id)
	if chunk == nil {
		return false
	}
	err := writeLeftOut(s.cfg.FS, id, chunk)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.trouble = err
		return false
	}
	s.leftOut++
	return true
}

func writeLeftOut(fsys disk.FS, id sent.ID, chunk []byte) error {
	home := fmt.Sprintf("%s/%016x", LeftOutFolder, id.Tape)
	if err := makeFolders(fsys, LeftOutFolder, home); err != nil {
		return err
	}
	return disk.WriteFile(fsys, fmt.Sprintf("%s/%010d.mp4", home, id.Number), chunk)
}
