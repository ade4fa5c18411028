package archive_test

import (
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive/station"
)

// addsThoughRevoked returns nil if the origin refuses the station because it is revoked, or may be. Any other refusal fails the test.
func (s *swarm) addsThoughRevoked(revoked station.Credentials) error {
	s.t.Helper()
	err := s.addOneAs(revoked)
	if err == nil {
		return errors.New("the station added a file after revoke had succeeded")
	}
	if !strings.Contains(err.Error(), "revoked") {
		s.t.Fatalf("adding failed for another reason: %v", err)
	}
	return nil
}

// An origin that runs on while it is cut off plays the snapshot. A copy of it plays the origin that went on, and revokes the station.
// The snapshot's clocks are then moved on, and it meets three new keepers.
func wakeSnapshotAfterRevocation(t *testing.T, wall, uptime time.Duration) (s *swarm, east station.Credentials) {
	s = newSwarm(t, 3)
	east = s.authority()
	must(t, s.addOneAs(east))
	snapshot, link, wentOn := s.origin, s.link, s.newHost("the origin that went on")
	wentOn.cfg = snapshot.cfg
	wentOn.cfg.Dir = s.stopAndCopyOrigin()
	var frozen atomic.Bool
	var wallAhead, uptimeAhead atomic.Int64
	snapshot.cfg.ClockOffset = func() time.Duration { return time.Duration(wallAhead.Load()) }
	snapshot.cfg.Uptime = func() time.Duration { return time.Duration(uptimeAhead.Load()) }
	snapshot.wrap = func(c net.PacketConn) net.PacketConn { return severed{c, &frozen} }
	snapshot.start()
	t.Cleanup(snapshot.stop)
	s.vouch()
	must(t, s.addOneAs(east)) // an origin that has heard no keeper since the operator's word rightly takes any
	time.Sleep(2 * tick)
	frozen.Store(true)

	s.origin = wentOn
	wentOn.start()
	s.awaitSureRevocation()
	moved := east
	moved.Link = s.link
	must(t, s.addsThoughRevoked(moved))
	for _, h := range append(s.keepers, wentOn) {
		h.stop()
	}

	s.origin, s.link = snapshot, link
	s.await("the snapshot misses its keepers", func() bool { return snapshot.origin.Status().Keepers == 0 })
	wallAhead.Store(int64(wall))
	uptimeAhead.Store(int64(uptime))
	frozen.Store(false)
	s.addThreeKeepers()
	s.awaitTakers(3)
	return s, east
}

func TestASnapshotWithTheComputersMemoryUndoesNoRevocation(t *testing.T) {
	for name, ahead := range map[string][2]time.Duration{"the clock is set": {time.Minute, 0}, "the computer has slept": {0, time.Minute}, "no clock shows it": {}} {
		t.Run(name, func(t *testing.T) {
			s, east := wakeSnapshotAfterRevocation(t, ahead[0], ahead[1])
			must(t, s.addsThoughRevoked(east))
			if s.syncList(s.origin.origin.Handler()).Code == http.StatusMultiStatus {
				t.Error("a mirror may sync")
			}
			s.vouch()
			s.awaitSync()
		})
	}
}

func TestAfterAPauseTheKeepersLetStationsAddAndAnswerOnlyForAClockThatWasSet(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	var wall, uptime atomic.Int64
	s.origin.stop()
	s.origin.cfg.ClockOffset = func() time.Duration { return time.Duration(wall.Load()) }
	s.origin.cfg.Uptime = func() time.Duration { return time.Duration(uptime.Load()) }
	s.origin.start()
	s.vouch()
	s.awaitTakers(3)
	wall.Add(int64(time.Minute))
	s.await("the station adds a file", func() bool { return s.addOneAs(east) == nil })
	s.awaitSync()

	uptime.Add(int64(time.Minute))
	s.await("the station adds a file", func() bool { return s.addOneAs(east) == nil })
	s.await("the warning", func() bool { return s.origin.hasWarning("archive-unconfirmed") })
	if s.syncList(s.origin.origin.Handler()).Code == http.StatusMultiStatus {
		t.Error("a mirror may sync")
	}
	s.vouch()
	s.awaitSync()
}

func TestASnapshotFromBeforeTheUpgradeUndoesNoRevocation(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	must(t, s.addOneAs(east))
	early, old := slices.Clone(s.keepers), s.stopAndCopyOrigin()
	for _, h := range early {
		h.stop()
	}
	s.origin.restartTwoDaysLater() // so it forgets the early keepers
	s.vouch()
	s.addThreeKeepers()
	s.awaitSureRevocation()
	must(t, s.addsThoughRevoked(east))
	for _, h := range append(s.keepers[3:], s.origin) {
		h.stop()
	}
	rollBackToEarlierRelease(s.origin, old)
	restartAll(append(early, s.origin)...)
	s.awaitTakers(3)
	must(t, s.addsThoughRevoked(east))
}

// The clock stays ahead of the last checkpoint, so nothing shows that it was set back.
// TestAnOriginThatMovesBackUnseenByItsKeepersConfirmsNoList is the same move with a true clock.
func TestAClockThatHidesPartOfABreakMakesNoLaterKeeperAWitness(t *testing.T) {
	const seemingBreak = 12 * tick // too long for a quick restart
	s := newSwarm(t, 3)
	s.origin.keepComputerOn()
	s.addFrame(1000)
	early := slices.Clone(s.keepers)
	for _, h := range early {
		h.stop()
	}
	s.stopAndCopyOrigin()
	stopped := time.Now()
	s.archiveLaterElsewhere()
	restartAll(early...)
	s.await("the earlier keepers have met", func() bool { return early[0].peer.Status().CaughtUp })
	time.Sleep(4 * seemingBreak)
	offset := time.Until(stopped.Add(seemingBreak))
	s.origin.cfg.ClockOffset = func() time.Duration { return offset }
	s.origin.start()
	must(t, s.syncsWithoutLaterFile(100*tick))
}
