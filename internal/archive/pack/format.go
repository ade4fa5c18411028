package pack

import (
	"encoding/binary"
	"math/bits"
)

// format says how bytes become unsigned values that are near each other where the samples are.
type format struct {
	Bytes        uint8
	Kind         Kind
	LittleEndian uint8 // 0 or 1
}

func (f format) valid() bool {
	switch f.Bytes {
	case 1:
		return f.Kind == Unsigned && f.LittleEndian == 0
	case 2:
		return f.Kind <= Signed && f.LittleEndian <= 1
	}
	return f.Bytes == 4 && f.Kind <= Float && f.LittleEndian == 0
}

// formatOf finds the order of the bytes from the samples themselves, since capture programs disagree on what a SER header's flag means.
func formatOf(original []byte, layout Layout) format {
	f := format{Bytes: uint8(layout.Bytes), Kind: layout.Kind}
	if layout.AnyOrder && layout.Bytes == 2 {
		var big, little int
		distance := func(a, b uint16) int { return bits.Len16(max(a, b) - min(a, b)) }
		back := 4 * layout.Channels // the same colour, in a mosaic too
		for at := back; at+2 <= len(original); at += 2 * 101 {
			a, b := binary.BigEndian.Uint16(original[at:]), binary.BigEndian.Uint16(original[at-back:])
			big, little = big+distance(a, b), little+distance(bits.ReverseBytes16(a), bits.ReverseBytes16(b))
		}
		if little < big {
			f.LittleEndian = 1
		}
	}
	return f
}

// change returns the bits that are inverted in a sample, and by how many it is then rotated left. A float's sign goes to the bottom.
func (f format) change() (invert uint32, rotate int) {
	switch f.Kind {
	case Signed:
		return 1 << (8*f.Bytes - 1), 0
	case Float:
		return 0, 1
	}
	return 0, 0
}

// read fills values, and returns the bits in which some of them differ.
func (f format) read(values []uint32, data []byte) (differing uint32) {
	invert, rotate := f.change()
	some, all := uint32(0), ^uint32(0)
	switch f.Bytes {
	case 1:
		for i, b := range data[:len(values)] {
			v := uint32(b)
			values[i], some, all = v, some|v, all&v
		}
	case 2:
		swap := 8 * int(f.LittleEndian)
		for i := range values {
			v := uint32(bits.RotateLeft16(binary.BigEndian.Uint16(data[2*i:2*i+2]), swap)) ^ invert
			values[i], some, all = v, some|v, all&v
		}
	default:
		for i := range values {
			v := bits.RotateLeft32(binary.BigEndian.Uint32(data[4*i:4*i+4])^invert, rotate)
			values[i], some, all = v, some|v, all&v
		}
	}
	return some &^ all
}

// write undoes read, for values that have lost their low bits.
func (f format) write(data []byte, values []uint32, shift uint8, low uint32) {
	invert, rotate := f.change()
	shift &= 31
	switch f.Bytes {
	case 1:
		data = data[:len(values)]
		for i, v := range values {
			data[i] = byte(v<<shift | low)
		}
	case 2:
		swap := 8 * int(f.LittleEndian)
		for i, v := range values {
			binary.BigEndian.PutUint16(data[2*i:2*i+2], bits.RotateLeft16(uint16((v<<shift|low)^invert), swap))
		}
	default:
		for i, v := range values {
			binary.BigEndian.PutUint32(data[4*i:4*i+4], bits.RotateLeft32(v<<shift|low, -rotate)^invert)
		}
	}
}
