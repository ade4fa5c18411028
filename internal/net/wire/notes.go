package wire

import "umbra/internal/stream/chunk"

// MaxNotesPart is the most bytes of a slice that one Notes carries.
const MaxNotesPart = 1000

// notesHeader is the size of a Notes without its Part.
const notesHeader = 32

// AskNotes asks an entry peer about the newest slice of the operator's notes, and for Count bytes of it, starting at From.
// It is padded to the size of its answer, so that no peer amplifies a forged one.
type AskNotes struct {
	Nonce       uint64
	From, Count uint16
}

func (*AskNotes) kind() kind { return kindAskNotes }
func (m *AskNotes) code(c *coder) {
	u64(c, &m.Nonce)
	u16(c, &m.From)
	u16(c, &m.Count)
	c.require(m.Count <= MaxNotesPart)
	c.padTo(notesHeader + int(m.Count))
}

// Notes answers an AskNotes. Only the slice that the parts make is signed.
type Notes struct {
	Nonce  uint64
	Pos    chunk.Pos // the slice's; zero if the peer has none
	Digest uint64    // the same for each slice that repeats the same notes
	Size   uint16    // the slice's
	From   uint16
	Part   []byte
}

func (*Notes) kind() kind { return kindNotes }
func (m *Notes) code(c *coder) {
	u64(c, &m.Nonce)
	u64(c, &m.Pos)
	u64(c, &m.Digest)
	u16(c, &m.Size)
	u16(c, &m.From)
	c.blob(&m.Part, MaxNotesPart)
}
