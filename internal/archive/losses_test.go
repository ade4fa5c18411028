package archive_test

import "testing"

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
