package wasmpack

import (
	"encoding/binary"
	"slices"
	"sync"

	"umbra/internal/app/site/lzma"
)

// magic tells a packed module from the page that some hosts send in place of a missing file.
const magic = "umbra-wasm"

// Pack returns the module as the size of its code and a row of streams. Each is packed by itself, so that it can be unpacked while the next downloads.
func (m Module) Pack() ([]byte, error) {
	code, err := streamsOf(m.Bodies)
	if err != nil {
		return nil, err
	}
	words, addresses, other := wordsOf(m.Memory)
	parts := [][]byte{code.shapes, code.phrases, code.text, code.offsets, code.tables, code.jumps, code.addresses, differences(m.Head), words, addresses, other}
	var packing sync.WaitGroup
	for i, part := range parts {
		packing.Go(func() {
			packed := lzma.Pack(part)
			parts[i] = slices.Concat(sizeOf(packed), packed, sizeOf(part))
		})
	}
	packing.Wait()
	return slices.Concat([]byte(magic), sizeOf(slices.Concat(m.Bodies...)), slices.Concat(parts...)), nil
}

func sizeOf(b []byte) []byte { return binary.BigEndian.AppendUint32(nil, uint32(len(b))) }

// differences subtracts from each byte the last but one. Most of a module's head is the list of all functions, in order, with two bytes for each.
func differences(head []byte) []byte {
	result := slices.Clone(head)
	for i := 2; i < len(head); i++ {
		result[i] -= head[i-2]
	}
	return result
}
