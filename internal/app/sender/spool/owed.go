package spool

// The seconds that the archive has yet to answer for.

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
)

// Second is one that is owed. Its fields are as in sent.Second, and Made is on its tape's clock.
type Second struct {
	sent.ID
	Made       unit.Instant
	Span, Lead time.Duration
	Pictures   uint8
	Print      uint32
	Late, Took time.Duration
	Delay      slicer.Delay
	Undated    bool
	Accepted   bool
}

// describe fills in what the chunk says. pictures stays zero if it has none.
func (c *second) describe(chunk []byte) {
	span, isVideo := media.Span(chunk)
	c.described, c.span, c.pictures, c.print = true, span, 0, 0
	if isVideo {
		pictures := media.PicturesOf(chunk)
		c.pictures, c.print = pictures.Count, pictures.Print
		_, _, err := media.InitOf(chunk)
		c.keyframe = err == nil
	}
}

// description returns that of a second. The caller holds mu.
func (s *Spool) description(c *second) Second {
	// What a tape still held back when the next one began must come before that one's seconds. Lead covers that hold.
	var held time.Duration
	if followed := c.tape.note.Followed; followed != 0 {
		held = min(max(0, c.Made.Sub(followed)), c.Lead)
	}
	delay := c.Delay
	if delay == slicer.Unexplained && s.isAccepted(c.tape) {
		delay = slicer.InTransit
	}
	return Second{
		ID: c.ID, Made: c.Made.Add(-held), Span: c.span, Lead: c.Lead - held, Pictures: c.pictures, Print: c.print,
		Late: c.Late, Took: c.Took, Delay: delay, Undated: s.isUndated(c.tape), Accepted: s.isAccepted(c.tape),
	}
}

// Owed returns the whole seconds among count of those that are owed, from the one at the given index on.
func (s *Spool) Owed(from, count int) (list []Second) {
	s.mu.Lock()
	from = min(max(0, from), len(s.owed))
	some := slices.Clone(s.owed[from:min(from+count, len(s.owed))])
	unread := slices.DeleteFunc(slices.Clone(some), func(c *second) bool { return c.described || c.tape == s.own })
	s.mu.Unlock()
	for _, c := range unread {
		s.readFile(c)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range some {
		if c.described && c.state == owed && !c.isHeld() && s.isOurs(c.tape) {
			c.askedAs, list = c.Delay, append(list, s.description(c))
		}
	}
	return list
}

// find returns an owed second, or nil. The caller holds mu.
func (s *Spool) find(id sent.ID) *second {
	if i := slices.IndexFunc(s.owed, func(c *second) bool { return c.ID == id }); i >= 0 {
		return s.owed[i]
	}
	return nil
}

// Read returns a second that Owed has listed, or as much as is left of it. The chunk is nil if it is no longer owed, or cannot be read now.
func (s *Spool) Read(id sent.ID) (_ Second, chunk []byte) {
	s.mu.Lock()
	c := s.find(id)
	if c != nil && c.parts == nil {
		s.mu.Unlock()
		return s.readFile(c)
	}
	defer s.mu.Unlock()
	if c == nil {
		return Second{}, nil
	}
	return s.description(c), joined(c.parts)
}

// readFile describes a second by its file, and counts it as lost if that is damaged or missing.
// It stays owed if the file fails to be read, or if the folder is not the one that was scanned.
func (s *Spool) readFile(c *second) (_ Second, chunk []byte) {
	before, _ := s.cfg.Folder()
	file, err := readSecond(s.cfg.FS, secondFile(c.ID))
	after, away := s.cfg.Folder()
	if file.Of != "" && file.Of != secondFile(c.ID) {
		file = stored{ended: true}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = away
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unreadable = err; err != nil || c.state != owed || before != s.folder || after != s.folder {
		return Second{}, nil
	}
	known, print := c.described, c.print
	if !known {
		c.header = file.header
	}
	c.describe(file.chunk)
	endsTape := c.Number == c.tape.last && !file.ended && !c.isOnDisk() // the sender stopped within it
	if known && c.print != print || !known && !file.whole && !endsTape {
		s.countLoss(c)
	}
	if c.pictures == 0 {
		s.remove(c)
		return Second{}, nil
	}
	return s.description(c), file.chunk
}
