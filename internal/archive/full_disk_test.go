package archive_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/station"
	"umbra/internal/base/disk"
)

// faultyDisk is a host's folder that can refuse all data, or fail to read shelves.
// Like a real disk that is full, it still takes empty files.
type faultyDisk struct {
	disk.FS
	refusal    syscall.Errno // or 0
	unreadable atomic.Bool
}

type faultyFile struct {
	disk.File
	refusal syscall.Errno
}

func (d *faultyDisk) OpenFile(name string, flag int) (disk.File, error) {
	if d.unreadable.Load() && strings.HasPrefix(name, "shelves/") {
		return nil, syscall.EIO
	}
	f, err := d.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return faultyFile{f, d.refusal}, nil
}

func (f faultyFile) WriteAt(p []byte, at int64) (int, error) {
	if f.refusal != 0 && len(p) > 0 {
		return 0, f.refusal
	}
	return f.File.WriteAt(p, at)
}

// restartRefusing restarts a host on a disk that answers every write of data with refusal.
func (h *host) restartRefusing(refusal syscall.Errno) *faultyDisk {
	h.stop()
	d := &faultyDisk{FS: disk.Dir(filepath.Join(h.cfg.Dir, archive.Folder)), refusal: refusal}
	h.cfg.Disk = d
	h.start()
	return d
}

func TestAKeeperTellsAFullDiskFromAFailingOne(t *testing.T) {
	t.Parallel()
	for refusal, code := range map[syscall.Errno]string{syscall.ENOSPC: "keeper-disk-full", syscall.EIO: "keeper-disk-failing"} {
		t.Run(code, func(t *testing.T) {
			s := newSwarm(t, 3)
			h := s.keepers[0]
			h.restartRefusing(refusal)
			seq := uint64(0)
			s.await("a warning", func() bool {
				seq++
				s.show(seq, noise(1000), s.keepers)
				return h.hasWarning("keeper-disk-full") || h.hasWarning("keeper-disk-failing")
			})
			s.await(code, func() bool { return h.hasWarning(code) })
			if full := h.hasWarning("keeper-disk-full") || h.peer.Status().Keeper.DiskFull; full && refusal != syscall.ENOSPC {
				t.Errorf("%v is called a full disk", refusal)
			}
		})
	}
}

func TestARetiringKeeperSaysThatItCannotReadAShelf(t *testing.T) {
	s := newSwarm(t, 4)
	id, content := s.addFrame(1000)
	h := s.awaitCopies(id, content, 4)[0]
	d := h.restartRefusing(0)
	s.awaitKeepers(4)
	d.unreadable.Store(true)
	h.peer.Retire()
	s.await("the warning", func() bool { return h.hasWarning("keeper-unreadable") })
	if len(s.holding(id, content)) != 4 {
		t.Fatal("a read error cost a copy")
	}
}

func TestTheOperatorAddsAndRevokesAtAnOriginThatStartedOnAFullDisk(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.restartRefusing(syscall.ENOSPC)
	s.awaitKeepers(3)
	s.revokeUnknown("west")
	content := noise(1000)
	job := station.AddJob{Telescope: "east", Paths: []string{frames(t, map[string][]byte{"frame": content})}, Receipt: filepath.Join(t.TempDir(), "receipt")}
	must(t, archive.AddAtOrigin(t.Context(), s.origin.cfg.Dir, job, func(station.AddEvent) {}))
	s.expect(s.link, "east/night/frame", content)
}

func TestAStationThatCannotBeRecordedIsAuthorisedAllTheSame(t *testing.T) {
	s := newSwarm(t, 3)
	must(t, os.WriteFile(filepath.Join(s.origin.cfg.Dir, archive.Folder, "stations"), nil, 0o600)) // in the folder's place
	file, err := archive.Authorise(s.origin.cfg.Dir, s.origin.cfg.Key, s.link, "east")
	if !errors.Is(err, archive.ErrUnrecorded) {
		t.Fatalf("the error is %v", err)
	}
	a, err := station.ParseCredentials(file)
	must(t, err)
	job := station.AddJob{Paths: []string{frames(t, map[string][]byte{"frame": noise(1000)})}, Receipt: filepath.Join(t.TempDir(), "receipt")}
	must(t, s.addAs(t.Context(), a, job, func(station.AddEvent) {}))
}

func TestChunksThatARestartTookFromMemoryAreCountedAsLost(t *testing.T) {
	const chunks = 5
	s := newSwarm(t, 0)
	s.addKeeper(func(h *host) { h.cfg.KeepBytes = 100_000 }) // too little for all but the first
	s.origin.restartRefusing(syscall.ENOSPC)
	s.awaitKeepers(1)
	for seq := range uint64(chunks) {
		if seq == 0 {
			s.show(1, noise(1000), s.keepers) // who can supply it after the restart
		} else {
			s.show(1+seq, noise(200_000), nil)
		}
	}
	s.await("they wait in memory", func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == chunks })
	s.origin.restartRefusing(0)
	s.addKeeper(nil)
	s.addKeeper(nil)
	s.await("one is archived and the rest are lost", func() bool {
		status := s.origin.origin.Status().Origin
		return status.ChunksArchived == 1 && status.ChunksLost == chunks-1
	})
}
