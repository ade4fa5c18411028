package archive

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"testing"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/net/identity"
)

// A video that is shown twice can give the same bytes twice, and a station can add a copy of a chunk. All then share one shelf.
func TestABrowserGetsAChunksOwnEntryThoughOthersShareItsShelf(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	entries, err := catalogue.Open(fakedisk.New(), identity.KeyOf(key), func() int64 { return math.MaxInt64 })
	if err != nil {
		t.Fatal(err)
	}
	data := []byte("one second")
	shelf := store.Describe(data)
	for i, it := range []struct {
		telescope, name string
		seq             uint64
	}{{catalogue.Stream, catalogue.ChunkName(1, 5), 5}, {catalogue.Stream, catalogue.ChunkName(2, 9), 9}, {"east", "copy.mp4", 0}} {
		file := catalogue.File{Name: it.name, Seq: it.seq, Size: shelf.Size(), Hash: sha256.Sum256(data)}
		entry := &catalogue.Entry{Telescope: it.telescope, Files: []catalogue.File{file}, Shelves: []catalogue.Shelf{{ID: shelf.ID(), Size: shelf.Size()}}}
		if _, err := entries.Append([]catalogue.Signed{catalogue.Sign(key, catalogue.Position{Run: 1, Index: uint32(i)}, entry)}); err != nil {
			t.Fatal(err)
		}
	}
	node := &membership.Node{Catalogue: entries}
	chunks, err := client.List(t.Context(), node, catalogue.Filter{Telescope: catalogue.Stream})
	if err != nil || len(chunks) != 2 {
		t.Fatalf("listed %d chunks: %v", len(chunks), err)
	}
	for _, chunk := range chunks {
		signed, err := signedEntry(t.Context(), node, chunk)
		if err == nil {
			_, _, err = archived.Open(identity.KeyOf(key), chunk.Name, append(archived.Head(signed), data...))
		}
		if err != nil {
			t.Errorf("%s: %v", chunk.Name, err)
		}
	}
}
