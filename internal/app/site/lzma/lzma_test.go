package lzma

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	reference "github.com/ulikunitz/xz/lzma"
	"pgregory.net/rapid"
)

func TestAnotherLibraryUnpacksWhatIsPacked(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data, fresh := []byte{0}, 1
		copies := rapid.IntRange(0, 40).Draw(t, "copies")
		for range copies {
			literals := rapid.SliceOfN(rapid.Byte(), 0, 5).Draw(t, "literals")
			data, fresh = append(data, literals...), fresh+len(literals)
			distance := rapid.IntRange(1, len(data)).Draw(t, "distance")
			for range rapid.IntRange(0, 2*longestCopy).Draw(t, "length") {
				data = append(data, data[len(data)-distance])
			}
		}
		packed := Pack(data)
		header := binary.LittleEndian.AppendUint64([]byte{2, 0, 0, 16, 0}, uint64(len(data))) // lc, the window and the size
		r, err := reference.NewReader(bytes.NewReader(append(header, packed...)))
		if err != nil {
			t.Fatal(err)
		}
		got, err := io.ReadAll(r)
		if err != nil || !bytes.Equal(got, data) {
			t.Fatalf("%d bytes came back as %d others: %v", len(data), len(got), err)
		}
		if len(packed) > 8+2*fresh+12*copies {
			t.Errorf("%d literals and %d copies take %d bytes", fresh, copies, len(packed))
		}
	})
}
