// Package drive tells when a path has stopped leading to the folder that a running process uses.
// A drive that is unmounted uncovers another folder, which may be empty or may be an earlier copy.
package drive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/moby/sys/mountinfo"
)

// Neither error is fs.ErrNotExist, since neither shows that a file is lost.
var (
	ErrAway     = errors.New("it is not there: its drive may not be mounted")
	ErrReplaced = errors.New("it was away, or another folder has taken its place")
)

// Folder follows the folder at a path, from the first Check that finds one. It is safe for concurrent use.
type Folder struct {
	// Vet, if set before the first Check, is for a caller that cannot read a folder afresh. Another folder
	// is then taken for the right one only if it is on the same mount, and passes Vet.
	Vet func() error

	path string

	mu         sync.Mutex
	seen       fs.FileInfo
	mountPoint string // of seen, or empty if that is unknown
	changes    int    // how often the path was found not to lead to seen
}

// Follow does no I/O.
func Follow(path string) *Folder { return &Folder{path: path} }

// Check fails with ErrAway while the folder is missing, or its drive is. It takes any other folder for the right one,
// since a drive that is plugged in again has new numbers too.
func (f *Folder) Check() error {
	_, err := f.look()
	return err
}

// Pin is for a caller that remembers what the folder holds. It returns a Check that fails for good, with ErrReplaced,
// once the path has led anywhere else.
func (f *Folder) Pin() (check func() error) {
	pinned, _ := f.look()
	return func() error {
		changes, err := f.look()
		if err == nil && changes != pinned {
			return fmt.Errorf("%s: %w", f.path, ErrReplaced)
		}
		return err
	}
}

func (f *Folder) look() (changes int, _ error) {
	now, err := os.Stat(f.path)
	f.mu.Lock()
	defer f.mu.Unlock()
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && f.seen == nil: // it is yet to be made
		return f.changes, nil
	case missing:
		f.changes++
		return f.changes, fmt.Errorf("%s: %w", f.path, ErrAway)
	case err != nil:
		return f.changes, err
	case f.seen != nil && os.SameFile(now, f.seen):
		return f.changes, nil
	case !os.SameFile(now, now): // Windows reads a folder's numbers only here, and may refuse
		return f.changes, nil
	}
	f.changes++
	mountPoint, _ := MountPoint(f.path)
	if f.mountPoint != "" && !within(mountPoint, f.mountPoint) {
		return f.changes, fmt.Errorf("%s: %w. To go on without the drive at %s, restart umbra", f.path, ErrAway, f.mountPoint)
	}
	if f.seen != nil && f.Vet != nil {
		if f.mountPoint != "" && mountPoint != f.mountPoint {
			return f.changes, fmt.Errorf("%s: a drive has been mounted over it. To use that, restart umbra", f.path)
		} else if err := f.Vet(); err != nil {
			return f.changes, err
		}
	}
	f.seen, f.mountPoint = now, mountPoint
	return f.changes, nil
}

// within reports whether a path is a folder, or lies below it.
func within(path, folder string) bool {
	below, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(below)
}

// Uncovered reports whether a path leads below a mount point at which nothing is mounted now.
func Uncovered(path, mountPoint string) bool {
	path, err := resolve(path)
	if err != nil || !within(path, mountPoint) {
		return false
	}
	now, err := MountPoint(path)
	return err == nil && !within(now, mountPoint)
}

func resolve(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// MountPoint returns where the drive is mounted that a path leads to.
func MountPoint(path string) (string, error) {
	path, err := resolve(path)
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		if mounted, err := mountinfo.Mounted(path); err != nil {
			return "", err
		} else if mounted {
			break
		}
	}
	return path, err
}
