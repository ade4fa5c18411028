// Package archived checks a chunk of the show against its catalogue entry, for browsers. Package
// catalogue reads whole entries, but with its libraries it would add a quarter to their download.
package archived

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"umbra/internal/base/sign"
	"umbra/internal/base/unit"
)

const (
	positionBytes = 8 + 4 // before the entry's CBOR
	stream        = "stream"
)

// ErrOtherBytes reports an entry that the origin signed for something else.
var ErrOtherBytes = errors.New("the entry is not that of this chunk")

// Head returns what goes before a chunk's bytes in a keeper's answer: its signed entry, after that entry's length.
func Head(entry []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(entry))), entry...)
}

// Open returns the chunk in a keeper's answer, and when it began, if the origin signed exactly those bytes as chunk seq.
func Open(origin ed25519.PublicKey, seq uint64, answer []byte) (data []byte, began unit.Instant, err error) {
	r := items(answer)
	if len(r) < 4 {
		return nil, 0, ErrOtherBytes
	}
	entry := r.take(uint64(binary.BigEndian.Uint32(r.take(4))))
	if began, err = check(origin, entry, seq, r); err != nil {
		return nil, 0, err
	}
	return r, began, nil
}

func check(origin ed25519.PublicKey, entry []byte, seq uint64, data []byte) (unit.Instant, error) {
	key := [ed25519.PublicKeySize]byte(origin)
	body, err := sign.Entry.Open(key, key, entry)
	if err != nil {
		return 0, err
	}
	// An entry is [telescope, shelves, [[name, size, time, hash, seq, ...]], ...], in every version.
	r := items(body[min(positionBytes, len(body)):])
	r.next()
	_, telescope := r.next()
	r.skip()
	files, _ := r.next()
	r.next()
	r.skip()
	r.skip()
	began, _ := r.next()
	_, hash := r.next()
	signedSeq, _ := r.next()
	if sum := sha256.Sum256(data); string(telescope) != stream || files != 1 || signedSeq != seq || string(hash) != string(sum[:]) {
		return 0, ErrOtherBytes
	}
	return unit.Instant(began), nil
}

// items is CBOR that is yet to be read. Once it has run out, it gives zeros.
type items []byte

// CBOR's major types.
const byteString, textString, array = 2, 3, 4

// next reads an item's head, which gives a number or a length, and a string's bytes. An array's items follow it.
func (r *items) next() (number uint64, text []byte) {
	if len(*r) == 0 {
		return 0, nil
	}
	first := r.take(1)[0]
	if number = uint64(first & 31); number >= 24 {
		wide := r.take(1 << (number - 24))
		number = 0
		for _, b := range wide {
			number = number<<8 | uint64(b)
		}
	}
	if major := first >> 5; major == byteString || major == textString {
		text = r.take(number)
	}
	return number, text
}

// skip passes over one whole item.
func (r *items) skip() {
	for left := uint64(1); left > 0 && len(*r) > 0; left-- {
		isArray := (*r)[0]>>5 == array
		if length, _ := r.next(); isArray {
			left += length
		}
	}
}

func (r *items) take(n uint64) (taken []byte) {
	n = min(n, uint64(len(*r)))
	taken, *r = (*r)[:n], (*r)[n:]
	return taken
}
