package archive_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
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
		newer := append([]byte(string(sound[:4])+"\x00\x00\x00\x09"), "another layout"...)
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
