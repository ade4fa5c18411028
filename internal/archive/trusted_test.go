package archive_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/station"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// The first keepers are one person's. The operator's own starts last.
func TestNothingIsArchivedWithoutAKeeperThatTheOperatorTrusts(t *testing.T) {
	s := newSwarm(t, 5)
	own := s.newHost("own")
	key := identity.KeyOf(own.cfg.Key)
	s.origin.stop()
	s.origin.cfg.Trusted = []identity.Key{key}
	s.origin.start()
	s.awaitKeepers(5)
	s.await("the origin warns", func() bool { return s.origin.hasWarning("archive-no-trusted-keeper") })

	offer := func(seq uint64) {
		c := chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: seq, Time: 1e18, Flags: chunk.Keyframe}, [][]byte{noise(5000)})
		for _, h := range s.keepers {
			h.peer.Chunk(c)
		}
		s.origin.origin.Chunk(c)
	}
	offer(1)
	job := station.AddJob{Paths: []string{frames(t, map[string][]byte{"frame.fits": noise(1000)})}, Receipt: t.TempDir() + "/receipt"}
	must(t, s.addAs(t.Context(), s.authority(), job, func(e station.AddEvent) {
		if e.Event == "waiting" && strings.Contains(e.Error, "trusts") && own.peer == nil {
			if items := s.origin.origin.Status().Items; items > 0 {
				t.Errorf("%d items are listed without the trusted keeper", items)
			}
			s.keepers = append(s.keepers, own)
			own.start()
		}
	}))
	if own.peer == nil {
		t.Fatal("the file was archived without the trusted keeper")
	}
	offer(2)
	s.addFrame(2000)
	var events []archive.Event
	s.await("both chunks and the file are archived", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		events = slices.Collect(maps.Values(s.events))
		return len(events) == 3
	})
	for _, e := range events {
		if len(e.Holders) != 3 || !slices.ContainsFunc(e.Holders, func(h archive.Holder) bool { return h.Peer == key.String() }) {
			t.Errorf("%s is archived on %v", e.Item, e.Holders)
		}
	}
}

func TestABackupTrustsTheKeepersOfTheFirstOrigin(t *testing.T) {
	s := newSwarm(t, 3)
	own := s.newHost("own")
	s.origin.stop()
	s.origin.cfg.Trusted = []identity.Key{identity.KeyOf(own.cfg.Key)}
	s.origin.start()
	s.awaitKeepers(3)
	east, backup := s.authority(), s.addBackup()
	s.awaitPair(backup)
	s.await("the backup has stored the key", func() bool {
		_, err := os.Stat(filepath.Join(backup.cfg.Dir, archive.Folder, "trusted-keepers"))
		return err == nil
	})
	s.takeOver(backup)
	s.origin.stop()
	backup.stop()
	backup.start()
	backup.origin.SetActing(true)

	east.Link, own.cfg.Link = s.link, s.link
	job := station.AddJob{Paths: []string{frames(t, map[string][]byte{"frame.fits": noise(1000)})}, Receipt: t.TempDir() + "/receipt"}
	must(t, s.addAs(t.Context(), east, job, func(e station.AddEvent) {
		if e.Event == "waiting" && strings.Contains(e.Error, "trusts") && own.peer == nil {
			s.keepers = append(s.keepers, own)
			own.start()
		}
	}))
	if own.peer == nil {
		t.Error("the backup archived a file without the trusted keeper")
	}
}
