package archive_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
)

// readOnlyDisk is a drive that the system has made read-only after an error.
type readOnlyDisk struct{ disk.FS }

func (d readOnlyDisk) OpenFile(name string, flag int) (disk.File, error) {
	if flag != os.O_RDONLY {
		return nil, syscall.EROFS
	}
	return d.FS.OpenFile(name, flag)
}

func (readOnlyDisk) Rename(_, _ string) error { return syscall.EROFS }
func (readOnlyDisk) Remove(string) error      { return syscall.EROFS }
func (readOnlyDisk) Mkdir(string) error       { return syscall.EROFS }
func (readOnlyDisk) SyncDir(string) error     { return syscall.EROFS }

func TestAKeeperThatStartsOnAReadOnlyDriveServes(t *testing.T) {
	s := newSwarm(t, 3)
	_, content := s.addFrame(1000)
	link, last := s.freshLink(), s.keepers[0]
	s.origin.stop()
	for _, h := range s.keepers {
		h.stop()
	}
	folder := filepath.Join(last.cfg.Dir, archive.Folder)
	must(t, os.Remove(filepath.Join(folder, "waiting"))) // which the first release did not have
	last.cfg.Disk = readOnlyDisk{disk.Dir(folder)}
	last.start()
	s.await("it has opened its shelves", func() bool { return last.peer.Status().Keeper.Shelves == 1 })
	s.expect(link, frame, content)
}

func TestAKeeperRetiresFromAReadOnlyDrive(t *testing.T) {
	s := newSwarm(t, 4)
	id, content := s.addFrame(1000)
	s.awaitCopies(id, content, 4)
	leaving := s.keepers[0]
	leaving.stop()
	leaving.cfg.Disk = readOnlyDisk{disk.Dir(filepath.Join(leaving.cfg.Dir, archive.Folder))}
	leaving.start()
	leaving.peer.Retire()
	s.awaitRetired(leaving)
}

func TestAKeeperWhoseDriveHangsReportsAndSaysSo(t *testing.T) {
	s := newSwarm(t, 2)
	hang := make(chan struct{})
	resume := sync.OnceFunc(func() { close(hang) })
	defer resume()
	h := s.addKeeper(watched(func(name string, _ int) error {
		if strings.HasPrefix(name, "incoming/") {
			<-hang
		}
		return nil
	}))
	s.awaitKeepers(3)
	item := s.show(1, noise(1000), s.keepers)
	s.await("the warning", func() bool { return h.peer.Status().Keeper.UsedBytes > 0 && h.hasWarning("keeper-disk-hangs") })
	resume()
	s.archived(item)
	s.await("the warning ends", func() bool { return !h.hasWarning("keeper-disk-hangs") })
}

func TestAPledgeCountsWholeClusters(t *testing.T) {
	const cluster, quota, chunks = 128 << 10, 5_000_000, 30
	s := newSwarm(t, 3)
	h := s.addKeeper(func(h *host) { h.cfg.KeepBytes, h.cfg.BlockBytes = quota, cluster })
	s.awaitKeepers(4)
	for seq := range uint64(chunks) {
		s.archived(s.show(1+seq, noise(cluster+1000), s.keepers))
	}
	s.await("it is nearly full", func() bool { return h.peer.Status().Keeper.UsedBytes > quota*3/4 })
	h.stop()
	var taken int64
	must(t, filepath.Walk(h.cfg.Dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			taken += (info.Size() + cluster - 1) / cluster * cluster
		}
		return err
	}))
	if taken > quota {
		t.Errorf("it takes %d bytes of a drive with such clusters, and %d were pledged", taken, quota)
	}
}

func TestARetiredKeeperIsNotPresentUntilItLendsAgain(t *testing.T) {
	s := newSwarm(t, 4)
	s.keepers[0].peer.Retire()
	s.await("three are present", func() bool { return s.origin.origin.Status().Keepers == 3 && s.keepers[1].peer.Status().Keepers == 3 })
	s.keepers[0].peer.SetKeep(pledge)
	s.awaitKeepers(4)
}

