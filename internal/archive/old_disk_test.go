package archive_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/client"
	"umbra/internal/archive/station"
	"umbra/internal/base/disk"
	"umbra/internal/net/invite"
)

func TestAnOriginOnAnOldDiskKeepsARevokedStationOut(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	must(t, s.addOneAs(east))
	folder, old := filepath.Join(s.origin.cfg.Dir, archive.Folder), t.TempDir()
	s.origin.stop()
	must(t, os.CopyFS(old, os.DirFS(folder)))
	s.origin.start()
	s.await("three keepers have the revocation", func() bool { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") == nil })
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.wipe()
	must(t, os.CopyFS(folder, os.DirFS(old)))
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file")
	}
	file, err := archive.Authorise(s.origin.cfg.Dir, s.origin.cfg.Key, s.link, "west")
	must(t, err)
	west, err := station.ParseCredentials(file)
	must(t, err)
	s.vouchNotClosed()
	must(t, s.addOneAs(west))
}

func TestAnOriginWhoseFullDiskMissedARevocationKeepsTheStationOut(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	must(t, s.addOneAs(east))
	s.origin.stop()
	var full atomic.Bool
	s.origin.cfg.Disk = refusing{disk.Dir(filepath.Join(s.origin.cfg.Dir, archive.Folder)), &full}
	s.origin.start()
	s.awaitAdmin(s.origin)
	must(t, s.addOneAs(east))
	full.Store(true)
	s.await("three keepers have the revocation", func() bool { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") == nil })
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.stop()
	full.Store(false)
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file")
	}
}

// refusing is a disk that opens no file for writing while it is full.
type refusing struct {
	disk.FS
	full *atomic.Bool
}

func (d refusing) OpenFile(name string, flag int) (disk.File, error) {
	if flag != os.O_RDONLY && d.full.Load() {
		return nil, syscall.ENOSPC
	}
	return d.FS.OpenFile(name, flag)
}

// revokeAndRollBack has the origin go on in a copy, and return to the original once the keepers that know of the revocation are off.
// The original has its files as they were, as a snapshot of the whole disk does.
func (s *swarm) revokeAndRollBack(meanwhile func()) {
	s.rollBackAfter(func() {
		meanwhile()
		s.await("three keepers have the revocation", func() bool { return archive.RevokeAtOrigin(s.t.Context(), s.origin.cfg.Dir, "east") == nil })
	})
}

// rollBackAfter has the origin's disk forget some steps, and leaves all keepers off.
func (s *swarm) rollBackAfter(steps func()) {
	s.origin.stop()
	snapshot := s.origin.cfg.Dir
	s.origin.cfg.Dir = s.t.TempDir()
	must(s.t, os.CopyFS(s.origin.cfg.Dir, os.DirFS(snapshot)))
	s.origin.start()
	steps()
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.stop()
	time.Sleep(2 * tick) // on a fast disk, the steps fit into the tick within which a new keeper counts as having stayed on
	s.origin.cfg.Dir = snapshot
	s.origin.start()
}

func TestAnOriginOnASnapshotKeepsARevokedStationOut(t *testing.T) {
	s := newSwarm(t, 3)
	east, west := s.authority(), s.authorityFor("west")
	must(t, s.addOneAs(east))
	s.revokeAndRollBack(func() {})
	for range 3 {
		s.addKeeper(nil)
	}
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file")
	}
	s.await("the warning", func() bool { return s.origin.hasWarning("archive-stations-held") })
	north := s.authorityFor("north")
	s.vouchNotClosed()
	must(t, s.addOneAs(north))
	s.origin.stop()
	s.origin.start()
	s.vouchNotClosed()
	must(t, s.addOneAs(north))
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file after a second start")
	}
	s.keepers[0].start()
	s.await("the warning ends, and the other station adds", func() bool { return s.addOneAs(west) == nil && !s.origin.hasWarning("archive-stations-held") })
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file once a keeper was back")
	}
}

