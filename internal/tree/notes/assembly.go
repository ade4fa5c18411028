package notes

import (
	"slices"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// assembly is a slice that is being fetched in parts.
type assembly struct {
	pos     chunk.Pos
	raw     []byte
	missing []uint16 // where those parts start
}

// begin starts on the slice that an answer tells of.
func (a *assembly) begin(m *wire.Notes) {
	*a = assembly{pos: m.Pos, raw: make([]byte, m.Size)}
	for from := uint16(0); from < m.Size; from += wire.MaxNotesPart {
		a.missing = append(a.missing, from)
	}
}

// add takes a part. If that was the last, it returns the slice, unless the origin did not sign it.
func (a *assembly) add(m *wire.Notes, verifier chunk.Verifier) *chunk.Slice {
	i := slices.Index(a.missing, m.From)
	if m.Pos != a.pos || i < 0 {
		return nil
	}
	copy(a.raw[m.From:], m.Part)
	if a.missing = slices.Delete(a.missing, i, i+1); len(a.missing) > 0 {
		return nil
	}
	s, err := verifier.Slice(a.raw)
	if err != nil {
		return nil
	}
	return s
}
