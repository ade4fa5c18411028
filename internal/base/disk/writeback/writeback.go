// Package writeback is a disk.FS on which no write fails or hangs. A change
// is in memory at once, and reaches the real disk as soon as that takes it.
//
// So a sync proves nothing here. That suits the origin, whose files are only
// copies of what keepers hold, and must never be used for a keeper.
package writeback

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/task"
)

const (
	// MaxBytes may wait in memory before Put refuses more. It is 17 minutes of a 2 Mbps stream.
	MaxBytes = 256 << 20
	// keptBytes at the end of a growing file stay in memory, so reading them needs no disk.
	keptBytes = 1 << 20
	// A sync waits at most syncWait, and not at all while another write has taken that long.
	syncWait = 500 * time.Millisecond
	// A write that takes hungAfter is reported as trouble.
	hungAfter = 3 * time.Second
	// maxWriters files are written at once. Those that fail are tried again after retryAfter.
	maxWriters, retryAfter = 16, time.Second
)

var (
	errHung = errors.New("the disk does not answer")
	errFull = errors.New("too much is waiting in memory for the disk")
)

// FS is safe for concurrent use, with one writer to a file.
type FS struct {
	base disk.FS
	ctx  context.Context

	mu       sync.Mutex // never held across I/O
	entries  map[string]*entry
	writers  map[string]*writer
	retrying bool
}

// entry is what memory knows of one name. It takes precedence over the disk.
type entry struct {
	folder, removed bool
	makesFolder     bool  // its folder may not exist yet
	grows           bool  // it is written in place, not replaced whole
	offset          int64 // where data begins in the file; the disk has all before it
	data            []byte

	dirty     bool          // it has changed since the last write began, or that write failed
	stored    int64         // the bytes from the start that the disk has durably
	unchanged int64         // those that have not changed since the last write began
	handed    chan struct{} // if not nil, it is closed once the system has the bytes, or has refused them
	tried     time.Time
	err       error // of the last write
}

func (e *entry) size() int64 { return e.offset + int64(len(e.data)) }

// writer is a task that is bringing one name up to date on the disk.
type writer struct {
	began time.Time
	done  chan struct{}
}

// New tries failed writes again until ctx ends.
func New(ctx context.Context, base disk.FS) *FS {
	return &FS{base: base, ctx: ctx, entries: map[string]*entry{}, writers: map[string]*writer{}}
}

// Put replaces a file with data, which it keeps. It waits at most wait, and only
// until the bytes would outlast this process: under the name, or the name and disk.TempSuffix.
func (f *FS) Put(name string, data []byte, wait time.Duration) error {
	return f.put(name, data, wait, false)
}

// PutWithFolder is Put for a folder that is made only when it is needed. It never waits.
func (f *FS) PutWithFolder(name string, data []byte) error { return f.put(name, data, 0, true) }

func (f *FS) put(name string, data []byte, wait time.Duration, makesFolder bool) error {
	handed := make(chan struct{})
	f.mu.Lock()
	held := int64(len(data))
	for _, e := range f.entries {
		held += int64(len(e.data))
	}
	if held > MaxBytes {
		f.mu.Unlock()
		return errFull
	}
	f.entries[name] = &entry{data: slices.Clip(data), dirty: true, handed: handed, makesFolder: makesFolder}
	f.mu.Unlock()
	if f.start(name) != nil && wait > 0 {
		f.await(handed, wait)
	}
	return nil
}

// AwaitSync waits at most wait for what Put was given to be safe from a power cut.
func (f *FS) AwaitSync(name string, wait time.Duration) {
	if done := f.start(name); done != nil && wait > 0 {
		f.await(done, wait)
	}
}

// Stored reports whether the disk has taken what Put was given. It waits for that as a sync does.
func (f *FS) Stored(name string) bool {
	f.sync(name)
	_, inMemory := f.lookup(name)
	return !inMemory
}

// Trouble says why changes are not reaching the disk, or is nil.
func (f *FS) Trouble() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.slowest() > hungAfter {
		return errHung
	}
	for _, name := range slices.Sorted(maps.Keys(f.entries)) {
		if err := f.entries[name].err; err != nil {
			return err
		}
	}
	return nil
}

// Flush tries once more to write all that waits, and reports whether the disk took
// it. It gives up on a disk that hangs.
func (f *FS) Flush() bool {
	f.mu.Lock()
	names := slices.Sorted(maps.Keys(f.entries))
	f.mu.Unlock()
	for _, name := range names {
		if done := f.startAmong(name, math.MaxInt); done != nil && !f.await(done, hungAfter) {
			return false
		}
	}
	return f.Trouble() == nil
}

// slowest is how long the oldest write has been under way. The caller holds f.mu.
func (f *FS) slowest() (longest time.Duration) {
	for _, w := range f.writers {
		longest = max(longest, task.Since(f.ctx, w.began))
	}
	return longest
}

