package archive_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/archive/station"
)

func TestOriginCountsWhatEveryRunArchived(t *testing.T) {
	s := newSwarm(t, 3)
	s.add(map[string][]byte{"a.fits": noise(100), "b.fits": noise(100)})
	for seq := range uint64(3) {
		s.archived(s.show(seq+1, noise(1000), s.keepers))
	}
	for _, stop := range []func(){func() { s.origin.stop() }, s.origin.wipe} {
		stop()
		s.origin.start()
		s.await("the archive is found safe", func() bool { return s.origin.origin.Status().Origin.State == "safe" })
		if got := s.origin.origin.Status().Origin; got.ChunksArchived != 3 || got.FilesArchived != 2 {
			t.Fatalf("%d chunks and %d files, want 3 and 2", got.ChunksArchived, got.FilesArchived)
		}
	}
}

func (s *swarm) awaitState(state string) {
	s.t.Helper()
	s.await("the origin says "+state, func() bool { return s.origin.origin.Status().Origin.State == state })
}

func TestTheOriginWarnsOfAFileThatTheKeepersRefuse(t *testing.T) {
	s, _ := fullSwarm(t, 3, 5<<20, 2, 3)
	s.awaitState("safe")
	ctx, giveUp := context.WithCancel(t.Context())
	done, credentials := make(chan error), s.authority()
	job := station.AddJob{Paths: []string{frames(t, map[string][]byte{"large": noise(3 << 20)})}, Receipt: filepath.Join(t.TempDir(), "receipt")}
	go func() { done <- s.addAs(ctx, credentials, job, func(station.AddEvent) {}) }()
	s.await("the warning", func() bool { return s.origin.hasWarning("archive-no-room") })
	giveUp()
	<-done
	s.add(map[string][]byte{"small": noise(1000)})
	s.awaitState("no-room") // the station has gone, and a smaller file fits, but the large one still would not
	for _, h := range s.keepers {
		h.peer.SetKeep(pledge)
	}
	s.awaitState("owed") // there is room now, and the station has yet to add the file again
	must(t, s.addAs(t.Context(), credentials, job, ignore))
	s.awaitState("safe")
}

// With this tick, gossip alone would count the keepers for longer than the test waits.
func TestTheOriginNoticesAtOnceThatItsKeepersAreGone(t *testing.T) {
	s := newSwarm(t, 0)
	s.origin.stop()
	s.origin.cfg.Tick = patience / 10
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	s.awaitKeepers(3)
	s.add(map[string][]byte{"frame": noise(1000)})
	s.await("three hosts", func() bool { return s.origin.origin.Status().Origin.Takers.Hosts == 3 })
	for _, h := range s.keepers {
		h.stop()
	}
	s.await("the warnings", func() bool { return s.origin.hasWarning("archive-at-risk") && s.origin.hasWarning("archive-few-hosts") })
	if got := s.origin.origin.Status(); got.Origin.Takers.Silent == 0 || got.Keepers == 3 {
		t.Errorf("%d keepers are counted, and %+v", got.Keepers, got.Origin.Takers)
	}
}

func TestACopyOnTheOriginsComputerIsNoThirdCopy(t *testing.T) {
	s := newSwarm(t, 3)
	s.addKeeper(func(h *host) { h.cfg.Machine = s.origin.cfg.Machine })
	id, content := s.addFrame(1000)
	s.awaitCopies(id, content, 4)
	s.awaitState("safe")
	s.keepers[0].stop()
	s.await("it is gone from the roster", func() bool {
		status := s.origin.origin.Status()
		return status.Keepers == 3 && status.Origin.Takers.Silent == 0
	})
	time.Sleep(3 * tick) // for the keeper's record and a survey
	s.awaitState("at-risk")
}

func TestAnOriginBeyondASplitGivesItsCountsAsALowerBound(t *testing.T) {
	s := newSwarm(t, 3)
	backup, cut := s.addFarSide(0)
	isBound := func() bool { return backup.origin.Status().Origin.AtLeast }
	s.await("its counts are whole", func() bool { return !isBound() })
	cut.Store(true)
	s.addFrame(1000)
	s.await("they are a lower bound", isBound)
	cut.Store(false)
	s.await("they are whole again", func() bool { return !isBound() && backup.origin.Status().Origin.FilesArchived == 1 })
}

func TestASnapshotGivesItsCountsAsALowerBoundUntilItIsVouchedFor(t *testing.T) {
	s := newSwarm(t, 3).restoreAmongKeepersThatMissedAFile(rollBack)
	isBound := func() bool { return s.origin.origin.Status().Origin.AtLeast }
	for range 30 { // long enough for it to have read its keepers
		if time.Sleep(tick); !isBound() {
			t.Fatal("its count lacks a file, and passes for whole")
		}
	}
	s.vouch()
	s.await("its counts are whole", func() bool { return !isBound() })
}
