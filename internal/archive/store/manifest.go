// Package store keeps shelves on disk. A shelf is up to 64 MiB of
// bytes that never change, named by the hash of its manifest. A keeper holds
// all of a shelf or none of it, and it travels in pieces that verify alone.
package store

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
)

const (
	// PieceBytes is small enough that a weak uplink holds nobody up for long.
	PieceBytes = 256 << 10
	// MaxBytes keeps the map of 3 TB to a few megabytes, and fits a small pledge.
	MaxBytes = 64 << 20
	// MaxManifestBytes is the manifest of a full shelf.
	MaxManifestBytes = fixedBytes + MaxBytes/PieceBytes*sha256.Size

	magic      = "UMBS\x00\x00\x00\x01" // and the format's version
	fixedBytes = 8 + 8
)

// ErrDamaged says that bytes do not match their hash.
var ErrDamaged = errors.New("the data does not match its hash")

// ID is the SHA-256 of a shelf's manifest.
type ID [sha256.Size]byte

// ShortID is the start of an ID: enough to look a shelf up, never to verify it.
type ShortID uint64

func (id ID) Short() ShortID { return ShortID(binary.BigEndian.Uint64(id[:])) }
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText gives an ID its form in JSON.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads 64 hex digits.
func (id *ID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(id)) {
		return errors.New("a shelf's name has 64 hex digits")
	}
	_, err := hex.Decode(id[:], text)
	return err
}

// Manifest is a shelf's size and the hash of each piece, as it is stored and
// sent. Only Describe, Builder and ParseManifest make a valid one.
type Manifest []byte

// ParseManifest checks the form of the manifest at the start of raw.
func ParseManifest(raw []byte) (Manifest, error) {
	if len(raw) < fixedBytes || string(raw[:len(magic)]) != magic {
		return nil, errors.New("not a shelf of format 1")
	}
	size := binary.BigEndian.Uint64(raw[len(magic):])
	if size > MaxBytes || len(raw) < manifestBytes(int64(size)) {
		return nil, errors.New("a shelf's manifest is cut short or too large")
	}
	return Manifest(raw[:manifestBytes(int64(size))]), nil
}

// Pieces is how many pieces a shelf of this size has.
func Pieces(size int64) int { return int((size + PieceBytes - 1) / PieceBytes) }

// FileBytes is the disk space that a shelf of this size takes.
func FileBytes(size int64) int64 { return int64(manifestBytes(size)) + size }

func manifestBytes(size int64) int { return fixedBytes + Pieces(size)*sha256.Size }

func (m Manifest) ID() ID      { return sha256.Sum256(m) }
func (m Manifest) Size() int64 { return int64(binary.BigEndian.Uint64(m[len(magic):])) }
func (m Manifest) Pieces() int { return Pieces(m.Size()) }

// Span is where a piece lies in the shelf's data.
func (m Manifest) Span(piece int) (offset int64, length int) {
	offset = int64(piece) * PieceBytes
	return offset, int(min(PieceBytes, m.Size()-offset))
}

// Check returns ErrDamaged unless data is exactly that piece.
func (m Manifest) Check(piece int, data []byte) error {
	if !m.fits(piece, len(data)) || sha256.Sum256(data) != m.hash(piece) {
		return ErrDamaged
	}
	return nil
}

// fits reports whether the shelf has that piece, with that length.
func (m Manifest) fits(piece, length int) bool {
	_, want := m.Span(piece)
	return piece >= 0 && piece < m.Pieces() && length == want
}

func (m Manifest) hash(piece int) [sha256.Size]byte {
	return [sha256.Size]byte(m[fixedBytes+piece*sha256.Size:])
}

// Describe makes the manifest of at most MaxBytes of data.
func Describe(data []byte) Manifest {
	var b Builder
	b.Write(data)
	return b.Manifest()
}

// Builder makes a manifest from at most MaxBytes written to it.
type Builder struct {
	size   int64
	hashes []byte
	rest   []byte // of a piece that is not yet whole
}

func (b *Builder) Write(p []byte) (int, error) {
	b.size += int64(len(p))
	for left := p; len(left) > 0; {
		n := min(len(left), PieceBytes-len(b.rest))
		if n == PieceBytes {
			b.add(left[:n])
		} else if b.rest = append(b.rest, left[:n]...); len(b.rest) == PieceBytes {
			b.add(b.rest)
		}
		left = left[n:]
	}
	return len(p), nil
}

func (b *Builder) add(piece []byte) {
	sum := sha256.Sum256(piece)
	b.hashes, b.rest = append(b.hashes, sum[:]...), b.rest[:0]
}

// Manifest ends the shelf.
func (b *Builder) Manifest() Manifest {
	if len(b.rest) > 0 {
		b.add(b.rest)
	}
	return append(binary.BigEndian.AppendUint64([]byte(magic), uint64(b.size)), b.hashes...)
}

// Proof shows that its maker had a piece's bytes after the nonce was chosen.
// It names the maker, so that passing the question on to a true holder is no use.
func Proof(nonce [16]byte, maker [32]byte, piece []byte) (proof [sha256.Size]byte) {
	h := sha256.New()
	h.Write(nonce[:])
	h.Write(maker[:])
	h.Write(piece)
	h.Sum(proof[:0])
	return proof
}
