package slicer

import (
	"bytes"
	"time"

	"umbra/internal/base/unit"
)

// MaxNotes bounds the notes for the audience, in bytes. They must fit one slice.
const MaxNotes = 2000

// repeatNotes is how often notes go out again, for those who have just joined. With a chunk each second, it is every other one.
// Empty notes go out too, because a viewer may still hold those of an earlier run.
const repeatNotes = 1500 * time.Millisecond

// sentNotes are the last notes that were signed. Notes take the place of a tick, so they travel with no source
// too. They are in no chunk, and so reach neither the players nor the archive.
type sentNotes struct {
	text []byte
	at   unit.Instant
}

func (s *Slicer) notesDue(now unit.Instant) bool {
	if s.cfg.Notes == nil {
		return false
	}
	return !bytes.Equal(s.cfg.Notes(), s.notes.text) || now.Sub(s.notes.at) >= repeatNotes
}

// NextNotes returns the notes that would be signed now.
func (s *Slicer) NextNotes() []byte {
	if s.cfg.Notes == nil {
		return nil
	}
	return s.cfg.Notes()
}
