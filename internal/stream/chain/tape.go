package chain

import (
	"encoding/binary"
	"hash/crc32"
	"strings"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
)

// Tape says which of a sender's seconds a chunk holds. It is the same for chunks whose numbers and seconds both count on, so a list need give it only once.
type Tape struct {
	ID        uint64
	Telescope uint32 // TelescopeSum of its name
	// Offset is what to add to the chunk's place to get the second's number. The sum may wrap around.
	Offset uint32
}

const tapeBytes = 8 + 4 + 4

// TelescopeSum stands for a telescope's name in any case, since a record has no room for that.
func TelescopeSum(name string) uint32 {
	return crc32.ChecksumIEEE([]byte(strings.ToLower(strings.TrimSpace(name))))
}

// TapeFor returns the Tape of chunk seq, which holds the given second.
func TapeFor(seq uint64, id sent.ID, telescope uint32) Tape {
	if id.IsZero() {
		return Tape{}
	}
	return Tape{id.Tape, telescope, id.Number - chunk.PlaceOf(seq)}
}

// Second returns the one that chunk seq holds, or zero.
func (t Tape) Second(seq uint64) sent.ID {
	if t.ID == 0 {
		return sent.ID{}
	}
	return sent.ID{Tape: t.ID, Number: chunk.PlaceOf(seq) + t.Offset}
}

func (t Tape) bytes() []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, t.ID), t.Telescope), t.Offset)
}

func tapeOf(b []byte) Tape {
	return Tape{binary.BigEndian.Uint64(b), binary.BigEndian.Uint32(b[8:]), binary.BigEndian.Uint32(b[12:])}
}

// Sent returns the sender's second that the chunk holds, or zero.
func (p Place) Sent() sent.ID { return RecordOf(p.Link).Tape.Second(p.Seq) }

// SentLate reports whether the chunk holds a sender's second that went only to the archive, in a run of its own.
func (p Place) SentLate() bool {
	r := RecordOf(p.Link)
	return r.Late && r.Tape.ID != 0
}
