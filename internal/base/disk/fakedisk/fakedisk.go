// Package fakedisk is a disk.FS in memory, for tests and the simulator. It promises no more than
// POSIX does, and can fail in the ways that real disks do (see faults.go).
//
// Equal writes share their memory across all disks, so a shelf costs the simulator the same on
// twelve keepers as on one.
package fakedisk

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"umbra/internal/base/disk"
)

// FS is safe for concurrent use.
type FS struct {
	*medium
	fault atomic.Pointer[Fault]
	steps int // changes and syncs that may still succeed; negative for no limit
}

// medium is the disk itself, which outlives the processes that mount it.
type medium struct {
	mu      sync.Mutex
	root    *node
	used    int64 // bytes in files that have a name
	limit   int64 // on used; negative for none
	history history
	mounted atomic.Pointer[FS]
}

// node is a file or a folder: what reads see, and what has been synced.
type node struct {
	data, syncedData   content
	names, syncedNames map[string]*node // nil for a file
	linked             bool             // some folder has a name for it
}

func newFolder() *node { return &node{names: map[string]*node{}} }

// New returns an empty disk with no faults.
func New() *FS { return &FS{medium: &medium{root: newFolder(), limit: -1}, steps: -1} }

func (m *medium) find(name string) *node {
	if name == "." {
		return m.root
	}
	if parent := m.find(path.Dir(name)); parent != nil {
		return parent.names[path.Base(name)]
	}
	return nil
}

// setData replaces a file's content.
func (m *medium) setData(n *node, data content) {
	before := n.data
	m.history.add(func() { m.setData(n, before) })
	if n.data = data; n.linked {
		m.used += data.size - before.size
	}
}

// link gives a node a name in a folder. With nil it removes the name.
func (m *medium) link(folder *node, name string, n *node) {
	before := folder.names[name]
	m.history.add(func() { m.link(folder, name, before) })
	if before != nil {
		before.linked, m.used = false, m.used-before.data.size
		delete(folder.names, name)
	}
	if n != nil {
		n.linked, m.used, folder.names[name] = true, m.used+n.data.size, n
	}
}

// do runs one operation, unless a fault stops it. write says that it changes or syncs something.
func (f *FS) do(write bool, operation func() error) error {
	if fault := f.fault.Load(); fault != nil && *fault != nil {
		if err := (*fault)(write); err != nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if write && f.steps == 0 {
		return ErrStopped
	} else if write {
		f.steps--
	}
	return operation()
}

// at is do for an operation on the node that has a name.
func (f *FS) at(name string, write bool, operation func(*node) error) error {
	return f.do(write, func() error {
		if n := f.find(name); n != nil {
			return operation(n)
		}
		return fs.ErrNotExist
	})
}

// change is do for an operation on a name in its folder. n is nil if the name is free.
func (f *FS) change(name string, operation func(folder *node, base string, n *node) error) error {
	return f.at(path.Dir(name), true, func(folder *node) error { return operation(folder, path.Base(name), f.find(name)) })
}

func (f *FS) OpenFile(name string, flag int) (disk.File, error) {
	if flag&os.O_CREATE != 0 {
		err := f.change(name, func(folder *node, base string, n *node) error {
			if n == nil {
				f.link(folder, base, new(node))
			} else if flag&os.O_TRUNC != 0 {
				f.setData(n, content{})
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	opened := &file{fs: f}
	return opened, f.at(name, false, func(n *node) error { opened.node = n; return nil })
}

func (f *FS) Rename(from, to string) error {
	return f.change(from, func(folder *node, base string, n *node) error {
		target := f.find(path.Dir(to))
		if n == nil || target == nil {
			return fs.ErrNotExist
		}
		f.link(folder, base, nil)
		f.link(target, path.Base(to), n)
		return nil
	})
}

func (f *FS) Remove(name string) error {
	return f.change(name, func(folder *node, base string, n *node) error {
		if n == nil {
			return fs.ErrNotExist
		}
		f.link(folder, base, nil)
		return nil
	})
}

func (f *FS) Mkdir(name string) error {
	return f.change(name, func(folder *node, base string, n *node) error {
		if n != nil {
			return fs.ErrExist
		}
		f.link(folder, base, newFolder())
		return nil
	})
}

func (f *FS) ReadDir(name string) (names []string, err error) {
	err = f.at(name, false, func(n *node) error { names = slices.Sorted(maps.Keys(n.names)); return nil })
	return names, err
}

func (f *FS) Size(name string) (size int64, err error) {
	err = f.at(name, false, func(n *node) error { size = n.data.size; return nil })
	return size, err
}

func (f *FS) SyncDir(name string) error {
	return f.at(name, true, func(n *node) error { n.syncedNames = maps.Clone(n.names); return nil })
}

type file struct {
	fs   *FS
	node *node
}

func (f *file) Close() error { return nil }

func (f *file) ReadAt(p []byte, at int64) (n int, err error) {
	err = f.fs.do(false, func() error { n, err = f.node.data.read(p, at); return err })
	return n, err
}

func (f *file) WriteAt(p []byte, at int64) (int, error) {
	if err := f.edit(func(old content) content { return old.with(p, at) }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *file) Truncate(size int64) error {
	return f.edit(func(old content) content { return old.resized(size) })
}

// edit changes the file's content, if the disk has room for the result.
func (f *file) edit(change func(content) content) error {
	return f.fs.do(true, func() error {
		data := change(f.node.data)
		if growth := data.size - f.node.data.size; growth > 0 && f.fs.limit >= 0 && f.fs.used+growth > f.fs.limit {
			return syscall.ENOSPC
		}
		f.fs.setData(f.node, data)
		return nil
	})
}

func (f *file) Sync() error {
	return f.fs.do(true, func() error { f.node.syncedData = f.node.data; return nil })
}
