package catalogue

import (
	"crypto/ed25519"
	"testing"

	"umbra/internal/base/codec"
	"umbra/internal/base/sign"
	"umbra/internal/net/identity"
)

func TestEntriesOfVersion1OpenAndAreOlderThanLaterOnes(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	var items []Item
	for i, added := range [][]any{nil, nil, {1}} {
		files := []File{{Name: "frame", Time: []int64{8, 9, 7}[i], Hash: [32]byte{byte(i)}}}
		body := append(make([]byte, positionBytes), codec.Encode(append([]any{"east", []Shelf{{}}, files}, added...))...)
		e, err := Signed(sign.Entry.Sign(key, identity.KeyOf(key), body)).Open(identity.KeyOf(key))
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
