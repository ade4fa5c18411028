package archive_test

import (
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/store"
)

// mountable is an archive's folder on another drive. A link stands for the mount, since a test may not make one.
type mountable struct {
	t                  *testing.T
	link, drive, below string
}

// moveToDrive leaves the old files below the drive, as somebody does who copies them to a larger one and mounts that in their place.
func (h *host) moveToDrive() mountable {
	t := h.swarm.t
	drive, err := os.MkdirTemp("/dev/shm", "umbra-test")
	must(t, err)
	t.Cleanup(func() { h.stop(); os.RemoveAll(drive) })
	m := mountable{t, filepath.Join(h.cfg.Dir, archive.Folder), drive, filepath.Join(h.cfg.Dir, "below")}
	h.stop()
	must(t, os.Rename(m.link, m.below))
	must(t, os.CopyFS(drive, os.DirFS(m.below)))
	m.leadTo(drive)
	h.start()
	return m
}

func (m mountable) leadTo(folder string) {
	must(m.t, os.Symlink(folder, m.link+".new"))
	must(m.t, os.Rename(m.link+".new", m.link))
}

func TestAKeeperAcknowledgesNothingBelowItsUnmountedDrive(t *testing.T) {
	s := newSwarm(t, 3)
	h := s.keepers[0]
	m := h.moveToDrive()
	s.archived(s.show(1, noise(1000), s.keepers))

	m.leadTo(m.below)
	content := noise(1000)
	item := s.show(2, content, s.keepers)
	s.await("a warning, or an ack", func() bool { _, archived := s.event(item); return archived || h.hasWarning("archive-disk") })
	if written, _ := os.ReadDir(filepath.Join(m.below, "shelves")); len(written) > 0 {
		t.Fatalf("it wrote %v below its drive", written)
	}
	m.leadTo(m.drive)
	if holders := s.holding(s.archived(item).Shelves[0], content); len(holders) != 3 {
		t.Errorf("%d keepers have the chunk", len(holders))
	}
}

func TestAKeeperReadsAFolderAfreshThatReplacesItsOwn(t *testing.T) {
	s := newSwarm(t, 3)
	h := s.keepers[0]
	m := h.moveToDrive()
	s.archived(s.show(1, noise(1000), s.keepers))
	for _, each := range append(s.keepers, s.origin) {
		each.stop()
	}
	emptier := filepath.Join(m.drive, "emptier")
	must(t, os.CopyFS(emptier, os.DirFS(m.below)))
	m.leadTo(emptier)
	h.start()
	s.await("it has opened the folder", func() bool { return h.peer.Status().Keeper.UsedBytes > 0 })
	m.leadTo(m.drive)
	s.await("it has found the shelf", func() bool { return h.peer.Status().Keeper.Shelves == 1 })
}

func TestChunksThatWaitOnTheOriginsUnmountedDriveAreNotLost(t *testing.T) {
	s := newSwarm(t, 3)
	m := s.origin.moveToDrive()
	s.archived(s.show(1, noise(1000), s.keepers))
	s.keepers[0].stop()
	content := noise(1000)
	item := s.show(2, content, nil)
	spooled := filepath.Join(m.drive, "spool", filepath.Base(item))
	s.await("the chunk is on the drive", func() bool { _, err := os.Stat(spooled); return err == nil })

	m.leadTo(m.below)
	later := s.show(3, noise(1000), nil)
	s.keepers[0].start()
	s.archived(later)
	s.await("the origin has looked for it", func() bool {
		_, archived := s.event(item) // it may have read the file before the drive went
		return archived || s.origin.hasWarning("archive-unreadable") || s.origin.hasWarning("archive-lost")
	})
	if s.origin.hasWarning("archive-lost") {
		t.Fatal("the origin gave the chunk up")
	}
	m.leadTo(m.drive)
	s.archived(item)
	s.awaitCopies(store.Describe(content).ID(), content, 3)
}

func TestAnOriginWritesNothingToADriveThatIsMountedOverItsFolder(t *testing.T) {
	s := newSwarm(t, 3)
	m := s.origin.moveToDrive()
	s.origin.stop()
	m.leadTo(m.below)
	s.origin.start()
	s.archived(s.show(1, noise(1000), s.keepers))
	m.leadTo(m.drive)
	s.archived(s.show(2, noise(1000), s.keepers))
	s.origin.stop()
	if logs, _ := os.ReadDir(filepath.Join(m.drive, "catalogue")); len(logs) > 0 {
		t.Errorf("it wrote %v to a folder that it has never read", logs)
	}
}