func (s *swarm) authorityFor(telescope string) station.Credentials {
	file, err := archive.Authorise(s.origin.cfg.Dir, s.origin.cfg.Key, s.link, telescope)
	must(s.t, err)
	a, err := station.ParseCredentials(file)
	must(s.t, err)
	return a
}

func TestARestartKeepsStationsWhileThreeHostsHaveStayedOn(t *testing.T) {
	s := newSwarm(t, 6)
	east := s.authority()
	must(t, s.addOneAs(east))
	s.origin.stop()
	for _, h := range s.keepers[3:] {
		h.stop()
	}
	s.origin.start()
	s.await("the station adds", func() bool { return s.addOneAs(east) == nil })
}

func TestTheConsoleSaysThatAMovedFolderRefusesItsStations(t *testing.T) {
	s := newSwarm(t, 3)
	must(t, s.addOneAs(s.authority()))
	s.origin.stop()
	for _, h := range s.keepers {
		h.stop()
	}
	moved := t.TempDir()
	must(t, os.CopyFS(moved, os.DirFS(s.origin.cfg.Dir)))
	s.origin.cfg.Dir = moved
	s.origin.start()
	s.await("the warning", func() bool { return s.origin.hasWarning("archive-stations-held") })
	s.authority()
	s.await("the warning ends", func() bool { return !s.origin.hasWarning("archive-stations-held") })
}

func TestACopyFromBeforeAllKeepersKeepsARevokedStationOut(t *testing.T) {
	s := newSwarm(t, 0)
	east, west := s.authority(), s.authorityFor("west")
	s.await("the folder is sealed", func() bool {
		seal, _ := os.ReadDir(filepath.Join(s.origin.cfg.Dir, archive.Folder, "seal"))
		return len(seal) == 2
	})
	s.origin.stop()
	early := t.TempDir()
	must(t, os.CopyFS(early, os.DirFS(s.origin.cfg.Dir)))
	time.Sleep(2 * tick) // a keeper that comes within a tick of a disk's last write counts as one of its time
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	s.await("three keepers have the revocation", func() bool { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") == nil })
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.stop()
	s.origin.cfg.Dir = early
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	for range 2 {
		if s.addOneAs(east) == nil {
			t.Error("the revoked station added a file")
		}
		s.origin.stop()
		s.origin.start()
	}
	s.keepers[0].start()
	s.await("the other station adds", func() bool { return s.addOneAs(west) == nil })
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file once a keeper was back")
	}
}

func TestASnapshotFromBeforeAllKeepersKeepsARevokedStationOut(t *testing.T) {
	s := newSwarm(t, 0)
	east := s.authority()
	s.revokeAndRollBack(func() {
		for range 3 {
			s.addKeeper(nil)
		}
	})
	for range 3 {
		s.addKeeper(nil)
	}
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file")
	}
	west := s.authorityFor("west")
	s.origin.stop()
	s.origin.start()
	s.await("a station that was authorised since adds", func() bool { return s.addOneAs(west) == nil })
	if s.addOneAs(east) == nil {
		t.Error("the revoked station added a file after a second start")
	}
}

func TestARestoredOriginCallsNoListWholeUntilAKeeperIsBack(t *testing.T) {
	s := newSwarm(t, 3)
	s.add(map[string][]byte{"first": noise(10)})
	old := s.stopAndCopyOrigin()
	s.origin.start()
	s.add(map[string][]byte{"second": noise(10)})
	s.origin.stop()
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.cfg.Dir = old
	s.origin.start()
	s.await("it has stopped waiting for keepers to call", func() bool { return s.origin.origin.Status().CaughtUp })
	for newKeepers := range 3 {
		if items, err := s.list(s.link); err == nil {
			t.Errorf("with %d new keepers, a list of %d files has no error", newKeepers, len(items))
		}
		s.addKeeper(nil)
	}
	s.keepers[0].start()
	s.await("a whole list", func() bool { items, err := s.list(s.link); return err == nil && len(items) == 2 })
}

