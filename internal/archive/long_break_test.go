package archive_test

import (
	"testing"
	"time"

	"umbra/internal/archive"
)

// restartTwoDaysLater moves only this host's clock.
func (h *host) restartTwoDaysLater() {
	h.stop()
	h.cfg.ClockOffset = func() time.Duration { return 48 * time.Hour }
	h.start()
}

func (s *swarm) vouch() {
	s.await("the origin takes the operator's word", func() bool { return s.origin.origin.Vouch() == nil })
}

func (s *swarm) awaitSureRevocation() {
	s.await("revoke is sure", func() bool { return archive.RevokeAtOrigin(s.t.Context(), s.origin.cfg.Dir, "east") == nil })
}

// Meanwhile the origin may have run on another computer, and forgotten these keepers there.
func TestAfterTwoDaysOffNeitherTheNoteNorTheKeepersAnswerForTheOrigin(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	east := s.authority()
	s.addFrame(1000)
	s.origin.restartTwoDaysLater()
	s.awaitTakers(3)
	if s.addOneAs(east) == nil {
		t.Error("an earlier station added a file")
	}
	must(t, s.syncsWithoutLaterFile(10*tick))
	s.await("the warning", func() bool { return s.origin.hasWarning("archive-stations-held") })
	s.vouch()
	s.origin.countBreaksAsBrief()
	restartAll(s.origin)
	s.awaitSync()
	must(t, s.addOneAs(east))
}

func TestRevokeIsNotSureOnceTheOtherOriginHasBeenSilentForTwoDays(t *testing.T) {
	s := newSwarm(t, 3)
	s.authority()
	backup, cut := s.addFarSide(0)
	s.awaitReadings(backup)
	cut.Store(true)
	restartAll(s.origin)
	s.awaitSureRevocation()
	s.origin.restartTwoDaysLater()
	s.vouch() // for the break, which says nothing of the other origin
	wantUnsure(t, s.revokeOnThreeKeepers(), "for a day")
	s.vouch()
	s.awaitSureRevocation()
}

// moveOrigin starts a copy of its folder on another computer.
func (s *swarm) moveOrigin() {
	s.origin.cfg.Dir, s.origin.cfg.Machine = s.stopAndCopyOrigin(), "another computer"
	s.origin.start()
	s.vouch()
}

func TestRevokeIsNotSureWhileAKeeperHasNotHeardOfTheOriginsMove(t *testing.T) {
	s := newSwarm(t, 4)
	s.addFrame(1000)
	s.keepers[0].stop()
	s.moveOrigin()
	wantUnsure(t, s.revokeOnThreeKeepers(), "has moved")
	s.keepers[0].start()
	s.awaitSureRevocation()
}

func TestRevokeIsNotSureForADayAfterAMoveFromAComputerThatKnewNoKeeper(t *testing.T) {
	s := newSwarm(t, 0)
	s.authority()
	s.awaitAdmin(s.origin)
	s.moveOrigin()
	s.addThreeKeepers()
	wantUnsure(t, s.revokeOnThreeKeepers(), "has moved")
	s.origin.restartTwoDaysLater()
	s.awaitSureRevocation()
}
