package archive_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/station"
	"umbra/internal/base/disk"
	"umbra/lab/knownbug"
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

// The origin goes on in a copy, and returns to the original. That has its files as they were, as a snapshot of the whole disk does.
func TestAnOriginOnASnapshotKeepsARevokedStationOut(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	must(t, s.addOneAs(east))
	s.origin.stop()
	snapshot := s.origin.cfg.Dir
	s.origin.cfg.Dir = t.TempDir()
	must(t, os.CopyFS(s.origin.cfg.Dir, os.DirFS(snapshot)))
	s.origin.start()
	s.await("three keepers have the revocation", func() bool { return archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east") == nil })
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.stop()
	s.origin.cfg.Dir = snapshot
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	var wrong error
	if s.addOneAs(east) == nil {
		wrong = errors.New("the revoked station added a file")
	}
	knownbug.Open(t, "An origin that is rolled back to a disk snapshot lets a station that was revoked since add files, until a keeper that knows of it returns.", wrong)
}
