package archive_test

import (
	"slices"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
)

// Chunk 1 is archived. The origin's disk shows nothing of the chunks 2 to 4, which a viewer has played.
func TestTheOriginTakesBackOnlyLostChunksThatItHasSigned(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitViewers()
	s.archived(s.show(1, noise(1000), s.keepers))
	s.origin.stop()
	s.origin.start()
	s.origin.origin.Played(chunk.SliceHeader{Run: 7, Seq: 4, Index: 9, Marks: chunk.Last})
	lost := func() int64 { return s.origin.origin.Status().Origin.ChunksLost }
	s.await("the count", func() bool { return lost() == 3 })

	viewer := s.newHost("viewer")
	viewer.cfg.KeepBytes = 0
	viewer.start()
	signedBy := func(signer chunk.Signer) func(uint64) *chunk.Chunk {
		return func(seq uint64) *chunk.Chunk {
			return signer.Chunk(chunk.Header{Run: 7, Seq: seq, Time: 1e18, Flags: chunk.Keyframe}, [][]byte{noise(1000)})
		}
	}
	genuine := signedBy(chunk.Signer{Key: s.origin.cfg.Key})
	for name, played := range map[string]func(uint64) *chunk.Chunk{
		"another key": signedBy(chunk.Signer{Key: viewer.cfg.Key}),
		"other bytes": func(seq uint64) *chunk.Chunk {
			c := genuine(seq)
			c.Parts[0][0]++
			return c
		},
	} {
		if viewer.peer.GiveBack(t.Context(), played) == nil || lost() != 3 {
			t.Errorf("the origin takes a chunk with %s", name)
		}
	}
	must(t, viewer.peer.GiveBack(t.Context(), genuine))
	for seq := range uint64(3) {
		s.archived(catalogue.Stream + "/" + catalogue.ChunkName(7, seq+2))
	}
	s.await("nothing counts as lost", func() bool { return lost() == 0 })
}

// The origin's disk shows nothing of the whole run, so it cannot count the chunks before the last.
func TestTheOriginTakesBackARunWhoseStartItDoesNotKnow(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitViewers()
	s.origin.stop()
	s.origin.start()
	s.origin.origin.Played(chunk.SliceHeader{Run: 7, Seq: 1000, Index: 9, Marks: chunk.Last})
	s.await("the count", func() bool { return s.origin.origin.Status().Origin.ChunksLost == 1 })

	viewer := s.newHost("viewer")
	viewer.cfg.KeepBytes = 0
	viewer.start()
	played, sent := []uint64{700, 997, 998, 999, 1000}, 0
	kept := func(seq uint64) *chunk.Chunk {
		if !slices.Contains(played, seq) {
			return nil
		}
		sent++
		return chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: seq, Time: 1e18, Flags: chunk.Keyframe}, [][]byte{noise(1000)})
	}
	must(t, viewer.peer.GiveBack(t.Context(), kept))
	if sent != len(played) {
		t.Fatalf("the origin asks for %d of %d chunks", sent, len(played))
	}
	for _, seq := range played {
		s.archived(catalogue.Stream + "/" + catalogue.ChunkName(7, seq))
	}
	if must(t, viewer.peer.GiveBack(t.Context(), kept)); sent != len(played) {
		t.Errorf("it asks for %d chunks again", sent-len(played))
	}
}

// The backup has been off since a rehearsal. The signer of chunk 2 had not heard of the end that was decided since.
func TestAnOriginThatHasHadABackupTakesBackWhatWasSurelyOnAir(t *testing.T) {
	const reopened = unit.Instant(5)
	s := newSwarm(t, 3)
	s.awaitViewers()
	backup := s.addBackup()
	s.awaitPair(backup)
	s.archived(s.show(1, noise(1000), s.keepers))
	backup.stop()
	s.origin.stop()
	s.origin.start()
	s.origin.origin.NoteEnd(reopened)
	s.origin.origin.Played(chunk.SliceHeader{Run: 7, Seq: 3, Index: 9, Marks: chunk.Last})

	viewer := s.newHost("viewer")
	viewer.cfg.KeepBytes = 0
	viewer.start()
	sent := map[uint64]int{}
	kept := func(seq uint64) *chunk.Chunk {
		sent[seq]++
		link := chain.Record{KnownEnd: map[uint64]unit.Instant{3: reopened}[seq]}.Link()
		return chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: seq, Time: 1e18, Flags: chunk.Keyframe, Link: link}, [][]byte{noise(1000)})
	}
	s.await("it asks", func() bool { return viewer.peer.GiveBack(t.Context(), kept) == nil && len(sent) > 0 })
	s.archived(catalogue.Stream + "/" + catalogue.ChunkName(7, 3))
	if must(t, viewer.peer.GiveBack(t.Context(), kept)); len(sent) != 2 || sent[2] != 2 || sent[3] != 1 {
		t.Errorf("it has asked for %v, and should still lack chunk 2 alone", sent)
	}
}
