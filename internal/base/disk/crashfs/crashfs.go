// Package crashfs is a disk.FS in memory that promises no more than POSIX
// does. Tests stop it at any step, and then cut its power.
package crashfs

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"umbra/internal/base/disk"
)

const sectorBytes = 512

// ErrStopped is what every write gives once the steps have run out.
var ErrStopped = errors.New("crashfs: stopped")

// node is a file or a folder, as reads see it and as the medium holds it.
type node struct {
	data, syncedData   []byte
	names, syncedNames map[string]*node
}

func newFolder() *node { return &node{names: map[string]*node{}, syncedNames: map[string]*node{}} }

// FS is safe for concurrent use.
type FS struct {
	mu    sync.Mutex
	root  *node
	steps int // writes left; negative for no end
	fault atomic.Pointer[Fault]
}

// New returns an empty file system that never stops.
func New() *FS { return &FS{root: newFolder(), steps: -1} }

// StopAfter lets so many more changes and syncs succeed; negative means all.
func (f *FS) StopAfter(steps int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.steps = steps
}

// Fault is asked before each operation, and says whether that changes or syncs
// anything. An error from it fails the operation. It may block, as a disk that hangs does.
type Fault func(write bool) error

// SetFault replaces the fault; nil removes it.
func (f *FS) SetFault(fault Fault) { f.fault.Store(&fault) }

// FailOnce fails one operation, reads included, after so many others. It
// returns a function that removes the fault and reports whether it struck.
func (f *FS) FailOnce(after int, err error) (struck func() bool) {
	var count atomic.Int64
	f.SetFault(func(bool) error {
		if count.Add(1) == int64(after)+1 {
			return err
		}
		return nil
	})
	return func() bool { f.SetFault(nil); return count.Load() > int64(after) }
}

func (f *FS) failure(write bool) error {
	if fault := f.fault.Load(); fault != nil && *fault != nil {
		return (*fault)(write)
	}
	return nil
}

// PowerLoss returns what a restart finds. With a nil rng all that was not
// synced is gone. Otherwise each unsynced name, length and sector may have
// reached the medium, independently of the others.
func (f *FS) PowerLoss(rng *rand.Rand) *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &FS{root: f.root.survivor(func() bool { return rng != nil && rng.IntN(2) == 0 }), steps: -1}
}

func (n *node) survivor(lucky func() bool) *node {
	if n.names == nil {
		size := len(n.syncedData)
		if lucky() {
			size = len(n.data)
		}
		data := make([]byte, size)
		copy(data, n.syncedData)
		for at := 0; at < min(size, len(n.data)); at += sectorBytes {
			if lucky() {
				copy(data[at:], n.data[at:min(at+sectorBytes, len(n.data))])
			}
		}
		return &node{data: data, syncedData: slices.Clone(data)}
	}
	all := maps.Clone(n.names)
	maps.Copy(all, n.syncedNames)
	folder := newFolder()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		child := n.syncedNames[name]
		if lucky() {
			child = n.names[name]
		}
		if child != nil {
			folder.names[name] = child.survivor(lucky)
		}
	}
	folder.syncedNames = maps.Clone(folder.names)
	return folder
}

func (f *FS) find(name string) *node {
	if name == "." {
		return f.root
	}
	if parent := f.find(path.Dir(name)); parent != nil {
		return parent.names[path.Base(name)]
	}
	return nil
}

// step makes one change, unless the steps have run out.
func (f *FS) step(change func() error) error {
	if err := f.failure(true); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.steps == 0 {
		return ErrStopped
	}
	f.steps--
	return change()
}

// in is step for a change to the folder that holds name.
func (f *FS) in(name string, change func(names map[string]*node, base string) error) error {
	return f.step(func() error {
		parent := f.find(path.Dir(name))
		if parent == nil {
			return fs.ErrNotExist
		}
		return change(parent.names, path.Base(name))
	})
}

func (f *FS) look(name string, read func(*node)) error {
	if err := f.failure(false); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.find(name)
	if n == nil {
		return fs.ErrNotExist
	}
	read(n)
	return nil
}

func (f *FS) OpenFile(name string, flag int) (disk.File, error) {
	if flag&os.O_CREATE != 0 {
		err := f.in(name, func(names map[string]*node, base string) error {
			if names[base] == nil {
				names[base] = &node{}
			} else if flag&os.O_TRUNC != 0 {
				names[base].data = nil
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	opened := &file{fs: f}
	return opened, f.look(name, func(n *node) { opened.node = n })
}

func (f *FS) Rename(from, to string) error {
	return f.in(from, func(names map[string]*node, base string) error {
		moved, target := names[base], f.find(path.Dir(to))
		if moved == nil || target == nil {
			return fs.ErrNotExist
		}
		delete(names, base)
		target.names[path.Base(to)] = moved
		return nil
	})
}

func (f *FS) Remove(name string) error {
	return f.in(name, func(names map[string]*node, base string) error {
		delete(names, base)
		return nil
	})
}

func (f *FS) Mkdir(name string) error {
	return f.in(name, func(names map[string]*node, base string) error {
		if f.find(name) != nil {
			return fs.ErrExist
		}
		names[base] = newFolder()
		return nil
	})
}

func (f *FS) ReadDir(name string) (names []string, err error) {
	err = f.look(name, func(n *node) { names = slices.Sorted(maps.Keys(n.names)) })
	return names, err
}

func (f *FS) Size(name string) (size int64, err error) {
	err = f.look(name, func(n *node) { size = int64(len(n.data)) })
	return size, err
}

func (f *FS) SyncDir(name string) error {
	return f.step(func() error {
		n := f.find(name)
		if n == nil {
			return fs.ErrNotExist
		}
		n.syncedNames = maps.Clone(n.names)
		return nil
	})
}

type file struct {
	fs   *FS
	node *node
}

func (f *file) Close() error { return nil }

func (f *file) ReadAt(p []byte, at int64) (int, error) {
	if err := f.fs.failure(false); err != nil {
		return 0, err
	}
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return bytes.NewReader(f.node.data).ReadAt(p, at)
}

func (f *file) WriteAt(p []byte, at int64) (int, error) {
	err := f.fs.step(func() error {
		f.resize(max(len(f.node.data), int(at)+len(p)))
		copy(f.node.data[at:], p)
		return nil
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *file) Truncate(size int64) error {
	return f.fs.step(func() error { f.resize(int(size)); return nil })
}

func (f *file) Sync() error {
	return f.fs.step(func() error { f.node.syncedData = slices.Clone(f.node.data); return nil })
}

func (f *file) resize(size int) {
	kept := min(size, len(f.node.data))
	f.node.data = append(f.node.data[:kept], make([]byte, size-kept)...)
}
