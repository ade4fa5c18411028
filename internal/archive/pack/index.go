package pack

import (
	"encoding/binary"
	"hash/crc32"
	"sort"
)

// An index is an entry for each block, their number, and the format's version.
const (
	version    = 1
	entryBytes = 3 * 4
	// EndBytes at the end of a packed part give the length of its index.
	EndBytes = 2 + 1
	// maxBlocks keeps an index under 200 kB.
	maxBlocks = 1 << 14
)

// Block says where a block lies, in the part as it was and as it is stored.
type Block struct {
	At, Size         int64
	StoredAt, Stored int64
	// Checksum is the CRC-32C of the original. The hashes of the pieces prove what is stored; this shows
	// that it was unpacked rightly, and which blocks an interrupted download has.
	Checksum uint32
}

// Checksum gives that of a Block.
func Checksum(original []byte) uint32 { return crc32.Checksum(original, castagnoli) }

// Index lists a part's blocks.
type Index []Block

// IndexBytes is the length of the index of so many blocks.
func IndexBytes(blocks int) int { return blocks*entryBytes + EndBytes }

// Add appends a block.
func (x *Index) Add(size, stored int, checksum uint32) {
	last := x.last()
	*x = append(*x, Block{last.At + last.Size, int64(size), last.StoredAt + last.Stored, int64(stored), checksum})
}

func (x Index) last() (b Block) {
	if len(x) > 0 {
		b = x[len(x)-1]
	}
	return b
}

// Bytes returns what is stored after the blocks, which is nothing if none of them is packed.
func (x Index) Bytes() (stored []byte) {
	if last := x.last(); last.StoredAt+last.Stored == last.At+last.Size {
		return nil
	}
	for _, b := range x {
		for _, field := range []uint32{uint32(b.Size), uint32(b.Stored), b.Checksum} {
			stored = binary.BigEndian.AppendUint32(stored, field)
		}
	}
	return append(binary.BigEndian.AppendUint16(stored, uint16(len(x))), version)
}

// IndexLength returns the length of the index of a packed part that is stored in so many bytes, and ends with tail.
func IndexLength(tail []byte, stored int64) (int, error) {
	if len(tail) < EndBytes || tail[len(tail)-1] != version {
		return 0, ErrMalformed
	}
	blocks := int(binary.BigEndian.Uint16(tail[len(tail)-EndBytes:]))
	if blocks > maxBlocks || int64(IndexBytes(blocks)) > stored {
		return 0, ErrMalformed
	}
	return IndexBytes(blocks), nil
}

// ParseIndex reads the index at the end of tail. It fails unless the blocks add up to exactly the part's two sizes.
func ParseIndex(tail []byte, size, stored int64) (Index, error) {
	length, err := IndexLength(tail, stored)
	if err != nil || length > len(tail) {
		return nil, ErrMalformed
	}
	var x Index
	for e := tail[len(tail)-length:]; len(e) > EndBytes; e = e[entryBytes:] {
		size, stored := binary.BigEndian.Uint32(e), binary.BigEndian.Uint32(e[4:])
		if stored == 0 || stored > size || size > BlockBytes {
			return nil, ErrMalformed
		}
		x.Add(int(size), int(stored), binary.BigEndian.Uint32(e[8:]))
	}
	if last := x.last(); last.At+last.Size != size || last.StoredAt+last.Stored+int64(length) != stored {
		return nil, ErrMalformed
	}
	return x, nil
}

// Find returns the block that has a byte of the original.
func (x Index) Find(at int64) Block {
	return x[sort.Search(len(x), func(i int) bool { return x[i].At+x[i].Size > at })]
}

// Unpack returns the block's original, in buf if that has the room.
func (b Block) Unpack(buf, stored []byte) ([]byte, error) {
	original := sized(&buf, int(b.Size))
	if b.Stored == b.Size {
		copy(original, stored)
	} else {
		w := workspaces.Get().(*workspace)
		defer workspaces.Put(w)
		if err := w.unpack(original, stored); err != nil {
			return nil, err
		}
	}
	if int64(len(stored)) != b.Stored || Checksum(original) != b.Checksum {
		return nil, ErrMalformed
	}
	return original, nil
}

// Unpack returns the original of a whole part of that size, packed or not.
func Unpack(stored []byte, size int64) ([]byte, error) {
	if int64(len(stored)) == size {
		return stored, nil
	}
	index, err := ParseIndex(stored, size, int64(len(stored)))
	if err != nil {
		return nil, err
	}
	original := make([]byte, size)
	for _, b := range index {
		if _, err := b.Unpack(original[b.At:], stored[b.StoredAt:][:b.Stored]); err != nil {
			return nil, err
		}
	}
	return original, nil
}
