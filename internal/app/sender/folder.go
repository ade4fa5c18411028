package sender

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"umbra/internal/app/datadir"
	"umbra/internal/app/leftovers"
	"umbra/internal/app/sender/spool"
	"umbra/internal/base/disk"
	"umbra/internal/base/disk/drive"
)

// folder follows the data folder's path while drives come and go. It waits for a drive that is away, and never uses the folder below one.
// If a drive is mounted over the folder, it moves there with all that it has recorded, since no later start could find that.
// It is safe for concurrent use.
type folder struct {
	path  string
	drive *drive.Folder
	// naming keeps two callers from each giving a new folder an id.
	naming sync.Mutex

	mu             sync.Mutex
	number         int    // rises each time that the folder is opened
	mountPoint     string // of the folder that was opened last
	leftoversMoved func()
	// These are nil while the folder is away.
	lock *datadir.Dir
	root *os.Root // it still leads to the folder when a drive covers that
	seen fs.FileInfo
}

func openFolder(path string) (*folder, error) {
	f := &folder{path: path, drive: drive.Follow(path)}
	return f, f.open()
}

// open makes the folder if need be, and locks it. The caller holds mu.
func (f *folder) open() (err error) {
	if f.lock, err = datadir.Lock(f.path); err != nil {
		return err
	}
	if f.root, err = os.OpenRoot(f.path); err == nil {
		f.seen, err = f.root.Stat(".")
	}
	if err = errors.Join(err, f.drive.Check()); err != nil {
		f.release()
		return err
	}
	f.number++
	f.mountPoint, _ = drive.MountPoint(f.path)
	return nil
}

// release lets go of the folder, so that its drive can be mounted again. The caller holds mu.
func (f *folder) release() {
	if f.lock != nil {
		f.lock.Close()
	}
	if f.root != nil {
		f.root.Close()
	}
	f.lock, f.root, f.seen = nil, nil, nil
}

// close does not wait for a drive that hangs, since the process is about to end.
func (f *folder) close() {
	if f.mu.TryLock() {
		defer f.mu.Unlock()
		f.release()
	}
}

// files returns the folder's files. Every operation on them fails while it is away.
func (f *folder) files() disk.FS {
	return drive.Guard(disk.Dir(f.path), func() error {
		_, err := f.check()
		return err
	})
}

// afterMove has a function called whenever the leftovers have been moved to a drive. It must not use the folder.
func (f *folder) afterMove(moved func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.leftoversMoved = moved
}

// id is spool.Config.Card.
func (f *folder) id() uint64 {
	f.naming.Lock()
	defer f.naming.Unlock()
	return loadFolderID(f.files())
}

// leftFree is the room that unwanted seconds leave for others, such as a camera's own files. It is at most a twentieth of a small drive.
const leftFree = 2e9

// nearlyFull is spool.Config.NearlyFull.
func (f *folder) nearlyFull() bool {
	size, free, err := drive.Bytes(f.path)
	return err == nil && free < min(leftFree, size/20)
}

// check is spool.Config.Folder.
func (f *folder) check() (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now, err := os.Stat(f.path); err == nil && f.seen != nil && os.SameFile(now, f.seen) {
		return f.number, nil
	}
	var err error
	if f.isCovered() {
		err = f.moveUp()
	} else {
		f.release()
		if err = f.drive.Check(); err == nil {
			err = f.open()
		}
	}
	return f.number, err
}

// isCovered reports whether the path now leads into a drive that is mounted on the folder's own. That drive may lack the folder.
func (f *folder) isCovered() bool {
	path, _ := filepath.Abs(f.path)
	now, err := drive.MountPoint(path)
	for errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		now, err = drive.MountPoint(path)
	}
	return err == nil && f.mountPoint != "" && now != f.mountPoint && strings.HasPrefix(now, f.mountPoint)
}

// moveUp opens the folder on the drive that covers this one, and moves the video there. The spool reports any second that stays behind.
// The caller holds mu.
func (f *folder) moveUp() error {
	below := folder{lock: f.lock, root: f.root, seen: f.seen}
	f.lock, f.root = nil, nil
	if err := f.open(); err != nil {
		f.lock, f.root, f.seen = below.lock, below.root, below.seen
		return err
	}
	if below.root != nil {
		below.root.Remove(folderIDFile) // or a start without the drive would answer for this run
		moveTree(below.root, disk.Dir(f.path), spool.Folder)
		moveTree(below.root, disk.Dir(f.path), spool.LeftOutFolder)
		if moveTree(below.root, disk.Dir(f.path), leftovers.Name) == nil && f.leftoversMoved != nil {
			f.leftoversMoved()
		}
	}
	below.release()
	return nil
}

// moveTree deletes each file once its copy is safe. It stops at the first that fails, so a tape's note stays with the seconds that do.
func moveTree(from *os.Root, to disk.FS, name string) error {
	entries, err := fs.ReadDir(from.FS(), name)
	if err == nil {
		_, err = disk.Folder(to, name)
	}
	for i := 0; err == nil && i < len(entries); i++ {
		if inner := name + "/" + entries[i].Name(); entries[i].IsDir() {
			err = moveTree(from, to, inner)
		} else {
			err = moveFile(from, to, inner)
		}
	}
	if err != nil {
		return err
	}
	return from.Remove(name)
}

func moveFile(from *os.Root, to disk.FS, name string) error {
	data, err := from.ReadFile(name)
	if err == nil {
		err = disk.WriteFile(to, name, data)
	}
	if err != nil {
		return err
	}
	return from.Remove(name)
}
