package archived_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"testing"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

func TestAnEntryVouchesForItsChunkAmongPeers(t *testing.T) {
	key, data := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("one second")
	origin, parts := identity.KeyOf(key), [][]byte{data[:3], data[3:]}
	for start := range catalogue.Opaque + 1 {
		// Each release has written the facts in another form.
		for _, facts := range []catalogue.ChunkFacts{{Start: start}, {Start: start, Unseen: true}, {Start: start, Pictures: media.Pictures{Count: 30}}} {
			file := catalogue.File{Name: catalogue.ChunkName(7, 5), Size: int64(len(data)), Time: 99, Hash: sha256.Sum256(data), Seq: 5, Facts: facts}
			entry := catalogue.Entry{Telescope: catalogue.Stream, Shelves: []catalogue.Shelf{{Size: file.Size}}, Files: []catalogue.File{file}}
			signed := catalogue.Sign(key, catalogue.Position{Run: 7}, &entry)
			c, err := archived.ChunkOf(origin, signed, parts)
			if err != nil || c.Seq != 5 || c.Time != 99 || !bytes.Equal(c.Bytes(), data) || c.Entry != string(signed) || (c.Flags == chunk.Keyframe) != start.Playable() {
				t.Errorf("with %+v, got %+v, %v", facts, c, err)
			}
			if _, err := archived.ChunkOf(origin, signed, parts[:1]); err == nil {
				t.Error("other bytes passed")
			}
			entry.Telescope = "north"
			if _, err := archived.ChunkOf(origin, catalogue.Sign(key, catalogue.Position{Run: 7}, &entry), parts); err == nil {
				t.Error("a station's file passed")
			}
		}
	}
}
