package archive_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/health"
	"umbra/internal/net/identity"
)

func (h *host) hasWarning(code string) bool {
	return slices.ContainsFunc(h.cfg.Health.List(), func(w health.Warning) bool { return w.Code == code })
}

func TestKeepersArchiveAllWhileTheOriginsDiskFails(t *testing.T) {
	for name, fault := range map[string]struct {
		err          error // nil if the disk hangs
		reads, start bool  // reads fail too; the fault is there from the origin's start
	}{
		"full":                     {err: syscall.ENOSPC},
		"read-only from the start": {err: syscall.EROFS, start: true},
		"hanging from the start":   {start: true},
		"hanging for reads too":    {reads: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, fsys, mended := newSwarm(t, 3), fakedisk.New(), make(chan struct{})
			fail := func(write bool) error {
				if !write && !fault.reads {
					return nil
				}
				if fault.err == nil {
					<-mended
				}
				return fault.err
			}
			s.archived(s.show(1, noise(1000), s.keepers))
			s.origin.stop()
			if s.origin.cfg.Disk = fsys; fault.start {
				fsys.SetFault(fail)
			}
			s.origin.start()
			s.awaitKeepers(3)
			s.archived(s.show(2, noise(1000), s.keepers))
			fsys.SetFault(fail)

			// More chunks than are archived at once, of which some reach no keeper by the tree.
			contents := map[string][]byte{"east/night/frame": noise(300_000)}
			s.add(map[string][]byte{"frame": contents["east/night/frame"]})
			for seq := uint64(3); seq < 50; seq++ {
				data, viewers := noise(20_000), s.keepers
				if seq%10 == 0 {
					viewers = nil
				}
				item := s.show(seq, data, viewers)
				if contents[item] = data; viewers != nil {
					s.archived(item)
				}
			}
			for item, data := range contents {
				if e := s.archived(item); len(s.holding(e.Shelves[0], data)) < 3 {
					t.Errorf("%s is not on three keepers", item)
				}
			}
			s.expect(s.freshLink(), "east/night/frame", contents["east/night/frame"])
			s.await("the warning", func() bool { return s.origin.hasWarning("archive-unwritten") })

			fsys.SetFault(nil)
			close(mended)
			s.await("the origin's own logs catch up", func() bool {
				own, err := catalogue.Open(fsys.PowerLoss(nil), identity.Key(s.link.Key), nil)
				return err == nil && own.Totals().Items == int64(len(contents)+2) && !s.origin.hasWarning("archive-unwritten")
			})
			if lost := s.origin.origin.Status().Origin.ChunksLost; lost != 0 {
				t.Errorf("%d chunks are counted as lost", lost)
			}
		})
	}
}

func TestFilesOfAnotherVersionStopAKeeperAndStayAsTheyAre(t *testing.T) {
	s := newSwarm(t, 3)
	s.add(map[string][]byte{"frame": noise(1000)})
	h := s.keepers[0]
	for _, pattern := range []string{"catalogue/*.log", "roster", "checkpoints"} {
		var paths []string
		s.await(pattern+" is written", func() bool {
			paths, _ = filepath.Glob(filepath.Join(h.cfg.Dir, archive.Folder, pattern))
			return len(paths) > 0
		})
		h.stop()
		sound, err := os.ReadFile(paths[0])
		must(t, err)
		newer := append([]byte(string(sound[:4])+"\x00\x00\x00\x02"), "another layout"...)
		must(t, os.WriteFile(paths[0], newer, 0o600))
		h.start()
		s.await("a warning about "+pattern, func() bool { return h.hasWarning("archive-disk") })
		h.stop()
		sameFile(t, paths[0], newer)

		must(t, os.WriteFile(paths[0], sound, 0o600))
		h.start()
		s.await("the keeper works again", func() bool { return !h.hasWarning("archive-disk") && h.peer.Status().Items == 1 })
	}
}

// The chunks are more than one reply names, and far more than a keeper has in memory.
func TestWhatTwoKeepersHoldOutlastsARestartOnAFullDisk(t *testing.T) {
	s, fsys := newSwarm(t, 3), fakedisk.New()
	s.origin.stop()
	s.origin.cfg.Disk = fsys
	s.origin.start()
	s.awaitKeepers(3)
	fsys.SetFault(func(write bool) error { return map[bool]error{true: syscall.ENOSPC}[write] })
	s.keepers[2].stop()
	s.await("the keeper is missed", func() bool { return s.origin.origin.Status().Keepers == 2 })

	contents := map[string][]byte{}
	for seq := uint64(1); seq <= rpc.MaxRecent+10; seq++ {
		data, viewers := noise(2000), s.keepers[:2]
		if seq%20 == 0 {
			viewers = nil // the tree brings it to nobody
		}
		contents[s.show(seq, data, viewers)] = data
		if viewers != nil {
			s.awaitCopies(store.Describe(data).ID(), data, 2)
		}
	}
	for _, data := range contents {
		s.awaitCopies(store.Describe(data).ID(), data, 2)
	}
	for _, h := range append(s.keepers[:2:2], s.origin) {
		h.stop()
	}
	for _, h := range append(s.keepers[:3:3], s.origin) {
		h.start()
	}
	for item, data := range contents {
		if e := s.archived(item); len(s.holding(e.Shelves[0], data)) < 3 {
			t.Errorf("%s is not on three keepers", item)
		}
	}
	s.await("the keepers' records of those chunks are gone", func() bool {
		left, _ := filepath.Glob(filepath.Join(s.keepers[0].cfg.Dir, archive.Folder, "waiting", "*"))
		return len(left) == 0
	})
}

