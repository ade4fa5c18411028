package writeback

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"umbra/internal/base/disk"
)

// lookup returns a copy of a name's entry. Its data is never changed in place.
func (f *FS) lookup(name string) (e entry, known bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p := f.entries[name]; p != nil {
		return *p, true
	}
	return e, false
}

func (f *FS) set(name string, e *entry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.entries[name] = e
}

func (f *FS) Size(name string) (int64, error) {
	switch e, known := f.lookup(name); {
	case !known:
		return f.base.Size(name)
	case e.removed:
		return 0, &fs.PathError{Op: "stat", Path: name, Err: fs.ErrNotExist}
	default:
		return e.size(), nil
	}
}

func (f *FS) Mkdir(name string) error {
	f.set(name, &entry{folder: true, dirty: true})
	f.sync(name)
	return nil
}

func (f *FS) Remove(name string) error {
	f.set(name, &entry{removed: true, dirty: true})
	f.start(name)
	return nil
}

// Rename is for a file that was created here, as by disk.WriteFile.
func (f *FS) Rename(from, to string) error {
	f.mu.Lock()
	e := f.entries[from]
	if e == nil || e.removed || !strings.HasSuffix(from, disk.TempSuffix) {
		f.mu.Unlock()
		return &fs.PathError{Op: "rename", Path: from, Err: errors.ErrUnsupported}
	}
	delete(f.entries, from)
	f.entries[to] = &entry{data: e.data, dirty: true}
	f.mu.Unlock()
	f.sync(to)
	return nil
}

// SyncDir has nothing to do: a name is written to the disk with its file.
func (f *FS) SyncDir(string) error { return nil }

func (f *FS) ReadDir(dir string) ([]string, error) {
	// Memory is read first, since a name leaves it only after the disk has it.
	f.mu.Lock()
	exists := map[string]bool{}
	for name, e := range f.entries {
		if path.Dir(name) == dir && name != dir {
			exists[path.Base(name)] = !e.removed
		}
	}
	made := f.entries[dir] != nil
	f.mu.Unlock()
	names, err := f.base.ReadDir(dir)
	if err != nil && !(made && errors.Is(err, fs.ErrNotExist)) {
		return nil, err
	}
	for name := range exists {
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { there, known := exists[name]; return known && !there }), nil
}

func (f *FS) OpenFile(name string, flag int) (disk.File, error) {
	var err error
	if flag&os.O_TRUNC == 0 {
		_, err = f.Size(name)
	}
	if flag&os.O_TRUNC != 0 || flag&os.O_CREATE != 0 && errors.Is(err, fs.ErrNotExist) {
		f.set(name, &entry{grows: true})
	} else if err != nil {
		return nil, err
	}
	return &file{fs: f, name: name}, nil
}

// file is an open name. It opens the disk's file only to read what memory lacks.
type file struct {
	fs   *FS
	name string
	base disk.File
}

func (h *file) Close() error {
	if h.base == nil {
		return nil
	}
	return h.base.Close()
}

func (h *file) Sync() error {
	// A temporary file goes to the disk under the name that Rename gives it.
	if !strings.HasSuffix(h.name, disk.TempSuffix) {
		h.fs.sync(h.name)
	}
	return nil
}

func (h *file) readBase(p []byte, at int64) (n int, err error) {
	if h.base == nil {
		base, err := h.fs.base.OpenFile(h.name, os.O_RDONLY)
		if err != nil {
			return 0, err
		}
		h.base = base
	}
	return h.base.ReadAt(p, at)
}

func (h *file) ReadAt(p []byte, at int64) (n int, err error) {
	e, known := h.fs.lookup(h.name)
	if !known {
		return h.readBase(p, at)
	}
	if before := min(int64(len(p)), e.offset-at); before > 0 {
		if n, err = h.readBase(p[:before], at); int64(n) < before || n == len(p) {
			return n, err
		}
	}
	if n += copy(p[n:], e.data[min(at+int64(n), e.size())-e.offset:]); n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (h *file) WriteAt(p []byte, at int64) (int, error) {
	err := h.change(at, func(data []byte, at int) []byte {
		if at < len(data) {
			return slices.Concat(data[:at], p, data[min(at+len(p), len(data)):])
		}
		return append(data, p...)
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (h *file) Truncate(size int64) error {
	if now, err := h.fs.Size(h.name); err != nil || now == size {
		return err
	}
	return h.change(size, func(data []byte, at int) []byte { return slices.Clip(data[:at]) })
}

// change brings the file into memory from an offset on, and has edit alter it from there.
func (h *file) change(from int64, edit func(data []byte, at int) []byte) error {
	f := h.fs
	size, err := f.Size(h.name)
	if err != nil {
		return err
	}
	start := min(from, size)
	rest := make([]byte, size-start)
	if _, err := io.ReadFull(io.NewSectionReader(h, start, size-start), rest); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	e := f.entries[h.name]
	if e == nil {
		e = &entry{offset: size, stored: size}
		f.entries[h.name] = e
	}
	if start < e.offset {
		e.offset, e.data = start, rest
	}
	e.data = edit(append(e.data, make([]byte, from-start)...), int(from-e.offset))
	e.grows, e.dirty, e.stored, e.unchanged = true, true, min(e.stored, start), min(e.unchanged, start)
	return nil
}
