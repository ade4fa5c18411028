package disk

import (
	"context"
	"os"
	"sync"
	"time"
)

// Use is a kind of operation. A drive can hang on writes and still be read, as a frozen file system does.
type Use int

const (
	Reading Use = iota
	Writing     // which needs reading too
	uses
)

// Watch times the operations on a disk, so that nobody need wait for one that hangs. The zero value is ready for concurrent use.
type Watch struct {
	mu       sync.Mutex
	last     uint64
	underWay map[uint64]operation
	spells   [uses]spell
}

type operation struct {
	use   Use
	began time.Time
}

// spell is a time in which a disk answers. The zero value has not begun.
type spell struct {
	ctx context.Context
	end context.CancelFunc
}

// Answering returns a context that ends when Judge finds that the disk hangs for a use, or has ended if it hangs now.
// That of a nil Watch never ends.
func (w *Watch) Answering(use Use) context.Context {
	if w == nil {
		return context.Background()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.spell(use).ctx
}

// spell begins one if need be. The caller holds mu.
func (w *Watch) spell(use Use) spell {
	s := &w.spells[use]
	if s.ctx == nil {
		s.ctx, s.end = context.WithCancel(context.Background())
	}
	return *s
}

// Judge takes the disk to hang for as long as an operation that is under way has taken over limit, and reports whether one has.
func (w *Watch) Judge(limit time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	var hangs [uses]bool
	for _, op := range w.underWay {
		if time.Since(op.began) > limit {
			hangs[op.use], hangs[Writing] = true, true
		}
	}
	for use := range uses {
		if s := w.spell(use); hangs[use] {
			s.end()
		} else if s.ctx.Err() != nil {
			w.spells[use] = spell{}
		}
	}
	return hangs[Writing]
}

// Begin notes an operation, and returns the function that ends it.
func (w *Watch) Begin(use Use) (end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.underWay == nil {
		w.underWay = map[uint64]operation{}
	}
	w.last++
	id := w.last
	w.underWay[id] = operation{use, time.Now()}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.underWay, id)
	}
}

// On returns fsys with all its operations timed.
func (w *Watch) On(fsys FS) FS { return watchedFS{w, fsys} }

type watchedFS struct {
	*Watch
	fs FS
}

func (w watchedFS) OpenFile(name string, flag int) (File, error) {
	use := Writing
	if flag == os.O_RDONLY {
		use = Reading
	}
	defer w.Begin(use)()
	f, err := w.fs.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return watchedFile{w.Watch, f}, nil
}

func (w watchedFS) Rename(from, to string) error {
	defer w.Begin(Writing)()
	return w.fs.Rename(from, to)
}
func (w watchedFS) Remove(name string) error        { defer w.Begin(Writing)(); return w.fs.Remove(name) }
func (w watchedFS) Mkdir(name string) error         { defer w.Begin(Writing)(); return w.fs.Mkdir(name) }
func (w watchedFS) SyncDir(name string) error       { defer w.Begin(Writing)(); return w.fs.SyncDir(name) }
func (w watchedFS) Size(name string) (int64, error) { defer w.Begin(Reading)(); return w.fs.Size(name) }
func (w watchedFS) ReadDir(name string) ([]string, error) {
	defer w.Begin(Reading)()
	return w.fs.ReadDir(name)
}

type watchedFile struct {
	*Watch
	file File
}

func (w watchedFile) ReadAt(p []byte, at int64) (int, error) {
	defer w.Begin(Reading)()
	return w.file.ReadAt(p, at)
}
func (w watchedFile) WriteAt(p []byte, at int64) (int, error) {
	defer w.Begin(Writing)()
	return w.file.WriteAt(p, at)
}
func (w watchedFile) Truncate(size int64) error {
	defer w.Begin(Writing)()
	return w.file.Truncate(size)
}
func (w watchedFile) Sync() error  { defer w.Begin(Writing)(); return w.file.Sync() }
func (w watchedFile) Close() error { defer w.Begin(Writing)(); return w.file.Close() }
