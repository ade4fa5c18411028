package playout

import (
	"time"

	"umbra/internal/stream/chunk"
)

// notesLast is how far the stream may go on without its notes before they are void, as after a restart of the origin. They are repeated far more often.
const notesLast = 15 * time.Second

// KeepNotes takes any verified slice, and reports whether it holds the newest notes.
func (p *Player) KeepNotes(s *chunk.Slice) bool {
	newest := s.Marks&chunk.Notes != 0 && (p.notes == nil || s.Pos > p.notes.Pos)
	if newest {
		p.notes = s
	}
	return newest
}

// NotesSlice returns the newest slice of notes, or nil. They may be void.
func (p *Player) NotesSlice() *chunk.Slice { return p.notes }

// Notes returns what the operator last told the audience, or nil. The bytes are signed by the origin, and must not be changed.
func (p *Player) Notes() []byte {
	switch tip := p.Store.tip; {
	case p.notes == nil:
		return nil
	case tip == nil || tip.Pos < p.notes.Pos: // they did not come with the stream, and may be from an earlier run
		if p.notes.Run != p.Clock.Run && (tip == nil || tip.Run != p.notes.Run) {
			return nil
		}
	case tip.Time.Sub(p.notes.Time).Abs() > notesLast:
		return nil
	}
	shown, _ := chunk.SplitNotes(p.notes.Payload())
	return shown
}
