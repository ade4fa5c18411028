package registrar

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/stream/chunk"
)

func TestAChunkThatFindsTheQueueAndTheDiskFullIsShelteredAndMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, feed := fakedisk.New(), NewFeed()
		if _, err := feed.open(t.Context(), fsys); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		fsys.SetFull(true)
		signer := chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
		for seq := range uint64(maxQueued + 1) {
			c := signer.Chunk(chunk.Header{Run: 1, Seq: seq}, [][]byte{[]byte("chunk")})
			feed.Save(c)
			feed.Chunk(c)
		}
		synctest.Wait()
		last := catalogue.ChunkName(1, maxQueued)
		if feed.unsaved.byName[last] == nil {
			t.Error("it is not to be sheltered")
		}
		if next, _ := spoolOn(t, fsys); !next.marked[last] {
			t.Error("the next start would not count it as lost")
		}
	})
}
