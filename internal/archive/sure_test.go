package archive_test

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/station"
)

// wantUnsure expects a command to say that its decision may not hold, and why.
func wantUnsure(t *testing.T, err error, reason string) {
	t.Helper()
	if said := fmt.Sprint(err); !strings.Contains(said, "not yet sure to hold") || !strings.Contains(said, reason) {
		t.Errorf("the command does not warn of the %s, and its error is: %v", reason, err)
	}
}

// addFarSide adds some keepers and a backup, which can all be cut off together.
func (s *swarm) addFarSide(keepers int) (backup *host, cut *atomic.Bool) {
	cut = new(atomic.Bool)
	severable := func(c net.PacketConn) net.PacketConn { return severed{c, cut} }
	for range keepers {
		s.addKeeper(func(h *host) { h.wrap = severable })
	}
	s.awaitKeepers(len(s.keepers))
	backup = s.addBackup()
	backup.stop()
	backup.wrap = severable
	backup.start()
	s.awaitPair(backup)
	return backup, cut
}

func TestNoDecisionIsCalledSureWhileTheOtherOriginMayHaveThreeKeepers(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	backup, cut := s.addFarSide(3)
	curate := func(c archive.Curation) func() error {
		return func() error {
			return archive.CurateAtOrigin(t.Context(), s.origin.cfg.Dir, c, func(station.AddEvent) {})
		}
	}
	commands := []func() error{
		func() error { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") },
		curate(archive.Curation{Withdraw: true, Filters: []catalogue.Filter{{Wanted: []string{frame}}}}),
		curate(archive.Curation{Mark: &catalogue.Moment{Name: "Second contact", Time: time.Now()}}),
	}
	cut.Store(true)
	for _, run := range commands {
		wantUnsure(t, run(), "other origin")
	}
	cut.Store(false)
	s.awaitPair(backup)
	for _, run := range commands {
		s.await("the command works once the split has healed", func() bool { return run() == nil })
	}
}

func TestAPartedOriginKeepsARevokedStationOutAmongNewKeepers(t *testing.T) {
	s := newSwarm(t, 3)
	east, west := s.authority(), s.authorityFor("west")
	backup, cut := s.addFarSide(0)
	cut.Store(true)
	must(t, archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east"))
	s.origin.stop()
	for _, h := range s.keepers {
		h.stop()
	}
	cut.Store(false)
	s.takeOver(backup)
	east.Link, west.Link = s.link, s.link
	for range 3 {
		s.addKeeper(nil)
	}
	if s.addOneAs(east) == nil {
		t.Fatal("the revoked station added a file")
	}
	s.await("the warning", func() bool { return backup.hasWarning("archive-stations-held") })
	s.keepers[0].start()
	s.await("the other station adds", func() bool { return s.addOneAs(west) == nil })
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file once a keeper was back")
	}
}

func TestRevokeIsNotSureWhileAnEarlierKeeperKnowsNoneOfThoseTold(t *testing.T) {
	s := newSwarm(t, 1)
	s.authority()
	s.keepers[0].stop()
	s.await("it is gone", func() bool { return s.origin.origin.Status().Keepers == 0 })
	for range 3 {
		s.addKeeper(nil)
	}
	s.awaitTakers(3)
	revoke := func() error { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") }
	var err error
	s.await("three keepers are told", func() bool { err = revoke(); return !strings.Contains(fmt.Sprint(err), "fewer than three") })
	wantUnsure(t, err, "snapshot")
	s.keepers[0].start()
	s.await("it is sure once that keeper is back", func() bool { return revoke() == nil })
}

func TestTheOperatorCanVouchForStationsThatNoKeeperCanSpeakFor(t *testing.T) {
	s := newSwarm(t, 0)
	east := s.authority()
	s.awaitAdmin(s.origin)
	s.origin.stop()
	time.Sleep(time.Second + 2*tick) // or the keepers would have been there ever since the disk was written
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	s.await("the warning", func() bool { return s.origin.hasWarning("archive-stations-held") })
	if s.addOneAs(east) == nil {
		t.Error("the station added a file before the operator had vouched")
	}
	must(t, archive.VouchAtOrigin(t.Context(), s.origin.cfg.Dir))
	must(t, s.addOneAs(east))
	s.origin.stop()
	s.origin.start()
	s.await("the station adds after a restart", func() bool { return s.addOneAs(east) == nil && !s.origin.hasWarning("archive-stations-held") })
}