func TestAWatchOutlastsTheWaitForEarlierKeepers(t *testing.T) {
	a := newAdder(t)
	east := a.authority()
	must(t, a.addOneAs(east))
	a.origin.stop()
	for _, h := range a.keepers {
		h.stop()
	}
	a.origin.start()
	for range 3 {
		a.addKeeper(nil)
	}
	ctx, stop := context.WithTimeout(t.Context(), 2*patience)
	defer stop()
	refused, archived, ended := make(chan struct{}), false, make(chan error, 1)
	noteRefusal := sync.OnceFunc(func() { close(refused) })
	go func() {
		job := station.AddJob{Paths: []string{a.write(t.TempDir(), "frame", longAgo)}, Receipt: a.receipt, Watch: true}
		ended <- a.addAs(ctx, east, job, func(e station.AddEvent) {
			if strings.Contains(e.Error, "cannot tell whether this station was revoked") {
				noteRefusal()
			} else if e.Event == "archived" {
				archived = true
				stop()
			}
		})
	}()
	select {
	case err := <-ended:
		t.Fatalf("the watch ended with %v", err)
	case <-refused:
	}
	a.keepers[0].start()
	if err := <-ended; err != nil || !archived {
		t.Errorf("once an earlier keeper was back, the frame was not archived: %v", err)
	}
}

func TestACopyThatKnowsOfOneKeeperCallsNoListWholeUntilThatIsBack(t *testing.T) {
	s := newSwarm(t, 1)
	s.await("the keeper counts", func() bool { return s.origin.origin.Status().Origin.Takers.Hosts == 1 })
	s.origin.stop()
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(s.origin.cfg.Dir)))
	s.origin.start()
	for range 2 {
		s.addKeeper(nil)
	}
	s.add(map[string][]byte{"first": noise(10)})
	s.origin.stop()
	for _, h := range s.keepers {
		h.stop()
	}
	time.Sleep(10 * tick) // or the new keeper would have been there ever since the copy was made
	s.origin.cfg.Dir = old
	s.origin.start()
	s.addKeeper(nil)
	for giveUp := time.Now().Add(patience / 3); time.Now().Before(giveUp); time.Sleep(tick) { // long after the earlier keeper counts as absent
		if items, err := s.list(s.link); err == nil {
			t.Fatalf("a list of %d files has no error", len(items))
		}
	}
	s.keepers[0].start()
	s.await("a whole list", func() bool { items, err := s.list(s.link); return err == nil && len(items) == 1 })
}

// Such a copy looks like a folder that was prepared on one computer and then moved to another, whose lists are whole.
func TestACopyFromBeforeTheKeepersCallsNoListWhole(t *testing.T) {
	s := newSwarm(t, 0)
	s.authority()
	s.origin.stop()
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(s.origin.cfg.Dir)))
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	s.add(map[string][]byte{"first": noise(10)})
	s.origin.stop()
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.cfg.Dir = old
	s.origin.start()
	s.addKeeper(nil)
	link := s.link
	link.Keepers = []invite.Address{invite.AddressOf(s.keepers[3].addr.AddrPort())}
	expectDoubt := func() {
		t.Helper()
		for giveUp := time.Now().Add(20 * tick); time.Now().Before(giveUp); time.Sleep(tick) {
			if items, err := s.list(link); !errors.Is(err, client.ErrMayBeShort) {
				t.Fatalf("the list has %d items, and the error %v", len(items), err)
			}
		}
	}
	expectDoubt()
	s.origin.stop()
	expectDoubt() // the new keeper passes it on

	link.Keepers = append(link.Keepers, invite.AddressOf(s.keepers[0].addr.AddrPort()))
	s.keepers[0].start()
	s.awaitWhole(link, 1)
}
