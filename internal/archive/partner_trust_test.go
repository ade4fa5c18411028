package archive_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/station"
)

// addThreeKeepers lets stations add again, among keepers that know of no earlier decision.
func (s *swarm) addThreeKeepers() {
	for range 3 {
		s.addKeeper(nil)
	}
}

// awaitReadings gives two origins the time to read each other, in both directions and twice.
func (s *swarm) awaitReadings(backup *host) {
	s.awaitAdmin(backup)
	time.Sleep(5 * tick)
}

// wantRefusedByBoth leaves the backup acting.
func (s *swarm) wantRefusedByBoth(backup *host, revoked station.Credentials) {
	s.t.Helper()
	if s.addOneAs(revoked) == nil {
		s.t.Error("the revoked station added a file at the first origin")
	}
	s.takeOver(backup)
	revoked.Link = s.link
	if s.addOneAs(revoked) == nil {
		s.t.Error("the revoked station added a file at the backup")
	}
}

func TestABackupThatWasFilledFromASnapshotIsNoWitnessForIt(t *testing.T) {
	s := newSwarm(t, 3)
	east, west := s.authority(), s.authorityFor("west")
	must(t, s.addOneAs(east))
	s.revokeAndRollBack(func() {})
	s.addThreeKeepers()
	s.awaitTakers(3)
	time.Sleep(40 * tick) // the snapshot's run signs checkpoints from long after the earlier keepers left
	backup := s.addBackup()
	s.awaitReadings(backup)
	s.wantRefusedByBoth(backup, east)

	s.keepers[0].start()
	east.Link, west.Link = s.link, s.link
	s.await("the other station adds once an earlier keeper is back", func() bool { return s.addOneAs(west) == nil })
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file once a keeper was back")
	}
}

func TestABackupHoldsTheGrantsOfASnapshotThatKnewNoKeeper(t *testing.T) {
	s := newSwarm(t, 0)
	east, west := s.authority(), s.authorityFor("west")
	s.revokeAndRollBack(s.addThreeKeepers)
	backup := s.addBackup()
	s.awaitReadings(backup)
	s.addThreeKeepers()
	s.wantRefusedByBoth(backup, east)

	must(t, archive.VouchAtOrigin(t.Context(), s.origin.cfg.Dir))
	west.Link = s.link
	s.await("the operator's word at one origin to count at the other", func() bool { return s.addOneAs(west) == nil })
}

func TestABackupThatMissedARevocationIsNoWitnessForASnapshot(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	must(t, s.addOneAs(east))
	backup, cut := s.addFarSide(0)
	cut.Store(true)
	s.revokeAndRollBack(func() {})
	cut.Store(false)
	s.awaitPair(backup)
	s.awaitReadings(backup)
	s.addThreeKeepers()
	s.wantRefusedByBoth(backup, east)
}

// revokedStationAdds returns an error if it can.
func (s *swarm) revokedStationAdds(revoked station.Credentials) error {
	if s.addOneAs(revoked) == nil {
		return errors.New("the revoked station added a file")
	}
	return nil
}

func TestABackupThatWasCutOffBeforeAllKeepersIsNoWitnessForASnapshot(t *testing.T) {
	s := newSwarm(t, 0)
	east := s.authority()
	backup, cut := s.addFarSide(0)
	cut.Store(true)
	s.rollBackAfter(func() {
		s.addThreeKeepers()
		s.revokeOnThreeKeepers() // the next test has what the command says
	})
	cut.Store(false)
	s.awaitPair(backup)
	s.awaitReadings(backup)
	s.addThreeKeepers()
	must(t, s.revokedStationAdds(east))
}

// A snapshot from before the keepers would believe such a backup.
func TestRevokeIsNotSureWhileABackupIsCutOffSinceBeforeAllKeepers(t *testing.T) {
	for _, end := range []string{"the backup returns", "the operator vouches"} {
		t.Run(end, func(t *testing.T) {
			s := newSwarm(t, 0)
			s.authority()
			backup, cut := s.addFarSide(0)
			s.awaitReadings(backup)
			cut.Store(true)
			restartAll(s.origin)
			s.addThreeKeepers()
			revoke := func() error { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") }
			wantUnsure(t, s.revokeOnThreeKeepers(), "since before the keepers came")
			if end == "the backup returns" {
				cut.Store(false)
			} else {
				must(t, s.origin.origin.Vouch())
			}
			s.await("it is sure", func() bool { return revoke() == nil })
		})
	}
}

// revokeOnThreeKeepers returns what the command says once that many have the revocation.
func (s *swarm) revokeOnThreeKeepers() (err error) {
	s.await("three keepers are told", func() bool {
		err = archive.RevokeAtOrigin(s.t.Context(), s.origin.cfg.Dir, "east")
		return err == nil || strings.Contains(err.Error(), "not yet sure")
	})
	return err
}

func TestKeepersThatWereForgottenAreNoWitnessesForASnapshot(t *testing.T) {
	s := newSwarm(t, 3)
	east, forgotten := s.authority(), s.keepers
	must(t, s.addOneAs(east))
	s.revokeAndRollBack(func() {
		for _, h := range forgotten {
			h.stop()
		}
		s.origin.stop()
		s.origin.cfg.ClockOffset = func() time.Duration { return 48 * time.Hour }
		s.origin.start()
		s.addThreeKeepers()
	})
	for _, h := range forgotten {
		h.start()
	}
	s.awaitTakers(3)
	must(t, s.revokedStationAdds(east))
}

func TestABackupIsReadyOnlyOnceItWouldTakeTheStations(t *testing.T) {
	s := newSwarm(t, 4)
	east, backup := s.authority(), s.addBackup()
	must(t, s.addOneAs(east))
	s.awaitPair(backup)
	s.awaitReadings(backup)
	for _, h := range s.keepers[:3] {
		h.stop()
	}
	restartAll(backup)
	s.addThreeKeepers()
	s.await("the backup's console asks", func() bool { return backup.hasWarning("archive-stations-held") })
	if s.origin.origin.Status().Origin.Paired {
		t.Error("the backup is called ready")
	}
	s.vouch()
	s.awaitPair(backup)
	s.origin.stop()
	s.takeOver(backup)
	east.Link = s.link
	must(t, s.addOneAs(east))
}