func TestAFlippedBitInASignedPartOfAKeepersListsIsReported(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	h := s.keepers[0]
	path := func(name string) string { return filepath.Join(h.cfg.Dir, archive.Folder, name) }
	s.await("the checkpoints are saved", func() bool { _, err := os.Stat(path("checkpoints")); return err == nil })
	h.stop()
	damaged := func() (files []string) {
		archive.CheckLists(h.cfg.Dir, func(file string, _ error) { files = append(files, file) })
		return files
	}
	if got := damaged(); got != nil {
		t.Fatalf("sound files are called damaged: %v", got)
	}
	for _, name := range []string{"checkpoints", "roster"} {
		data, err := os.ReadFile(path(name))
		must(t, err)
		data[len(data)-32] ^= 1 // in the last signature
		must(t, os.WriteFile(path(name), data, 0o600))
		if got := damaged(); !slices.Contains(got, archive.Folder+"/"+name) {
			t.Errorf("with a bit flipped in %s, the check names %v", name, got)
		}
	}
}

func TestAFlippedBitOfAVersionIsReportedAndMended(t *testing.T) {
	s := newSwarm(t, 3)
	content := noise(1000)
	s.add(map[string][]byte{"frame": content})
	damaged := func(h *host) (files []string) {
		archive.CheckLists(h.cfg.Dir, func(file string, _ error) { files = append(files, file) })
		return files
	}
	s.await("the checkpoints are saved", func() bool {
		return !slices.ContainsFunc(s.keepers, func(h *host) bool {
			_, err := os.Stat(filepath.Join(h.cfg.Dir, archive.Folder, "checkpoints"))
			return err != nil
		})
	})
	s.origin.stop()
	for i, h := range s.keepers {
		h.stop()
		logs, _ := filepath.Glob(filepath.Join(h.cfg.Dir, archive.Folder, "catalogue", "*.log"))
		paths := append(logs, filepath.Join(h.cfg.Dir, archive.Folder, "roster"), filepath.Join(h.cfg.Dir, archive.Folder, "checkpoints"))
		for _, path := range paths {
			data, err := os.ReadFile(path)
			must(t, err)
			data[7] ^= 2 << i
			must(t, os.WriteFile(path, data, 0o600))
		}
		if got := damaged(h); len(got) != len(paths) {
			t.Errorf("of %d damaged files, the check names %v", len(paths), got)
		}
	}
	for _, h := range s.keepers {
		h.start()
		s.await("the files are mended", func() bool { return h.peer.Status().Items == 1 && len(damaged(h)) == 0 })
	}
	s.expect(s.freshLink(), "east/night/frame", content)
}

// showOnFullDisk gives one chunk to an origin that has no keepers and no room.
func showOnFullDisk(t *testing.T) (*swarm, *fakedisk.FS) {
	s, fsys := newSwarm(t, 0), fakedisk.New()
	s.origin.stop()
	s.origin.cfg.Disk = fsys
	s.origin.start()
	origin := s.origin.origin
	s.await("it has started", func() bool { return origin.Status().Origin.Surveyed })
	fsys.SetFault(func(write bool) error { return map[bool]error{true: syscall.ENOSPC}[write] })
	s.show(1, noise(2000), nil)
	return s, fsys
}

func TestAnOriginThatStopsWithVideoOnlyInMemorySaysSo(t *testing.T) {
	s, fsys := showOnFullDisk(t)
	origin := s.origin.origin
	s.await("it waits", func() bool { return origin.Status().Origin.ChunksWaiting == 1 })
	s.origin.stop()
	if origin.Flush() == nil {
		t.Error("the stop passed for clean")
	}
	fsys.SetFault(nil)
	must(t, origin.Flush())
}

func TestVideoThatIsSetAsideWaitsForADiskInTrouble(t *testing.T) {
	s, fsys := showOnFullDisk(t)
	origin := s.origin.origin
	s.await("the disk is in trouble", func() bool { return origin.Status().Origin.WriteError != nil })
	for range 3 {
		origin.SetAside(noise(2000))
	}
	s.origin.stop()
	fsys.SetFault(nil)
	must(t, origin.Flush())
	if files, _ := fsys.ReadDir("maybe-on-air"); len(files) != 3 {
		t.Errorf("the disk has %q", files)
	}
}
