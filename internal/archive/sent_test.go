package archive_test

import "testing"

// The other origin may have given them a reopening or a cut, so no sender may be told that a second is unwanted.
func TestAnOriginKnowsThatItMayLackDecisionsWhileTheOtherAndThreeKeepersAreAway(t *testing.T) {
	s := newSwarm(t, 6)
	backup := s.addBackup()
	s.await("both call the backup ready", func() bool { return s.origin.origin.Status().Origin.Paired && backup.origin.Status().Origin.Paired })
	seconds, _ := s.origin.origin.SentSeconds()
	backup.stop()
	for _, h := range s.keepers[:3] {
		h.stop()
	}
	s.await("it falls behind, though it can archive", func() bool { return seconds.UnreadFor() > 20*tick && seconds.ReachesQuorum() })
	s.keepers[0].start()
	s.await("it catches up", func() bool { return seconds.UnreadFor() < 10*tick })
}
