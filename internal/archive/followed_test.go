package archive_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// showOnlyTo gives a backup a chunk of the first origin, which has itself lost it. It returns the item's name.
func (s *swarm) showOnlyTo(backup *host, seq uint64, data []byte) string {
	header := chunk.Header{Run: 7, Seq: seq, Time: unit.Instant(time.Now().UnixNano()), Flags: chunk.Keyframe}
	c := chunk.Signer{Key: s.origin.cfg.Key}.Chunk(header, [][]byte{data})
	backup.origin.Follow(c)
	return catalogue.Stream + "/" + catalogue.ChunkName(c.Run, c.Seq)
}

func TestABackupArchivesASecondThatTheFirstOriginNoLongerHas(t *testing.T) {
	for name, then := range map[string]func(s *swarm, backup *host){
		"while both run": func(*swarm, *host) {},
		"after its own stop": func(_ *swarm, backup *host) {
			backup.stop()
			backup.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3)
			s.addFrame(1000)
			backup, data := s.addBackup(), noise(5000)
			s.awaitPair(backup)
			item := s.showOnlyTo(backup, 1, data)
			then(s, backup)
			s.archived(item)
			s.expect(s.freshLink(), item, data)
		})
	}
}

func TestCloseShutsOutNoSecondThatOnlyTheBackupHas(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	backup, data := s.addBackup(), noise(5000)
	s.awaitPair(backup)
	item := s.showOnlyTo(backup, 1, data)
	backup.stop()
	backup.start()
	s.await("the archive is closed", func() bool { return s.closeArchive() == nil })
	s.expect(s.freshLink(), item, data)
}

func TestASecondThatTheBackupSuppliedIsNoLoss(t *testing.T) {
	s := newSwarm(t, 0)
	backup := s.addBackup()
	s.awaitPair(backup)
	c := chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 1, Time: 1e18, Flags: chunk.Keyframe}, [][]byte{noise(5000)})
	s.origin.origin.Save(c)
	name := catalogue.ChunkName(c.Run, c.Seq)
	file := filepath.Join(s.origin.cfg.Dir, archive.Folder, "spool", name)
	s.await("its file is damaged", func() bool { return os.Truncate(file, 100) == nil })
	s.origin.origin.Chunk(c)
	backup.origin.Follow(c)
	s.await("it waits or is lost", func() bool { return s.origin.origin.Status().Origin.State != "safe" })
	s.addThreeKeepers()
	s.archived(catalogue.Stream + "/" + name)
	s.awaitState("safe")
}
