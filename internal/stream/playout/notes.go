package playout

import (
	"time"

	"umbra/internal/stream/chunk"
)

// notesLast is how much of the stream may come without its notes before they are void. They are repeated far more often.
const notesLast = 15 * time.Second

// KeepNotes takes any verified slice, and reports whether it holds the newest notes.
func (p *Player) KeepNotes(s *chunk.Slice) bool {
	newest := s.Marks&chunk.Notes != 0 && (p.notes == nil || s.Pos > p.notes.Pos)
	if newest {
		p.notes, p.notesAge = s, 0
	}
	return newest
}

// ageNotes takes a new slice. An outage or a change of run counts as a second, because the next repeat is as far off after it as ever.
func (p *Player) ageNotes(s *chunk.Slice) {
	if last := p.agedTo; last == nil || s.Pos > last.Pos {
		if p.agedTo = s; last != nil {
			p.notesAge += min(s.Time.Sub(last.Time).Abs(), time.Second)
		}
	}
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
	case p.notesAge > notesLast:
		return nil
	}
	shown, _ := chunk.SplitNotes(p.notes.Payload())
	return shown
}