func (f *FS) await(done <-chan struct{}, wait time.Duration) bool {
	select {
	case <-done: // always so in the simulator, where callers that hold a mutex must not yield
		return true
	default:
	}
	_, ok := task.RecvBy(context.WithoutCancel(f.ctx), done, task.Now(f.ctx).Add(wait))
	return ok
}

// sync writes one name, and waits for that while the disk is prompt. So on a
// healthy disk changes become durable in the order in which they were synced.
func (f *FS) sync(name string) {
	done := f.start(name)
	f.mu.Lock()
	prompt := f.slowest() < syncWait
	f.mu.Unlock()
	if done != nil && prompt {
		f.await(done, syncWait)
	}
}

// start has a name written. It returns a channel that is closed after the
// attempt, or nil if there is nothing to write or it must wait for its turn.
func (f *FS) start(name string) <-chan struct{} { return f.startAmong(name, maxWriters) }

// startAmong is start with another limit on writers. Flush has none, since no later turn would come.
func (f *FS) startAmong(name string, mostWriters int) <-chan struct{} {
	f.mu.Lock()
	e, w := f.entries[name], f.writers[name]
	switch {
	case w != nil:
		f.mu.Unlock()
		return w.done
	case e == nil || !e.dirty:
		f.mu.Unlock()
		return nil
	case len(f.writers) >= mostWriters:
		f.retryLater()
		f.mu.Unlock()
		return nil
	}
	w = &writer{done: make(chan struct{})}
	w.began, f.writers[name] = task.Now(f.ctx), w
	f.mu.Unlock()
	if task.Of(f.ctx).Scheduler != nil {
		f.write(name, w) // a simulated disk answers at once
	} else {
		task.Go(f.ctx, func() { f.write(name, w) })
	}
	return w.done
}

// write works until the disk has the name as memory does, or fails.
func (f *FS) write(name string, w *writer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer close(w.done)
	defer delete(f.writers, name)
	for e := f.entries[name]; e != nil && e.dirty; e = f.entries[name] {
		w.began = task.Now(f.ctx)
		snapshot := *e
		e.dirty, e.unchanged, e.handed, e.tried = false, e.size(), nil, w.began
		f.mu.Unlock()
		err := snapshot.store(f.base, name)
		f.mu.Lock()
		if e.err = err; err != nil {
			e.dirty = true
			f.retryLater()
			return
		}
		e.stored = e.unchanged
		if drop := e.stored - e.offset - keptBytes; e.grows && drop > keptBytes {
			e.offset, e.data = e.offset+drop, slices.Clone(e.data[drop:])
		} else if !e.grows && !e.dirty && f.entries[name] == e {
			delete(f.entries, name)
		}
	}
}

// store makes the disk agree with e. After a failure the same bytes are written
// again, so nothing rests on a sync that has failed once.
func (e *entry) store(base disk.FS, name string) error {
	handed := sync.OnceFunc(func() {
		if e.handed != nil {
			close(e.handed)
		}
	})
	defer handed()
	switch {
	case e.folder:
		_, err := disk.Folder(base, name)
		return err
	case e.removed:
		// A read-only disk refuses to remove even a file that it never took.
		if _, err := base.Size(name); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return base.Remove(name)
	case e.stored == 0:
		if e.makesFolder && base.Mkdir(path.Dir(name)) == nil {
			base.SyncDir(".") // if either fails, so does the write
		}
		return disk.WriteFileThen(base, name, e.data, handed)
	}
	file, err := base.OpenFile(name, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(e.data[e.stored-e.offset:], e.stored); err == nil {
		err = errors.Join(file.Truncate(e.size()), file.Sync())
	}
	return errors.Join(err, file.Close())
}

// retryLater makes sure that what waits is tried again. The caller holds f.mu.
func (f *FS) retryLater() {
	if !f.retrying {
		f.retrying = true
		task.Go(f.ctx, f.retry)
	}
}

func (f *FS) retry() {
	for task.Sleep(f.ctx, retryAfter) {
		names, failures := f.waiting(), 0
		if len(names) == 0 {
			return
		}
		for _, name := range names {
			if f.sync(name); f.failed(name) {
				failures++
			}
			if failures == maxWriters || f.ctx.Err() != nil {
				break
			}
		}
	}
}

// waiting lists the names to write, those that have waited longest for a try first.
// With none, it ends the retrying.
func (f *FS) waiting() (names []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, e := range f.entries {
		if e.dirty && (e.removed || !strings.HasSuffix(name, disk.TempSuffix)) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(f.entries[a].tried.Compare(f.entries[b].tried), strings.Compare(a, b))
	})
	f.retrying = len(names) > 0
	return names
}

func (f *FS) failed(name string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	e := f.entries[name]
	return e != nil && e.dirty
}