// badInode fails every use of one file.
type badInode struct {
	watchedDisk
}

func (d badInode) Size(name string) (int64, error) {
	if err := d.before(name, 0); err != nil {
		return 0, err
	}
	return d.FS.Size(name)
}

func TestAKeeperServesPastAFileThatCannotBeRead(t *testing.T) {
	t.Parallel()
	for _, bad := range []string{"shelves/", "roster", "checkpoints", "broadcast", "catalogue/"} {
		t.Run(bad, func(t *testing.T) {
			s := newSwarm(t, 3)
			other := noise(1000)
			s.archived(s.show(1, other, s.keepers))
			id, content := s.addFrame(1000)
			for _, h := range s.keepers {
				h.stop()
			}
			if bad == "shelves/" {
				bad = store.Describe(other).ID().Path()
			}
			var mended atomic.Bool
			last := s.keepers[0]
			last.cfg.Disk = badInode{watchedDisk{disk.Dir(filepath.Join(last.cfg.Dir, archive.Folder)), func(name string, flag int) error {
				if !strings.HasPrefix(name, bad) || mended.Load() {
					return nil
				}
				if flag&os.O_CREATE != 0 {
					t.Errorf("%s is written over", name)
				}
				return syscall.EIO
			}}}
			last.start()
			s.await("it has opened its shelves", func() bool { return last.peer.Status().Keeper.Shelves == 2 })
			s.awaitCopies(id, content, 1)
			s.expect(s.link, frame, content)
			mended.Store(true)
			s.await("it reads all again", func() bool { status := last.peer.Status(); return status.Keeper.Unreadable == 0 && status.Items == 2 })
		})
	}
}

func TestAKeeperOnTheOriginsComputerIsNoneOfTheThree(t *testing.T) {
	s := newSwarm(t, 4)
	id, content := s.addFrame(1000)
	s.awaitCopies(id, content, 4)
	beside, leaving := s.keepers[0], s.keepers[1]
	beside.stop()
	beside.cfg.Machine = s.origin.cfg.Machine
	beside.start()
	s.await("it is back", func() bool { return beside.peer.Status().CaughtUp && beside.peer.Status().Keeper.Reachable })
	leaving.peer.Retire()
	s.await("it cannot hand over", func() bool { status := leaving.peer.Status().Keeper; return status.Stuck || status.Retired })
	if len(s.holding(id, content)) != 4 {
		t.Error("it left two copies beside the one on the origin's computer")
	}
}

func TestAKeeperOnTheOriginsComputerIsNoneOfTheFive(t *testing.T) {
	s := newSwarm(t, 4)
	s.addKeeper(func(h *host) { h.cfg.Machine = s.origin.cfg.Machine })
	s.awaitKeepers(5)
	id, content := s.addFrame(1000)
	s.awaitCopies(id, content, 5)
	s.addKeeper(nil)
	s.awaitCopies(id, content, 6)
}

// Releases up to the third kept no note of what a file is a half of.
func TestAKeeperRetiresWithAHalfThatNothingNames(t *testing.T) {
	t.Parallel()
	for _, left := range []int64{10, 100, store.PieceBytes * 2} {
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			n := newNight(t)
			damaged, id := n.awaitHalves()[store.Parity], n.halfID(store.Parity)
			damaged.stop()
			must(t, os.Truncate(damaged.shelfFile(id), left))
			must(t, os.RemoveAll(filepath.Join(damaged.cfg.Dir, archive.Folder, "halves")))
			damaged.start()
			damaged.peer.Retire()
			n.awaitRetired(damaged)
		})
	}
}

func TestAHalfIsMendedThoughItsLabelIsWhatWasDamaged(t *testing.T) {
	n := newNight(t)
	damaged, id := n.awaitHalves()[store.Parity], n.halfID(store.Parity)
	damaged.stop()
	must(t, os.Truncate(damaged.shelfFile(id), 10))
	damaged.start()
	damaged.peer.Retire() // so that nobody asks it for the same half again
	n.awaitRetired(damaged)
}
