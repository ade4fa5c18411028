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
)

// Second is one that is owed. Its fields are as in sent.Second, and Made is on its tape's clock.
type Second struct {
	sent.ID
	Made       unit.Instant
	Span, Lead time.Duration
	Pictures   uint8
}

// describe fills in what the chunk says. Pictures stays zero if it has none.
func (c *second) describe(chunk []byte) {
	span, isVideo := media.Span(chunk)
	c.described, c.Span, c.Pictures = true, span, 0
	if isVideo {
		c.Pictures = media.PicturesOf(chunk).Count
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
		if c.described && !c.gone && !c.isHeld() {
			list = append(list, c.Second)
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
	return c.Second, joined(c.parts)
}

// readFile describes a second by its file, and counts it as lost if that is damaged. A file that fails to be read stays owed.
func (s *Spool) readFile(c *second) (_ Second, chunk []byte) {
	file, err := readSecond(s.cfg.FS, c.ID)
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.gone {
		return Second{}, nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.trouble = err
		return Second{}, nil
	}
	known, pictures := c.described, c.Pictures
	if !known {
		c.Made, c.Lead = file.Made, file.Lead
	}
	c.describe(file.chunk)
	endsTape := c.Number == c.tape.last && !file.ended // the sender stopped within it
	if known && c.Pictures < pictures || !known && !file.whole && !endsTape {
		s.countLoss(c)
	}
	if c.Pictures == 0 {
		s.remove(c)
		return Second{}, nil
	}
	return c.Second, file.chunk
}
