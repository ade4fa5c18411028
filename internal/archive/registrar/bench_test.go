package registrar

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/disk"
	"umbra/internal/stream/chunk"
)

// BenchmarkSave measures how long the last slice of a 2 Mbps chunk is held back,
// and how long it would be if the origin waited for the sync too.
func BenchmarkSave(b *testing.B) {
	for _, kind := range []string{"written", "synced"} {
		b.Run(kind, func(b *testing.B) {
			feed, signer := NewFeed(), chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
			if _, err := feed.open(b.Context(), disk.Dir(b.TempDir())); err != nil {
				b.Fatal(err)
			}
			var waits []time.Duration
			for b.Loop() {
				c := signer.Chunk(chunk.Header{Seq: uint64(len(waits))}, [][]byte{make([]byte, 250_000)})
				began := time.Now()
				feed.Save(c)
				waited := time.Since(began)
				if feed.Close(); kind == "synced" {
					waited = time.Since(began)
				}
				waits = append(waits, waited)
				feed.spool.Load().remove(catalogue.ChunkName(c.Run, c.Seq))
			}
			feed.Close()
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
		})
	}
}
