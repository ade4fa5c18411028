package disk

import (
	"sync"
	"time"
)

// Watch times the operations on a disk, so that one which hangs can be reported. The zero value is ready for concurrent use.
type Watch struct {
	mu    sync.Mutex
	last  uint64
	began map[uint64]time.Time // of those under way
}

// Longest is how long the oldest operation that is under way has taken so far.
func (w *Watch) Longest() (longest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, began := range w.began {
		longest = max(longest, time.Since(began))
	}
	return longest
}

// Begin notes an operation, and returns the function that ends it.
func (w *Watch) Begin() (end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.began == nil {
		w.began = map[uint64]time.Time{}
	}
	w.last++
	id := w.last
	w.began[id] = time.Now()
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.began, id)
	}
}

// On returns fsys with all its operations timed.
func (w *Watch) On(fsys FS) FS { return watchedFS{w, fsys} }

type watchedFS struct {
	*Watch
	fs FS
}

func (w watchedFS) OpenFile(name string, flag int) (File, error) {
	defer w.Begin()()
	f, err := w.fs.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return watchedFile{w.Watch, f}, nil
}

func (w watchedFS) Rename(from, to string) error    { defer w.Begin()(); return w.fs.Rename(from, to) }
func (w watchedFS) Remove(name string) error        { defer w.Begin()(); return w.fs.Remove(name) }
func (w watchedFS) Mkdir(name string) error         { defer w.Begin()(); return w.fs.Mkdir(name) }
func (w watchedFS) SyncDir(name string) error       { defer w.Begin()(); return w.fs.SyncDir(name) }
func (w watchedFS) Size(name string) (int64, error) { defer w.Begin()(); return w.fs.Size(name) }
func (w watchedFS) ReadDir(name string) ([]string, error) {
	defer w.Begin()()
	return w.fs.ReadDir(name)
}

type watchedFile struct {
	*Watch
	file File
}

func (w watchedFile) ReadAt(p []byte, at int64) (int, error) {
	defer w.Begin()()
	return w.file.ReadAt(p, at)
}
func (w watchedFile) WriteAt(p []byte, at int64) (int, error) {
	defer w.Begin()()
	return w.file.WriteAt(p, at)
}
func (w watchedFile) Truncate(size int64) error { defer w.Begin()(); return w.file.Truncate(size) }
func (w watchedFile) Sync() error               { defer w.Begin()(); return w.file.Sync() }
func (w watchedFile) Close() error              { defer w.Begin()(); return w.file.Close() }
