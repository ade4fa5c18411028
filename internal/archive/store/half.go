package store

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"slices"
	"sync"
)

// A shelf can be cut into three halves, any two of which give it back:
// its even pieces, its odd pieces, and the XOR of the two. So three keepers can
// outlast the loss of any one of them in 1.5 times the shelf's size.
//
// A half is stored and sent as a shelf of its own that no entry lists. Nothing
// is promised for it: whatever is rebuilt is checked against the whole's manifest.

// HalfKind says which of the three a half is.
type HalfKind uint8

const (
	Even HalfKind = iota
	Odd
	Parity
	HalfKinds // how many there are
)

const (
	// MinHalvedBytes is the least shelf worth cutting, since a half is padded to whole pieces.
	MinHalvedBytes = 16 * PieceBytes

	halfMagic = "UMBH\x00\x00\x00\x01" // and the format's version
)

// HalfRef names a half by what it is of.
type HalfRef struct {
	_     struct{} `cbor:",toarray"`
	Whole ID
	Kind  HalfKind
}

// Alias is the name under which a keeper claims a half and gives its manifest,
// so that whoever knows the whole can look the half up. It verifies nothing.
func (r HalfRef) Alias() ID {
	return sha256.Sum256(append(append([]byte(halfMagic), byte(r.Kind)), r.Whole[:]...))
}

// DamagedAlias is the name under which a keeper claims a half that it has found damaged, given the half's alias.
// Such a half counts for nothing, but its sound pieces may be needed to mend the other two.
func DamagedAlias(alias ID) ID { return sha256.Sum256(append([]byte(halfMagic), alias[:]...)) }

// HalfAliases returns that of each kind, or none for a shelf too small to cut.
func HalfAliases(whole ID, size int64) (aliases []ID) {
	if size < MinHalvedBytes {
		return nil
	}
	for kind := range HalfKinds {
		aliases = append(aliases, HalfRef{Whole: whole, Kind: kind}.Alias())
	}
	return aliases
}

// HalfPairs is how many pieces of a half hold data. Piece n stands for the whole's
// pieces 2n and 2n+1, padded with zeros. One more piece follows: the label.
func HalfPairs(wholeSize int64) int { return (Pieces(wholeSize) + 1) / 2 }

// HalfSize is the bytes of each half of a shelf.
func HalfSize(wholeSize int64) int64 {
	manifest := FileBytes(wholeSize) - wholeSize
	return int64(HalfPairs(wholeSize)*PieceBytes+len(halfMagic)+1) + manifest
}

// PieceGetter gives sink each of the pieces once, perhaps from many goroutines.
type PieceGetter func(pieces []int, sink func(piece int, data []byte) error) error

// CutHalf makes a half out of the whole's pieces.
func CutHalf(whole Manifest, kind HalfKind, get PieceGetter) ([]byte, error) {
	var pieces []int
	for piece := range whole.Pieces() {
		if kind.includes(piece) {
			pieces = append(pieces, piece)
		}
	}
	data := make([]byte, HalfPairs(whole.Size())*PieceBytes, HalfSize(whole.Size()))
	var mu sync.Mutex
	err := get(pieces, func(piece int, p []byte) error {
		mu.Lock()
		defer mu.Unlock()
		pair := data[piece/2*PieceBytes:]
		subtle.XORBytes(pair, pair, p)
		return nil
	})
	return append(data, halfLabel(whole, kind)...), err
}

// CutHalfInOrder is Cut for a caller that has the whole's pieces in order, and
// needs only one pair in memory. It returns the function to call with each
// piece, which gives use each piece of the half, the label last.
func CutHalfInOrder(whole Manifest, kind HalfKind, use func(data []byte)) func(piece int, data []byte) {
	pair := make([]byte, PieceBytes)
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
			use(halfLabel(whole, kind))
		}
	}
}

// HalfPiece cuts one piece of a half, which may be its label. read gives a piece of the whole.
func HalfPiece(whole Manifest, kind HalfKind, piece int, read func(piece int) ([]byte, error)) ([]byte, error) {
	if piece >= HalfPairs(whole.Size()) {
		return halfLabel(whole, kind), nil
	}
	pair := make([]byte, PieceBytes)
	for part := 2 * piece; part < min(2*piece+2, whole.Pieces()); part++ {
		if kind.includes(part) {
			data, err := read(part)
			if err != nil {
				return nil, err
			}
			subtle.XORBytes(pair, pair, data)
		}
	}
	return pair, nil
}

// includes reports whether a piece of the whole goes into this half.
func (kind HalfKind) includes(piece int) bool { return kind == Parity || HalfKind(piece%2) == kind }

func halfLabel(whole Manifest, kind HalfKind) []byte {
	return append(append([]byte(halfMagic), byte(kind)), whole...)
}

// CombineHalves returns some pieces of a half, end to end, out of the two other halves.
func CombineHalves(pairs []int, others ...PieceGetter) ([]byte, error) {
	data := make([]byte, len(pairs)*PieceBytes)
	for _, get := range others {
		err := get(pairs, func(pair int, p []byte) error {
			sum := data[slices.Index(pairs, pair)*PieceBytes:][:PieceBytes]
			subtle.XORBytes(sum, sum, p)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return data, nil
}

// ParseHalfLabel reads a half's last piece.
func ParseHalfLabel(label []byte) (whole Manifest, kind HalfKind, err error) {
	if len(label) <= len(halfMagic) || string(label[:len(halfMagic)]) != halfMagic || HalfKind(label[len(halfMagic)]) >= HalfKinds {
		return nil, 0, errors.New("not a half of format 1")
	}
	whole, err = ParseManifest(slices.Clone(label[len(halfMagic)+1:]))
	return whole, HalfKind(label[len(halfMagic)]), err
}
