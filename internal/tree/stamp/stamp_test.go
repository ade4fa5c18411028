package stamp

import (
	"crypto/ed25519"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

func TestEveryRequestOfABatchIsProvedByOneSignature(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	verifier := chunk.NewVerifier(key.Public().(ed25519.PublicKey))
	for _, count := range []int{1, 2, 3, 7, 64, 301} {
		var b Batcher
		for nonce := range count {
			b.Add(Request{Leaf: LeafOf(uint64(nonce))})
		}
		signed := wire.SignedTime{Root: b.Seal(unit.Instant(time.Hour))}
		signed.Sig = chunk.Signer{Key: key}.Statement(wire.TimeDomain, signed.Signed())
		for nonce := range count {
			m := &wire.Stamp{Leaf: LeafOf(uint64(nonce)), Path: b.sealed[0].path(nonce), Time: signed}
			if !Valid(m, verifier) {
				t.Fatalf("request %d of %d has no proof", nonce, count)
			}
			if m.Leaf = LeafOf(uint64(count)); Valid(m, verifier) {
				t.Fatalf("the proof of request %d of %d also passes for a later nonce", nonce, count)
			}
		}
		later := &wire.Stamp{Leaf: LeafOf(0), Path: b.sealed[0].path(0), Time: signed}
		if later.Time.Time++; Valid(later, verifier) {
			t.Errorf("a changed time passes in a batch of %d", count)
		}
	}
}

func TestAFloodOfRequestsTakesBoundedMemory(t *testing.T) {
	var b Batcher
	for round := range 3 * maxBatches {
		for nonce := range 2 * maxRequests {
			b.Add(Request{Leaf: LeafOf(uint64(nonce))})
		}
		b.Seal(unit.Instant(round))
	}
	if len(b.sealed) != maxBatches || len(b.sealed[0].requests) != maxRequests {
		t.Errorf("%d batches of %d requests are held", len(b.sealed), len(b.sealed[0].requests))
	}
}
