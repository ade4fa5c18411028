// Package leftovers keeps what an encoder has sent and no chunk can hold, as plain files in a data folder.
package leftovers

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/health"
)

const (
	// Name is the folder's, in a data folder.
	Name = "not-archived"
	// maxBytes bounds what one process writes there, since a microphone may run on for days. It is four hours of sound at 128 kbps.
	maxBytes = 256 << 20
	// closePatience is how long an exit waits for the disk.
	closePatience = 5 * time.Second
	// shownFor is how long the console tells of a file.
	shownFor = time.Hour
)

// Folder is an ingest.Leftovers. It is safe for concurrent use, and only Close waits for the disk.
type Folder struct {
	fsys   disk.FS
	path   string
	health *health.Set

	mu      sync.Mutex
	last    chan struct{} // closed when the newest job is done
	bytes   int
	unsaved int // the calls of Keep whose files are not on the disk yet
	failure error
}

// Open returns that of the data folder which has the given files and path. It tells of the files that earlier starts have left.
func Open(fsys disk.FS, data string, warnings *health.Set) *Folder {
	f := &Folder{fsys: fsys, path: filepath.Join(data, Name), health: warnings, last: make(chan struct{})}
	close(f.last)
	f.queue(0, func() {
		if names, _ := fsys.ReadDir(Name); len(names) > 0 {
			f.tell()
		}
	})
	return f
}

// queue runs a job that writes so many bytes, after all earlier ones. It reports false, and does nothing, beyond maxBytes.
func (f *Folder) queue(bytes int, job func()) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.bytes+bytes > maxBytes {
		return false
	}
	before, done := f.last, make(chan struct{})
	f.bytes, f.last = f.bytes+bytes, done
	go func() {
		defer close(done)
		<-before
		job()
	}()
	return true
}

func (f *Folder) fail(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failure = f.lossBy(err)
	f.health.RaiseFor(health.Warning{
		Code: "leftovers-lost", Severity: health.Degraded, Text: fmt.Sprintf("Some %v.", f.failure), Advice: "Check that disk, and the camera.",
	}, shownFor)
}

func (f *Folder) tell() {
	f.health.RaiseFor(health.Warning{
		Code: "leftovers-kept", Severity: health.Notice,
		Text:   fmt.Sprintf("Some sound or pictures fit into no second of the stream, so they are only in %s.", f.path),
		Advice: "Play those files. Add any that you want to the archive with 'umbra archive add', and then delete them.",
	}, shownFor)
}

// Keep writes a whole file.
func (f *Folder) Keep(name string, data []byte) {
	f.count(1, 0)
	queued := f.queue(len(data), func() {
		if err := f.add(name, data, true); err != nil {
			f.fail(err)
		} else {
			f.tell()
		}
		f.count(-1, 0)
	})
	if !queued {
		f.fail(fmt.Errorf("it has had %d MiB since the start", maxBytes>>20))
	}
}

func (f *Folder) count(unsaved, bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unsaved, f.bytes = f.unsaved+unsaved, f.bytes+bytes
}

// Stash adds to a file that matters only after a crash, so a failure is no loss.
func (f *Folder) Stash(name string, data []byte) {
	f.queue(len(data), func() {
		f.add(name, data, false)
		f.count(0, -len(data))
	})
}

// Unstash deletes such a file.
func (f *Folder) Unstash(name string) {
	f.queue(0, func() {
		f.fsys.Remove(Name + "/" + name)
		f.fsys.Remove(Name) // which fails unless it is empty
	})
}

func (f *Folder) add(name string, data []byte, durable bool) error {
	name = Name + "/" + name
	size, err := f.fsys.Size(name)
	if err != nil {
		if _, err := disk.Folder(f.fsys, Name); err != nil {
			return err
		}
	}
	file, err := f.fsys.OpenFile(name, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, size); err == nil && durable {
		err = errors.Join(file.Sync(), f.fsys.SyncDir(Name))
	}
	return errors.Join(err, file.Close())
}

// Close waits for the writes so far. It fails if anything that Keep was given is not on the disk.
func (f *Folder) Close() error {
	f.mu.Lock()
	last := f.last
	f.mu.Unlock()
	select {
	case <-last:
	case <-time.After(closePatience):
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failure == nil && f.unsaved > 0 {
		return f.lossBy(errors.New("the disk does not answer"))
	}
	return f.failure
}

func (f *Folder) lossBy(err error) error {
	return fmt.Errorf("sound that came with no picture could not be saved in %s: %w", f.path, err)
}
