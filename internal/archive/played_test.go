package archive_test

import (
	"testing"

	"umbra/internal/stream/chunk"
)

// Chunks 1 and 2 are archived. The origin's disk shows nothing of what viewers got after them.
func TestSecondsThatOnlyViewersKnowOfAreCountedAsLost(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitViewers()
	s.archived(s.show(1, noise(1000), s.keepers))
	s.archived(s.show(2, noise(1000), s.keepers))
	awaitLost := func(want int64) {
		t.Helper()
		s.await("the count", func() bool {
			status := s.origin.origin.Status().Origin
			if status.ChunksLost > want {
				t.Fatalf("%d chunks count as lost, not %d", status.ChunksLost, want)
			}
			return status.Surveyed && status.ChunksLost == want
		})
	}
	restart := func() {
		s.origin.stop()
		s.origin.start()
	}
	restart()
	s.origin.origin.Played(chunk.SliceHeader{Run: 7, Seq: 6, Index: 3})
	awaitLost(3)
	restart()
	awaitLost(3)
	s.origin.origin.Played(chunk.SliceHeader{Run: 7, Seq: 6, Index: 9, Marks: chunk.Last})
	awaitLost(4)
	// One turns up after all.
	s.archived(s.show(4, noise(1000), s.keepers))
	s.await("the count falls", func() bool { return s.origin.origin.Status().Origin.ChunksLost == 3 })
}
