package playout

import (
	"time"

	"umbra/internal/stream/chunk"
)

// notesLast is how far the stream may go on without its notes before they are void, as after a restart of the origin. They are repeated far more often.
const notesLast = 15 * time.Second

func (p *Player) keepNotes(s *chunk.Slice) {
	if s.Marks&chunk.Notes != 0 && (p.notes == nil || s.Pos > p.notes.Pos) {
		p.notes = s
	}
}

// Notes returns what the operator last told the audience, or nil. The bytes are signed by the origin, and must not be changed.
func (p *Player) Notes() []byte {
	if tip := p.Store.tip; p.notes == nil || tip != nil && tip.Time.Sub(p.notes.Time).Abs() > notesLast {
		return nil
	}
	return p.notes.Payload()
}
