// Package chunk defines what the origin signs: chunks, and the slices that they travel in.
package chunk

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"umbra/internal/base/unit"
)

// MaxSize is the largest chunk, in bytes.
const MaxSize = 16 << 20

// ErrForged reports bytes that the broadcast's origin did not sign.
var ErrForged = errors.New("not signed by the origin")

// Flags tell a player what kind of chunk it has.
type Flags uint8

const (
	// Keyframe marks a chunk at which a player can start.
	Keyframe Flags = 1 << iota
	// Unseen marks a chunk for which its origin knew of no viewer when it began. See chain.CaughtUp.
	Unseen
)

// Header is what a chunk's signature covers, along with the broadcast's key.
type Header struct {
	Run    uint64       // names the origin's clock: drawn at random at a start, and kept at a takeover
	Seq    uint64       // rises for ever, across runs too; see Number
	Time   unit.Instant // of the chunk's first byte, on the origin's clock (Unix nanoseconds)
	Flags  Flags
	Size   uint32
	Hash   [sha256.Size]byte
	Counts Counts
	Link   Link
}

// Chunk is a whole verified second of the stream. It is immutable and may be shared.
type Chunk struct {
	Header
	Sig [ed25519.SignatureSize]byte
	// Parts are the chunk's bytes in order. They alias the slices, so nothing is copied.
	Parts [][]byte
	// Proof is that of its last slice, in a chunk that a Verifier has put together.
	Proof Proof
	// Entry stands in the place of Sig for a chunk from the archive, and is its signed entry there. Such a chunk has only Seq, Time, Size, Hash and Keyframe.
	Entry string
}

// Bytes returns a copy of the chunk's bytes in one piece.
func (c *Chunk) Bytes() []byte { return slices.Concat(c.Parts...) }

// Verify checks that the origin signed h. It says nothing of any bytes: compare h.Hash.
func (h *Header) Verify(origin ed25519.PublicKey, sig [ed25519.SignatureSize]byte) error {
	return NewVerifier(origin).Statement(chunkDomain, h.signed(), sig)
}

// fixedSize is how many signed bytes come before the counts.
const fixedSize = 3*8 + 1 + 4 + sha256.Size

func (h *Header) signed() []byte {
	b := make([]byte, 0, fixedSize+countsSize+len(h.Link))
	b = binary.BigEndian.AppendUint64(b, h.Run)
	b = binary.BigEndian.AppendUint64(b, h.Seq)
	b = binary.BigEndian.AppendUint64(b, uint64(h.Time))
	b = append(b, byte(h.Flags))
	b = binary.BigEndian.AppendUint32(b, h.Size)
	b = append(b, h.Hash[:]...)
	if h.Link == "" && h.Counts == (Counts{}) {
		return b // as the first four releases signed it
	}
	return append(h.Counts.appendTo(b), h.Link...)
}

// unsigned returns the chunk that the parts make under h, with Size and Hash filled in.
func unsigned(h Header, parts [][]byte) *Chunk {
	sum := sha256.New()
	h.Size = 0
	for _, p := range parts {
		sum.Write(p)
		h.Size += uint32(len(p))
	}
	sum.Sum(h.Hash[:0])
	return &Chunk{Header: h, Parts: parts}
}
