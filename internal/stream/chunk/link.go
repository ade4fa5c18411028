package chunk

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"umbra/internal/base/unit"
)

// MaxLink is the longest Link, in bytes.
const MaxLink = 128

// Link says how a chunk's run joins the others. Package chain reads and writes it. The first four releases left it empty.
type Link string

// MarshalBinary has CBOR store a link as bytes, since it is no text.
func (l Link) MarshalBinary() ([]byte, error) { return []byte(l), nil }

// UnmarshalBinary reads what MarshalBinary gave.
func (l *Link) UnmarshalBinary(data []byte) error {
	if len(data) > MaxLink {
		return errors.New("a chunk's link is too long")
	}
	*l = Link(data)
	return nil
}

// Counts are what HLS players go by, and so what no later chunk may fall below. They are zero for a source that gives no video.
type Counts struct {
	Place     uint32        // of the newest chunk that has them
	Sequence  uint32        // its number as a segment
	Stretch   uint32        // its count of breaks
	Timestamp time.Duration // of the newest picture
}

// Clears reports whether a player that has had another run's counts can go on with the run that has c.
// The other may be some places ahead in the same source: viewers pass over those chunks.
func (c Counts) Clears(other Counts) bool {
	const mostAhead = 16
	var ahead uint32
	if other.Place-c.Place <= mostAhead {
		ahead = other.Place - c.Place
	}
	return c.Stretch >= other.Stretch && c.Sequence >= other.Sequence && c.Timestamp+time.Duration(ahead+1)*usualLength >= other.Timestamp
}

const countsSize = 3*4 + 8

func (c Counts) appendTo(b []byte) []byte {
	for _, count := range [...]uint32{c.Place, c.Sequence, c.Stretch} {
		b = binary.BigEndian.AppendUint32(b, count)
	}
	return binary.BigEndian.AppendUint64(b, uint64(c.Timestamp))
}

func parseCounts(b []byte) Counts {
	return Counts{binary.BigEndian.Uint32(b), binary.BigEndian.Uint32(b[4:]), binary.BigEndian.Uint32(b[8:]), time.Duration(binary.BigEndian.Uint64(b[12:]))}
}

// SignedHeader is the origin's signature for a chunk, and then the bytes that it covers.
type SignedHeader []byte

// MaxSignedHeader is the longest SignedHeader, in bytes.
const MaxSignedHeader = ed25519.SignatureSize + fixedSize + countsSize + MaxLink

// SignedHeader returns what proves the chunk's counts without its bytes.
func (c *Chunk) SignedHeader() SignedHeader { return slices.Concat(c.Sig[:], c.signed()) }

// Counts returns those that the header claims, or zero. Only Verify shows that they are true.
func (s SignedHeader) Counts() Counts {
	const start = ed25519.SignatureSize + fixedSize
	if len(s) < start+countsSize {
		return Counts{}
	}
	return parseCounts(s[start:])
}

// Covers reports whether the header is that of a run's chunk with that number and hash. Only Verify shows that this is true.
func (s SignedHeader) Covers(run, seq uint64, hash [sha256.Size]byte) bool {
	if len(s) < ed25519.SignatureSize+fixedSize {
		return false
	}
	b := s[ed25519.SignatureSize:][:fixedSize]
	return binary.BigEndian.Uint64(b) == run && binary.BigEndian.Uint64(b[8:]) == seq && [sha256.Size]byte(b[fixedSize-sha256.Size:]) == hash
}

// Verify checks that the origin signed the header.
func (s SignedHeader) Verify(v Verifier) error {
	if len(s) < ed25519.SignatureSize {
		return ErrForged
	}
	return v.Statement(chunkDomain, s[ed25519.SignatureSize:], [ed25519.SignatureSize]byte(s))
}

// Open returns the chunk that the parts make, if the origin signed this header for just those bytes.
func (s SignedHeader) Open(v Verifier, parts [][]byte) (*Chunk, error) {
	claimed, err := s.Claimed()
	if err != nil || s.Verify(v) != nil {
		return nil, ErrForged
	}
	c := unsigned(claimed.Header, parts)
	if c.Sig = claimed.Sig; c.Header != claimed.Header {
		return nil, ErrForged
	}
	return c, nil
}

// Claimed returns the chunk that the header describes, with no bytes. It does not check the signature.
func (s SignedHeader) Claimed() (*Chunk, error) {
	more := len(s) - ed25519.SignatureSize - fixedSize
	if more != 0 && more < countsSize || len(s) > MaxSignedHeader {
		return nil, ErrForged
	}
	b := s[ed25519.SignatureSize:]
	c := &Chunk{Sig: [ed25519.SignatureSize]byte(s), Header: Header{
		Run: binary.BigEndian.Uint64(b), Seq: binary.BigEndian.Uint64(b[8:]), Time: unit.Instant(binary.BigEndian.Uint64(b[16:])),
		Flags: Flags(b[24]), Size: binary.BigEndian.Uint32(b[25:]),
	}}
	if copy(c.Hash[:], b[29:]); more > 0 {
		c.Counts, c.Link = parseCounts(b[fixedSize:]), Link(b[fixedSize+countsSize:])
	}
	return c, nil
}
