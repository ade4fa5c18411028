//go:build linux

package part

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"umbra/lab/check"
	"umbra/lab/fabric"
)

const (
	// keyFile is all that an operator restores to an origin whose disk is lost.
	keyFile = "origin.key"
	// A rollback goes to the newest copy that is rollbackAge old.
	rollbackAge = 30 * time.Second
	copyEvery   = 2 // seconds
	// rotFlips is how many bytes rot changes in each file.
	rotFlips = 3
)

// disk is a peer's data folder. It lives in memory.
type disk struct {
	peer check.PeerID
	dir  string

	mu     sync.Mutex
	full   bool
	copies []backup // oldest first; only the first is older than rollbackAge
}

// backup is a folder's files. Backups share the bytes of files that did not change.
type backup struct {
	at    time.Duration
	files map[string]savedFile
}

type savedFile struct {
	info  fs.FileInfo
	bytes []byte
}

func diskDir(peer check.PeerID) string {
	return filepath.Join(fabric.Scratch, fmt.Sprint("peer-", peer))
}

// newDisk makes an empty folder. To be filled it needs a file system of its own.
func newDisk(peer check.PeerID, fillable bool) (*disk, error) {
	d := &disk{peer: peer, dir: diskDir(peer)}
	err := os.Mkdir(d.dir, 0o700)
	if err == nil && fillable {
		err = unix.Mount("tmpfs", d.dir, "tmpfs", 0, "size=90%,mode=700")
	}
	return d, err
}

// setFull shrinks the file system to what it holds, or gives it its size back.
func (d *disk) setFull(full bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.resize(full)
}

func (d *disk) resize(full bool) error {
	// The kernel refuses a size that a write has just outgrown, so try again.
	for began := time.Now(); full != d.full; {
		size := "size=90%"
		if full {
			var s unix.Statfs_t
			if err := unix.Statfs(d.dir, &s); err != nil {
				return err
			}
			size = fmt.Sprint("nr_blocks=", max(s.Blocks-s.Bfree, 1))
		}
		err := unix.Mount("", d.dir, "", unix.MS_REMOUNT, size)
		if err == nil {
			d.full = full
		} else if !errors.Is(err, unix.EINVAL) || time.Since(began) > time.Second {
			return fmt.Errorf("resize the disk of peer %d: %w", d.peer, err)
		}
	}
	return nil
}

// eachFile visits the files under a folder that a live process may be changing.
// Those that go meanwhile are passed over.
func eachFile(dir string, visit func(path string, info fs.FileInfo) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				err = visit(path, info)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// backUp takes a copy, file by file, as a backup program would.
func (d *disk) backUp(now time.Duration) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	var last backup
	if len(d.copies) > 0 {
		last = d.copies[len(d.copies)-1]
	}
	b := backup{now, map[string]savedFile{}}
	err := eachFile(d.dir, func(path string, info fs.FileInfo) (err error) {
		saved, ok := last.files[path]
		if !ok || saved.info.Size() != info.Size() || !saved.info.ModTime().Equal(info.ModTime()) || !os.SameFile(saved.info, info) {
			saved.info = info
			if saved.bytes, err = os.ReadFile(path); err != nil {
				return err
			}
		}
		b.files[path] = saved
		return nil
	})
	d.copies = append(d.copies, b)
	d.forgetOldCopies(now)
	return err
}

func (d *disk) forgetOldCopies(now time.Duration) {
	for len(d.copies) > 1 && now-d.copies[1].at >= rollbackAge {
		d.copies[0] = backup{}
		d.copies = d.copies[1:]
	}
}

func (d *disk) wipe() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.restore(backup{})
}

// rollBack empties a disk that is too young to have an old copy.
func (d *disk) rollBack(now time.Duration) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.forgetOldCopies(now); len(d.copies) == 0 || now-d.copies[0].at < rollbackAge {
		return d.restore(backup{})
	}
	return d.restore(d.copies[0])
}

// restore leaves the disk with room: the next start fills it again if need be.
func (d *disk) restore(b backup) error {
	entries, err := os.ReadDir(d.dir)
	err = errors.Join(err, d.resize(false))
	for _, entry := range entries {
		if d.peer != check.OriginPeer || entry.Name() != keyFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.dir, entry.Name())))
		}
	}
	for path, f := range b.files {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, f.bytes, f.info.Mode()))
	}
	return err
}

// rot flips bytes in every file of the archive, and leaves no trace in their
// times. It returns how many files it damaged.
func (d *disk) rot(seed uint64) (files int, err error) {
	rng := rand.New(rand.NewPCG(seed, uint64(d.peer)))
	err = eachFile(filepath.Join(d.dir, "archive"), func(path string, info fs.FileInfo) error {
		if info.Size() == 0 {
			return nil
		}
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer f.Close()
		for range rotFlips {
			at, b := rng.Int64N(info.Size()), []byte{0}
			if _, err := f.ReadAt(b, at); err != nil {
				continue // the file has shrunk meanwhile
			}
			if _, err := f.WriteAt([]byte{b[0] ^ byte(1+rng.IntN(255))}, at); err != nil {
				return err
			}
		}
		files++
		return os.Chtimes(path, time.Time{}, info.ModTime())
	})
	return files, err
}
