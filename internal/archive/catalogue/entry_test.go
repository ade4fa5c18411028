package catalogue

import (
	"crypto/ed25519"
	"testing"

	"umbra/internal/archive/seal"
)

func TestEntriesOfVersion1OpenAndAreOlderThanLaterOnes(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	var items []Item
	for i, added := range [][]any{nil, nil, {1}} {
		files := []File{{Name: "frame", Time: []int64{8, 9, 7}[i], Hash: [32]byte{byte(i)}}}
		body := append(make([]byte, positionBytes), seal.Encode(append([]any{"east", []Shelf{{}}, files}, added...))...)
		e, err := Signed(seal.Entry.Sign(key, seal.KeyOf(key), body)).Open(seal.KeyOf(key))
		if err != nil {
			t.Fatal(err)
		}
		items = append(items, e.Items()...)
	}
	for i, it := range Order(items) {
		if int(it.Hash[0]) != 2-i {
			t.Errorf("entry %d is in place %d", it.Hash[0], i)
		}
	}
}
