package media

// MP4 boxes, read and written directly. A general library would add 300 kB to what every browser
// downloads, and a chunk uses only a few kinds. The tests compare them with a library's.

import (
	"encoding/binary"
	"errors"
	"slices"
)

const (
	boxHeader   = 8
	wideVersion = 1 << 24 // in a box's first word: version 1, with 64-bit times and signed delays

	// The flags of a tfhd box and of a trun box, which say what fields it has.
	hasBaseOffset    = 0x001
	hasDescription   = 0x002
	hasUsualLength   = 0x008
	hasUsualSize     = 0x010
	hasUsualFlags    = 0x020
	offsetFromMoof   = 1 << 17
	runHasOffset     = 0x001
	runHasFirstFlags = 0x004
	runHasLengths    = 0x100
	runHasSizes      = 0x200
	runHasFlags      = 0x400
	runHasDelays     = 0x800

	noKeyframe = 1 << 16 // a flag of a frame
)

var errCutShort = errors.New("a box is missing or cut short")

// boxed returns a box of this name whose body is the parts.
func boxed(name string, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return slices.Concat(u32(uint32(boxHeader+len(body))), []byte(name), body)
}

func u32(values ...uint32) (b []byte) {
	for _, v := range values {
		b = binary.BigEndian.AppendUint32(b, v)
	}
	return b
}

func u16(values ...uint16) (b []byte) {
	for _, v := range values {
		b = binary.BigEndian.AppendUint16(b, v)
	}
	return b
}

func zeros(n int) []byte { return make([]byte, n) }

// boxSize returns the size of the box that data starts with if it is whole and has this name, else 0.
func boxSize(data []byte, name string) int {
	if len(data) < boxHeader || string(data[4:boxHeader]) != name {
		return 0
	}
	if size := binary.BigEndian.Uint32(data); size >= boxHeader && uint64(size) <= uint64(len(data)) {
		return int(size)
	}
	return 0
}

// reader takes fields and boxes from the front of some bytes. Once it has run out, it gives zeros.
type reader struct {
	rest []byte
	err  error
}

// take returns the next n bytes, or none if there are fewer.
func (r *reader) take(n uint64) (field []byte) {
	if n > uint64(len(r.rest)) {
		r.rest, r.err = nil, errCutShort
		return nil
	}
	field, r.rest = r.rest[:n:n], r.rest[n:]
	return field
}

// number reads a big-endian number of n bytes.
func (r *reader) number(n uint64) (value uint64) {
	for _, b := range r.take(n) {
		value = value<<8 | uint64(b)
	}
	return value
}

// optional reads a number of n bytes if its flag is set, and else returns otherwise.
func (r *reader) optional(flag, n, otherwise uint64) uint64 {
	if flag == 0 {
		return otherwise
	}
	return r.number(n)
}

// find moves past the next box of this name, and returns a reader of its body.
func (r *reader) find(name string) *reader {
	for len(r.rest) >= boxHeader {
		found := string(r.rest[4:boxHeader])
		size := boxSize(r.rest, found)
		if size == 0 {
			break
		}
		if whole := r.take(uint64(size)); found == name {
			return &reader{rest: whole[boxHeader:]}
		}
	}
	r.rest = nil
	return &reader{err: errCutShort}
}
