// Package memdisk is a simulated peer's archive folder. It takes no time, and
// never loses power. All disks share the memory of equal writes, so a shelf
// costs the same on one keeper as on twelve.
package memdisk

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"umbra/internal/base/disk"
)

// Disk belongs to one host. It is not safe for concurrent use.
type Disk struct {
	now     func() time.Duration
	memory  time.Duration
	files   map[string]*file
	folders map[string]bool
	used    int64
	limit   int64 // negative while it is not full
	changes []change
	mounted *Mount
}

type change struct {
	at   time.Duration
	undo func()
}

// New returns an empty disk that can be rolled back by as long as memory.
func New(now func() time.Duration, memory time.Duration) *Disk {
	return &Disk{now: now, memory: memory, files: map[string]*file{}, folders: map[string]bool{".": true}, limit: -1}
}

func (d *Disk) remember(undo func()) {
	if d.memory > 0 {
		d.forget()
		d.changes = append(d.changes, change{d.now(), undo})
	}
}

func (d *Disk) forget() {
	for len(d.changes) > 0 && d.changes[0].at <= d.now()-d.memory {
		d.changes[0], d.changes = change{}, d.changes[1:]
	}
}

// RollBack undoes all that the disk remembers. It must not be mounted.
func (d *Disk) RollBack() {
	d.forget()
	for _, c := range slices.Backward(d.changes) {
		c.undo()
	}
	d.changes, d.used, d.limit = nil, 0, -1
	for _, f := range d.files {
		d.used += f.size
	}
}

// SetFull shrinks the disk to what it holds, or gives it room without end.
func (d *Disk) SetFull(full bool) {
	if !full {
		d.limit = -1
	} else if d.limit < 0 {
		d.limit = d.used
	}
}

// rotFlips is how many bytes Rot changes in each file.
const rotFlips = 3

// Rot flips bytes in every file.
func (d *Disk) Rot(rng *rand.Rand) {
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		f := d.files[name]
		for i := 0; i < rotFlips && f.size > 0; i++ {
			at, b := rng.Int64N(f.size), []byte{0}
			f.read(b, at)
			b[0] ^= byte(1 + rng.IntN(255))
			d.set(f, f.with(b, at))
		}
	}
}

func (d *Disk) set(f *file, to content) {
	before := f.content
	d.remember(func() { f.content = before })
	if f.content = to; f.named {
		d.used += to.size - before.size
	}
}

// name gives a name to a file, or with nil to none.
func (d *Disk) name(name string, f *file) {
	before := d.files[name]
	d.remember(func() { d.link(name, before) })
	d.link(name, f)
}

func (d *Disk) link(name string, f *file) {
	if old := d.files[name]; old != nil {
		old.named, d.used = false, d.used-old.size
		delete(d.files, name)
	}
	if f != nil {
		f.named, d.used, d.files[name] = true, d.used+f.size, f
	}
}

// Mount is one process's disk.FS. It fails from the next Mount or Unmount on.
type Mount struct{ d *Disk }

// Mount hands the disk to a process.
func (d *Disk) Mount() *Mount {
	d.mounted = &Mount{d}
	return d.mounted
}

// Unmount takes it away.
func (m *Mount) Unmount() {
	if m.d.mounted == m {
		m.d.mounted = nil
	}
}

func (m *Mount) check(exists bool) error {
	switch {
	case m.d.mounted != m:
		return fs.ErrClosed
	case !exists:
		return fs.ErrNotExist
	}
	return nil
}

func (m *Mount) OpenFile(name string, flag int) (disk.File, error) {
	f := m.d.files[name]
	if err := m.check(f != nil || flag&os.O_CREATE != 0 && m.d.folders[path.Dir(name)]); err != nil {
		return nil, err
	}
	if f == nil {
		f = new(file)
		m.d.name(name, f)
	} else if flag&os.O_TRUNC != 0 {
		m.d.set(f, content{})
	}
	return handle{m, f}, nil
}

func (m *Mount) Rename(from, to string) error {
	f := m.d.files[from]
	err := m.check(f != nil && m.d.folders[path.Dir(to)])
	if err == nil {
		m.d.name(from, nil)
		m.d.name(to, f)
	}
	return err
}

func (m *Mount) Remove(name string) error {
	err := m.check(m.d.files[name] != nil)
	if err == nil {
		m.d.name(name, nil)
	}
	return err
}

func (m *Mount) Mkdir(name string) error {
	if err := m.check(m.d.folders[path.Dir(name)]); err != nil {
		return err
	} else if m.d.folders[name] {
		return fs.ErrExist
	}
	m.d.folders[name] = true
	m.d.remember(func() { delete(m.d.folders, name) })
	return nil
}

// ReadDir lists files only.
func (m *Mount) ReadDir(name string) (names []string, err error) {
	if err := m.check(m.d.folders[name]); err != nil {
		return nil, err
	}
	for file := range m.d.files {
		if path.Dir(file) == name {
			names = append(names, path.Base(file))
		}
	}
	slices.Sort(names)
	return names, nil
}

func (m *Mount) Size(name string) (int64, error) {
	f := m.d.files[name]
	if err := m.check(f != nil); err != nil {
		return 0, err
	}
	return f.size, nil
}

func (m *Mount) SyncDir(name string) error { return m.check(m.d.folders[name]) }

type handle struct {
	mount *Mount
	file  *file
}

func (h handle) Close() error { return nil }
func (h handle) Sync() error  { return h.mount.check(true) }

func (h handle) ReadAt(p []byte, at int64) (int, error) {
	if err := h.mount.check(true); err != nil {
		return 0, err
	}
	return h.file.read(p, at)
}

func (h handle) WriteAt(p []byte, at int64) (int, error) {
	if err := h.resize(at + int64(len(p))); err != nil {
		return 0, err
	}
	h.mount.d.set(h.file, h.file.with(p, at))
	return len(p), nil
}

func (h handle) Truncate(size int64) error {
	err := h.resize(size)
	if err == nil && size != h.file.size {
		h.mount.d.set(h.file, content{h.file.between(0, size), size})
	}
	return err
}

// resize says whether the file may reach a size.
func (h handle) resize(size int64) error {
	d, growth := h.mount.d, size-h.file.size
	if err := h.mount.check(true); err != nil {
		return err
	} else if growth > 0 && d.limit >= 0 && d.used+growth > d.limit {
		return syscall.ENOSPC
	}
	return nil
}
