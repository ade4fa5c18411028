// Package pack compresses files without loss, in blocks that unpack alone. docs/compression.md gives the format.
//
// A part of a file is stored as its blocks, end to end, and then their index. A block that does not shrink is stored
// as it is, and a part with no other block has no index, so it is exactly the file's own bytes.
package pack

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// BlockBytes is the most that one block unpacks to.
const BlockBytes = 256 << 10

// A packed block's first byte is its method.
const (
	methodGeneral = 1 + iota
	methodSamples
	methodWords
)

// ErrMalformed says that stored bytes are not the packed form of anything of the size that they state.
var ErrMalformed = errors.New("the archived bytes do not unpack to what their station stated")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// workspace holds the buffers of one call.
type workspace struct {
	values        []uint32
	tokens, extra []byte
	sorted, kinds []byte
	words, proof  []byte
	trial, out    []byte
	huffman       huff0.Scratch
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// sized gives a buffer a length. Its contents are arbitrary.
func sized[T any](buf *[]T, length int) []T {
	*buf = slices.Grow((*buf)[:0], length)[:length]
	return *buf
}

// Pack returns what to store for a block: the original itself, unless packing saves more than so many bytes.
// It returns no packed form that it has not unpacked again and compared.
func Pack(original []byte, layout Layout, mustSave int) []byte {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	packed := w.pack(original, layout)
	// A saving of under 1% is not worth every reader's time.
	if packed == nil || len(original)-len(packed) <= max(mustSave, len(original)/100) {
		return original
	}
	if back := sized(&w.proof, len(original)); w.unpack(back, packed) != nil || !bytes.Equal(back, original) {
		return original
	}
	return slices.Clone(packed)
}

// Again returns the packed form that Pack gave for the same arguments in this process, so that the caller need not keep it.
// It proves nothing: the caller checks the result against a hash of the first.
func Again(original []byte, layout Layout) []byte {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	return slices.Clone(w.pack(original, layout))
}

// pack returns nil for a block that is not worth a try.
func (w *workspace) pack(original []byte, layout Layout) []byte {
	if layout.Bytes == 0 || len(original)%layout.Bytes != 0 {
		if LooksRandom(original) {
			return nil
		}
		w.out = compress(append(w.out[:0], methodGeneral), original)
		return w.out
	}
	if layout.Bytes == 8 {
		w.out = w.packWords(append(w.out[:0], methodWords), original, layout)
	} else {
		w.out = w.packSamples(append(w.out[:0], methodSamples), original, layout)
	}
	// Drawn, enlarged or rescaled images repeat themselves, and a header may lie. A short trial finds both.
	trial := original[len(original)/2:]
	trial = trial[:min(len(trial), trialBytes)]
	if w.trial = compress(w.trial[:0], trial); int64(len(w.trial))*int64(len(original)) < int64(len(w.out))*int64(len(trial)) {
		if w.trial = compress(append(w.trial[:0], methodGeneral), original); len(w.trial) < len(w.out) {
			return w.trial
		}
	}
	return w.out
}

// trialBytes of a block of samples are also tried with the general method.
const trialBytes = 8 << 10

// unpack fills all of original, and takes time and memory only in proportion to its length.
func (w *workspace) unpack(original, packed []byte) error {
	if len(packed) == 0 {
		return ErrMalformed
	}
	switch packed[0] {
	case methodGeneral:
		return decompress(original, packed[1:])
	case methodSamples:
		return w.unpackSamples(original, packed[1:])
	case methodWords:
		return w.unpackWords(original, packed[1:])
	}
	return ErrMalformed
}

// LooksRandom reports whether bytes from all over a block are as evenly spread as those of a file that is compressed already.
// It takes a hundredth of the time that compressing would.
func LooksRandom(data []byte) bool {
	const places, length = 32, 64
	var counts [256]int
	seen := 0
	for at := 0; at < len(data); at += max(length, len(data)/places) {
		for _, b := range data[at:min(at+length, len(data))] {
			counts[b]++
			seen++
		}
	}
	pairs := 0
	for _, n := range counts {
		pairs += n * (n - 1)
	}
	// Two random bytes are equal once in 256 times. A quarter more than that promises a saving of 2 to 4%.
	return 256*4*pairs <= 5*seen*(seen-1)
}
