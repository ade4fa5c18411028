package pack

// This file reads parts as docs/compression.md says to, and shares no code with the package.

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
)

type fields []byte

func (f *fields) take(n int) (taken []byte) {
	taken, *f = (*f)[:n], (*f)[n:]
	return taken
}

func (f *fields) number(size int) (n int) {
	for _, b := range f.take(size) {
		n = n<<8 | int(b)
	}
	return n
}

type stranger struct {
	*testing.T
	methods map[int]bool
}

func (s stranger) frames(data []byte) []byte {
	unpacked, err := zstd.DecodeTo(nil, data)
	if err != nil {
		s.Fatal(err)
	}
	return unpacked
}

func (s stranger) part(stored fields) (original []byte) {
	end := stored[len(stored)-3:]
	blocks := end.number(2)
	index := stored[len(stored)-3-12*blocks:]
	for range blocks {
		size, block := index.number(4), fields(stored.take(index.number(4)))
		data := s.block(block, size)
		if int(crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))) != index.number(4) {
			s.Fatal("a block has another checksum")
		}
		original = append(original, data...)
	}
	return original
}

func (s stranger) block(block fields, size int) (original []byte) {
	if len(block) == size {
		s.methods[0] = true
		return block
	}
	method := block.number(1)
	if s.methods[method] = true; method == 1 {
		return s.frames(block)
	} else if method == 2 {
		return s.samples(block, size)
	}
	first := fields(s.samples(block.take(block.number(4)), size/2))
	for second := fields(s.samples(block, size/2)); len(second) > 0; {
		original = append(append(original, first.take(4)...), second.take(4)...)
	}
	return original
}

func (s stranger) samples(f fields, size int) (original []byte) {
	width, kind, littleEndian, shift, low := f.number(1), f.number(1), f.number(1), f.number(1), f.number(4)
	back, weights, bias := []int{f.number(4), f.number(4), f.number(4), f.number(4)}, f.take(4), f.number(8)
	groupBytes, tokenBytes := f.number(4), f.number(4)
	groups, sorted := s.frames(f.take(groupBytes)), fields(s.frames(f.take(tokenBytes)))
	tokens := make([]byte, size/width)
	for group := range byte(16) {
		for run, itsGroup := range groups {
			if itsGroup == group {
				copy(tokens[32*run:], sorted.take(min(32, len(tokens)-32*run)))
			}
		}
	}
	values, bit := make([]int, len(tokens)), 0
	for i, token := range tokens {
		n := max(int(token)/8-1, 0)
		miss := (int(token) - 8*n) << n
		for place := range n {
			miss, bit = miss+int(f[bit/8]>>(bit%8)&1)<<place, bit+1
		}
		delta, guess := miss/2, 0
		if miss%2 == 1 {
			delta = -(miss + 1) / 2
		}
		if i >= slices.Max(back) {
			guess = bias
			for k := range back {
				guess += int(int8(weights[k])) * values[i-back[k]]
			}
			guess >>= 4
		} else if i >= back[0] {
			guess = values[i-back[0]]
		}
		values[i] = (guess + delta) & (1<<(8*width-shift) - 1)
		sample := uint32(values[i]<<shift + low)
		if kind == 1 {
			sample ^= 1 << (8*width - 1)
		} else if kind == 2 {
			sample = bits.RotateLeft32(sample, -1)
		}
		if original = append(original, big.AppendUint32(nil, sample)[4-width:]...); littleEndian == 1 {
			slices.Reverse(original[len(original)-width:])
		}
	}
	return original
}

func TestTheManualIsEnoughToReadWhatIsPackedToday(t *testing.T) {
	reader := stranger{t, map[int]bool{}}
	for _, s := range scenes {
		if original := s.draw(BlockBytes + 8); !bytes.Equal(reader.part(packPart(original, s.layout)), original) {
			t.Errorf("%s did not come back", s.name)
		}
	}
}

func TestPartsOfTheFirstVersionOpenWhole(t *testing.T) {
	reader := stranger{t, map[int]bool{}}
	paths, _ := filepath.Glob("testdata/version-1/*")
	for _, path := range paths {
		var size int64
		var sum []byte
		fmt.Sscanf(filepath.Base(path), "%d-%x", &size, &sum)
		stored, _ := os.ReadFile(path)
		original, err := Unpack(stored, size)
		if got := sha256.Sum256(original); err != nil || !bytes.Equal(got[:], sum) || !bytes.Equal(reader.part(stored), original) {
			t.Errorf("%s did not come back: %v", path, err)
		}
	}
	if len(reader.methods) != 4 {
		t.Errorf("they have only the methods %v", reader.methods)
	}
}
