package archive_test

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/net/invite"
)

// awaitPair waits until both origins call the backup ready.
func (s *swarm) awaitPair(backup *host) {
	s.t.Helper()
	s.await("both call the backup ready", func() bool { return s.origin.origin.Status().Origin.Paired && backup.origin.Status().Origin.Paired })
}

// linkVia names one origin and some keepers.
func (s *swarm) linkVia(origin *host, keepers []*host) invite.Link {
	link := invite.Link{Key: s.link.Key, Origins: []invite.Address{invite.AddressOf(origin.addr.AddrPort())}}
	for _, h := range keepers {
		link.Keepers = append(link.Keepers, invite.AddressOf(h.addr.AddrPort()))
	}
	return link
}

// covers reports whether a list claims to have everything that was archived in a period.
func covers(c catalogue.Coverage, p period) bool {
	return slices.ContainsFunc(c.Spans, func(s catalogue.Span) bool { return !s.From.After(p.from) && !s.To.Before(p.to) })
}

// Each origin has three keepers on its side of a split. One side is stopped while the other works, which neither can tell from a cut line.
func TestAListIsNotCompleteForATimeInWhichTheOtherOriginMayHaveArchived(t *testing.T) {
	s := newSwarm(t, 3)
	var cut atomic.Bool
	severable := func(c net.PacketConn) net.PacketConn { return severed{c, &cut} }
	for range 3 {
		s.addKeeper(func(h *host) { h.wrap = severable })
	}
	s.awaitKeepers(6)
	near, far := s.keepers[:3], s.keepers[3:]
	backup := s.addBackup()
	backup.stop()
	backup.wrap = severable
	backup.start()
	s.awaitPair(backup)

	cut.Store(true)
	backup.origin.SetActing(true)
	added := during(func() { s.addFrame(1000) })
	s.origin.stop()
	for _, h := range near {
		h.stop()
	}
	cut.Store(false)
	link := s.linkVia(backup, far)
	s.await("the backup has caught up with its side", func() bool { return backup.origin.Status().CaughtUp })
	if items, coverage, _ := s.listCovered(link); len(items) > 0 || covers(coverage, added) {
		t.Fatalf("a file was archived in %v. The list has %d items, and says: %v", added, len(items), coverage)
	}

	// With only two hosts out of reach, no file can be hidden.
	near[0].start()
	near[1].start()
	s.await("a list is complete for that time", func() bool {
		items, coverage, _ := s.listCovered(link)
		if covers(coverage, added) && len(items) == 0 {
			t.Fatalf("the list is empty, and says: %v", coverage)
		}
		return covers(coverage, added)
	})
}

func TestAnOriginThatRestartsRemembersThatItHasABackup(t *testing.T) {
	s := newSwarm(t, 6)
	backup := s.addBackup()
	s.awaitPair(backup)
	s.origin.stop()
	backup.stop()
	for _, h := range s.keepers[3:] {
		h.stop()
	}
	restarted := time.Now()
	s.origin.start()
	s.await("it has caught up with its side", func() bool { return s.origin.origin.Status().CaughtUp })
	s.archived(s.show(1, noise(1000), s.keepers[:3]))
	if _, coverage, _ := s.listCovered(s.linkVia(s.origin, s.keepers[:3])); coverage.AsOf() != nil && coverage.AsOf().After(restarted) {
		t.Errorf("the backup and three keepers are out of reach since %v, and the list says: %v", restarted, coverage)
	}
}

func TestAnOriginOnAnEmptyDiskDoesNotRelyOnABackupThatWasAway(t *testing.T) {
	s := newSwarm(t, 3)
	east, backup := s.authority(), s.addBackup()
	s.awaitPair(backup)
	backup.stop()
	s.await("three keepers have the revocation", func() bool { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") == nil })
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.wipe()
	s.origin.start()
	backup.start()
	for range 3 {
		s.addKeeper(nil)
	}
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file")
	}
}

func TestABackupThatWasAwayIsNotReadyUntilItHasReadTheOther(t *testing.T) {
	s := newSwarm(t, 0)
	backup := s.addBackup()
	s.awaitPair(backup)
	backup.stop()
	east := s.authority()
	archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") // it fails for want of keepers, but is in force
	backup.start()
	for deadline := time.Now().Add(patience); !backup.origin.Status().Origin.Paired; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the backup is never ready")
		}
	}
	s.origin.stop()
	s.takeOver(backup)
	if err := s.registerAs(east); !strings.Contains(fmt.Sprint(err), "has revoked") {
		t.Errorf("the backup was ready, and after a takeover it answered: %v", err)
	}
}

func TestChunksThatWaitAtTheOtherOriginAreNotForgotten(t *testing.T) {
	const chunks = 20
	s := newSwarm(t, 0)
	for seq := range uint64(chunks) {
		s.show(seq, noise(1000), nil)
	}
	counts := func(h *host, waiting, lost int64) func() bool {
		return func() bool {
			status := h.origin.Status().Origin
			return status.Surveyed && status.ChunksWaiting == waiting && status.ChunksLost == lost
		}
	}
	// Reports can overtake each other, so one from while the chunks still came could be the last that the backup hears.
	s.await("they all wait at the origin", counts(s.origin, chunks, 0))
	backup := s.addBackup()
	s.await("the backup counts them", counts(backup, chunks, 0))
	s.origin.stop()
	backup.stop()
	backup.start()
	s.await("the backup counts them after its restart", counts(backup, chunks, 0))

	s.origin.wipe()
	s.origin.start()
	s.await("the backup counts them as lost with the other's disk", counts(backup, 0, chunks))
	s.await("so does the other", counts(s.origin, 0, chunks))
	backup.stop()
	backup.start()
	s.await("the backup counts them once after another restart", counts(backup, 0, chunks))
}

func TestChunksThatTheOtherOriginArchivedUnheardDoNotWait(t *testing.T) {
	s := newSwarm(t, 0)
	var items []string
	for seq := range uint64(20) {
		items = append(items, s.show(seq, noise(1000), nil))
	}
	backup := s.addBackup()
	s.await("the backup counts them", func() bool { return backup.origin.Status().Origin.WaitingAtOther == 20 })
	backup.stop()
	for range 3 {
		s.addKeeper(nil)
	}
	for _, item := range items {
		s.archived(item)
	}
	s.origin.stop()
	backup.cfg.Link = s.linkVia(s.origin, s.keepers)
	backup.start()
	s.await("the backup finds them archived", func() bool {
		status := backup.origin.Status().Origin
		return status.ChunksArchived == 20 && status.ChunksWaiting == 0 && status.ChunksLost == 0
	})
}

func TestNeitherOriginSaysThatNothingIsLostIfOneCannotKnow(t *testing.T) {
	s := newSwarm(t, 0)
	s.origin.origin.CountUnknown(archive.Unknown{Own: 1})
	backup := s.addBackup()
	s.await("the backup to say so too", func() bool {
		status := backup.origin.Status().Origin
		return status.LossesUnknown == 1 && status.Lost == nil
	})
}
