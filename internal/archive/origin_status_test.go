package archive_test

import "testing"

func TestOriginCountsWhatEveryRunArchived(t *testing.T) {
	s := newSwarm(t, 3)
	s.add(map[string][]byte{"a.fits": noise(100), "b.fits": noise(100)})
	for seq := range uint64(3) {
		s.archived(s.show(seq+1, noise(1000), s.keepers))
	}
	for _, stop := range []func(){func() { s.origin.stop() }, s.origin.wipe} {
		stop()
		s.origin.start()
		s.await("the archive is found safe", func() bool { return s.origin.origin.Status().Origin.State == "safe" })
		if got := s.origin.origin.Status().Origin; got.ChunksArchived != 3 || got.FilesArchived != 2 {
			t.Fatalf("%d chunks and %d files, want 3 and 2", got.ChunksArchived, got.FilesArchived)
		}
	}
}
