package sim

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"umbra/internal/stream/chunk"
)

func TestMemoPassesNoForgery(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	passesNoForgery(t, chunk.Signer{Key: key})
	passesNoForgery(t, chunk.Signer{Key: key, StandIn: standIn(key)})
}

func passesNoForgery(t *testing.T, signer chunk.Signer) {
	m := newMemo(signer.Key, chunk.Full, nil)
	parts := [][]byte{[]byte("first"), []byte("second")}
	first := signer.Slice(chunk.SliceHeader{Pos: 1}, parts[0], nil)
	last := signer.Slice(chunk.SliceHeader{Pos: 2}, parts[1], signer.Chunk(chunk.Header{}, parts))
	for range 2 {
		if _, err := m.Slice(bytes.Clone(first.Raw)); err != nil {
			t.Fatal(err)
		}
		if _, err := m.Chunk([]*chunk.Slice{first, last}); err != nil {
			t.Fatal(err)
		}
	}
	for i := range first.Raw {
		forged := bytes.Clone(first.Raw)
		forged[i] ^= 1
		if _, err := m.Slice(forged); err == nil {
			t.Errorf("a slice passed with byte %d changed", i)
		}
	}
	for _, slices := range [][]*chunk.Slice{{last}, {first, first, last}, {signer.Slice(first.SliceHeader, []byte("other"), nil), last}} {
		if _, err := m.Chunk(slices); err == nil {
			t.Errorf("a chunk of %d wrong slices passed", len(slices))
		}
	}
}
