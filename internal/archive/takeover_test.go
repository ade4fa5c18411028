package archive_test

import (
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/stream/chunk"
)

// The test plays the other origin, which dies each time with a chunk that has reached only the keepers' memory.
func TestEveryTakeoverArchivesWhatTheOtherOriginLeft(t *testing.T) {
	s := newSwarm(t, 3)
	for epoch := range uint32(2) {
		s.origin.origin.SetActing(false)
		header := chunk.Header{Run: 7, Seq: chunk.Number(2+epoch, 1+epoch), Time: 1e18, Flags: chunk.Keyframe}
		left := chunk.Signer{Key: s.origin.cfg.Key}.Chunk(header, [][]byte{noise(1000)})
		for _, h := range s.keepers {
			h.peer.Chunk(left)
		}
		s.origin.origin.SetActing(true)
		s.archived(catalogue.Stream + "/" + catalogue.ChunkName(left.Run, left.Seq))
		time.Sleep(5 * tick) // for every keeper to have been asked
	}
}

func TestAnOriginThatTakesOverHasNotCaughtUpUntilAKeeperAnswers(t *testing.T) {
	s := newSwarm(t, 3)
	caughtUp := func() bool { return s.origin.origin.Status().CaughtUp }
	s.await("it has caught up", caughtUp)
	s.origin.origin.SetActing(false)
	for _, h := range s.keepers {
		h.stop()
	}
	if s.origin.origin.SetActing(true); caughtUp() {
		t.Error("it gives its count as final, though the other origin may have archived more")
	}
	s.keepers[0].start()
	s.await("it has caught up again", caughtUp)
}
