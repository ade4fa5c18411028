package archive_test

import (
	"errors"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/lab/knownbug"
)

func TestWhatACutOffOriginSignedAfterTheEndIsNotArchived(t *testing.T) {
	s := newSwarm(t, 3)
	for _, h := range s.keepers {
		h.stop()
	}
	origin, waiting := s.origin.origin, func(n int64) func() bool {
		return func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == n }
	}
	second := func(n uint64) unit.Instant { return unit.Instant(1e18).Add(time.Duration(n) * time.Second) }
	sign := func(seq uint64, flags chunk.Flags) {
		origin.Unshown(chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: seq, Time: second(seq), Flags: flags}, [][]byte{noise(1000)}))
	}
	sign(1, chunk.Unseen)
	sign(2, 0) // somebody was still watching here
	sign(3, chunk.Unseen)
	sign(4, chunk.Unseen)
	sign(5, chunk.Unseen)
	s.await("they wait", waiting(5))
	origin.OffAir(second(1), second(4))
	origin.OffAir(second(4), unit.Never)
	sign(6, chunk.Unseen) // after another reopening
	for _, h := range s.keepers {
		h.start()
	}
	s.await("four are archived, and none waits", func() bool { return origin.Status().Origin.ChunksArchived >= 4 && waiting(0)() })
	if got := origin.Status().Origin; got.ChunksArchived != 4 || got.ChunksLost != 0 {
		t.Errorf("%d chunks are archived, and %d lost", got.ChunksArchived, got.ChunksLost)
	}
	for _, seq := range []uint64{1, 2, 4, 6} {
		s.archived(catalogue.Stream + "/" + catalogue.ChunkName(7, seq))
	}
}

func TestWhatACutOffOriginSignedAfterTheEndIsNotArchivedAfterARestart(t *testing.T) {
	s := newSwarm(t, 3)
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.origin.Unshown(chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 1, Time: 1e18, Flags: chunk.Unseen}, [][]byte{noise(1000)}))
	waiting := func(n int64) func() bool {
		return func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == n }
	}
	s.await("it waits", waiting(1))
	s.origin.stop()
	s.origin.start()
	s.await("it waits again", waiting(1))
	s.origin.origin.OffAir(1e18-1, unit.Never)
	for _, h := range s.keepers {
		h.start()
	}
	s.await("none waits", waiting(0))
	var seen error
	if s.origin.origin.Status().Origin.ChunksArchived > 0 {
		seen = errors.New("the chunk was archived")
	}
	knownbug.Open(t, "An origin that is cut off when the broadcast is ended, and then restarted, archives what it received after the end.", seen)
}
