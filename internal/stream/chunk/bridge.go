package chunk

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"umbra/internal/base/unit"
)

// A bridge is a few seconds after an outage in which the full picture's tree carries the small picture's chunks in place of its own.
// It begins with a leap in the slices' positions, which tells every viewer to stop waiting for the full picture's backlog.

// LeapSize is the least that positions leap by. No viewer waits for that many slices.
const LeapSize = 1 << 13

// Leap returns the position at which a bridge begins, if p was to be the next.
func (p Pos) Leap() Pos { return (p + 2*LeapSize).Landing() }

// Landing returns where the last leap has landed, if p is less than LeapSize after it.
func (p Pos) Landing() Pos { return p &^ (LeapSize - 1) }

// CarriesSmall reports whether the slice's payload is one of the pieces of a small chunk.
func (s *Slice) CarriesSmall() bool {
	return s.Bridge && !s.IsHollow && s.Marks&Notes == 0 && len(s.Raw) > Overhead
}

// Pieces returns the payloads in which a small chunk crosses a bridge: its SignedHeader, and then its bytes in pieces of at most the given size.
func (c *Chunk) Pieces(size int) [][]byte {
	return slices.AppendSeq([][]byte{c.SignedHeader()}, slices.Chunk(c.Bytes(), size))
}

// FromPieces returns the chunk whose Pieces the slices carry. It returns nil unless they are all there, and v accepts it.
func FromPieces(pieces []*Slice, v Verifier) *Chunk {
	if len(pieces) == 0 || len(pieces[0].Payload()) < ed25519.SignatureSize+fixedSize {
		return nil
	}
	sig, b := pieces[0].Payload()[:ed25519.SignatureSize], pieces[0].Payload()[ed25519.SignatureSize:]
	h := Header{Run: binary.BigEndian.Uint64(b), Seq: binary.BigEndian.Uint64(b[8:]), Time: unit.Instant(binary.BigEndian.Uint64(b[16:])), Flags: Flags(b[24])}
	if len(b) >= fixedSize+countsSize {
		h.Counts, h.Link = parseCounts(b[fixedSize:]), Link(b[fixedSize+countsSize:])
	}
	var parts [][]byte
	lacking := int(binary.BigEndian.Uint32(b[25:]))
	for _, s := range pieces[1:] {
		parts, lacking = append(parts, s.Payload()), lacking-len(s.Payload())
	}
	if lacking != 0 {
		return nil
	}
	c := unsigned(h, parts)
	if copy(c.Sig[:], sig); v.Statement(chunkDomain, c.signed(), c.Sig) != nil {
		return nil
	}
	return c
}
