// Package half cuts a shelf into three halves, any two of which give it back:
// its even pieces, its odd pieces, and the XOR of the two. So three keepers can
// outlast the loss of any one of them in 1.5 times the shelf's size.
//
// A half is stored and sent as a shelf of its own that no entry lists. Nothing
// is promised for it: whatever is rebuilt is checked against the whole's manifest.
package half

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"slices"
	"sync"

	"umbra/internal/archive/shelf"
)

// Kind says which of the three a half is.
type Kind uint8

const (
	Even Kind = iota
	Odd
	Parity
	Kinds // how many there are
)

const (
	// MinBytes is the least shelf worth cutting, since a half is padded to whole pieces.
	MinBytes = 16 * shelf.PieceBytes

	magic = "UMBH\x00\x00\x00\x01" // and the format's version
)

// Ref names a half by what it is of.
type Ref struct {
	_     struct{} `cbor:",toarray"`
	Whole shelf.ID
	Kind  Kind
}

// Alias is the name under which a keeper claims a half and gives its manifest,
// so that whoever knows the whole can look the half up. It verifies nothing.
func (r Ref) Alias() shelf.ID {
	return sha256.Sum256(append(append([]byte(magic), byte(r.Kind)), r.Whole[:]...))
}

// Aliases returns that of each kind, or none for a shelf too small to cut.
func Aliases(whole shelf.ID, size int64) (aliases []shelf.ID) {
	if size < MinBytes {
		return nil
	}
	for kind := range Kinds {
		aliases = append(aliases, Ref{Whole: whole, Kind: kind}.Alias())
	}
	return aliases
}

// Pairs is how many pieces of a half hold data. Piece n stands for the whole's
// pieces 2n and 2n+1, padded with zeros. One more piece follows: the label.
func Pairs(wholeSize int64) int { return (shelf.Pieces(wholeSize) + 1) / 2 }

// Size is the bytes of each half of a shelf.
func Size(wholeSize int64) int64 {
	manifest := shelf.FileBytes(wholeSize) - wholeSize
	return int64(Pairs(wholeSize)*shelf.PieceBytes+len(magic)+1) + manifest
}

// Getter gives sink each of the pieces once, perhaps from many goroutines.
type Getter func(pieces []int, sink func(piece int, data []byte) error) error

// Cut makes a half out of the whole's pieces.
func Cut(whole shelf.Manifest, kind Kind, get Getter) ([]byte, error) {
	var pieces []int
	for piece := range whole.Pieces() {
		if kind.includes(piece) {
			pieces = append(pieces, piece)
		}
	}
	data := make([]byte, Pairs(whole.Size())*shelf.PieceBytes, Size(whole.Size()))
	var mu sync.Mutex
	err := get(pieces, func(piece int, p []byte) error {
		mu.Lock()
		defer mu.Unlock()
		pair := data[piece/2*shelf.PieceBytes:]
		subtle.XORBytes(pair, pair, p)
		return nil
	})
	return append(data, label(whole, kind)...), err
}

// CutInOrder is Cut for a caller that has the whole's pieces in order, and
// needs only one pair in memory. It returns the function to call with each
// piece, which gives use each piece of the half, the label last.
func CutInOrder(whole shelf.Manifest, kind Kind, use func(data []byte)) func(piece int, data []byte) {
	pair := make([]byte, shelf.PieceBytes)
	return func(piece int, data []byte) {
		if kind.includes(piece) {
			subtle.XORBytes(pair, pair, data)
		}
		last := piece == whole.Pieces()-1
		if piece%2 == 1 || last {
			use(pair)
			clear(pair)
		}
		if last {
			use(label(whole, kind))
		}
	}
}

// includes reports whether a piece of the whole goes into this half.
func (kind Kind) includes(piece int) bool { return kind == Parity || Kind(piece%2) == kind }

func label(whole shelf.Manifest, kind Kind) []byte {
	return append(append([]byte(magic), byte(kind)), whole...)
}

// Combine returns some pieces of a half, end to end, out of the two other halves.
func Combine(pairs []int, others ...Getter) ([]byte, error) {
	data := make([]byte, len(pairs)*shelf.PieceBytes)
	for _, get := range others {
		err := get(pairs, func(pair int, p []byte) error {
			sum := data[slices.Index(pairs, pair)*shelf.PieceBytes:][:shelf.PieceBytes]
			subtle.XORBytes(sum, sum, p)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return data, nil
}

// ParseLabel reads a half's last piece.
func ParseLabel(label []byte) (whole shelf.Manifest, kind Kind, err error) {
	if len(label) <= len(magic) || string(label[:len(magic)]) != magic || Kind(label[len(magic)]) >= Kinds {
		return nil, 0, errors.New("not a half of format 1")
	}
	whole, err = shelf.ParseManifest(slices.Clone(label[len(magic)+1:]))
	return whole, Kind(label[len(magic)]), err
}
