package archive_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/stream/chunk"
)

func TestABackupThatNeverHeardTheFirstOriginDoesNotSayThatNothingWasLost(t *testing.T) {
	s := newSwarm(t, 0)
	s.origin.stop()
	backup := s.addBackup()
	backup.origin.SetActing(true)
	s.awaitAdmin(backup)
	if status := backup.origin.Status().Origin; status.Lost != nil {
		t.Errorf("it says that %d seconds were lost", *status.Lost)
	}
	s.origin.start()
	s.await("the first origin's report settles it", func() bool { return backup.origin.Status().Origin.LossesUnknown == 0 })
}

func TestLostSecondsStayCountedWhenBothOriginsAreReplacedInTurn(t *testing.T) {
	s := newSwarm(t, 0)
	backup := s.addBackup()
	for seq := range uint64(10) {
		s.show(seq, noise(100), nil)
	}
	s.await("the backup knows of them", func() bool { return backup.origin.Status().Origin.WaitingAtOther == 10 })
	for _, h := range []*host{s.origin, backup, s.origin} {
		h.wipe()
		h.start()
		s.awaitPair(backup)
		s.await("both count them as lost", func() bool {
			return s.origin.origin.Status().Origin.ChunksLost == 10 && backup.origin.Status().Origin.ChunksLost == 10
		})
	}
}

func TestSecondsThatABackupLeftOnTwoKeepersAreArchivedAfterItsRestart(t *testing.T) {
	s, fsys := newSwarm(t, 2), fakedisk.New()
	backup := s.addBackup()
	backup.stop()
	backup.cfg.Disk = fsys
	backup.start()
	s.awaitPair(backup)
	fsys.SetFault(func(write bool) error { return map[bool]error{true: syscall.ENOSPC}[write] })
	data := noise(2000)
	backup.origin.Chunk(chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 1, Time: 1e18}, [][]byte{data}))
	s.awaitCopies(store.Describe(data).ID(), data, 2)
	s.await("the first origin knows of it", func() bool { return s.origin.origin.Status().Origin.WaitingAtOther == 1 })
	restartAll(backup)
	s.addKeeper(nil)
	s.archived(catalogue.Stream + "/" + catalogue.ChunkName(7, 1))
	s.await("it does not count as lost", func() bool { return s.origin.origin.Status().Origin.ChunksLost == 0 })
}

func TestAWaitingChunkOfAnotherBroadcastIsNotArchived(t *testing.T) {
	s, trial := newSwarm(t, 3), newSwarmAlone(t, 0)
	trial.awaitAdmin(trial.origin)
	item := trial.show(1, noise(1000), nil)
	trial.await("it waits", func() bool { return trial.origin.origin.Status().Origin.ChunksWaiting == 1 })
	trial.origin.stop()
	s.origin.stop()
	spool := func(h *host) string { return filepath.Join(h.cfg.Dir, archive.Folder, "spool") }
	must(t, os.CopyFS(spool(s.origin), os.DirFS(spool(trial.origin))))
	s.origin.start()
	s.awaitTakers(3)
	s.await("nothing waits", func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == 0 })
	left, _ := os.ReadDir(spool(s.origin))
	if _, archived := s.event(item); archived || len(left) != 1 {
		t.Errorf("it is archived: %v, and %d files are left", archived, len(left))
	}
}
