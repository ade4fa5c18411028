// Package leftovers keeps what an encoder has sent and no chunk can hold, as plain files in a data folder.
package leftovers

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/health"
	"umbra/internal/ingest"
)

const (
	// Name is the folder's, in a data folder.
	Name = "not-archived"
	// OffAirPrefix begins the name of a file that is known to be from off air.
	OffAirPrefix = "off-air-"
	// maxBytes bounds what one process writes there, since a microphone may run on for days. It is four hours of sound at 128 kbps.
	maxBytes = 256 << 20
	// closePatience is how long an exit waits for the disk.
	closePatience = 5 * time.Second
	// shownFor is how long the console tells of a loss.
	shownFor = time.Hour
)

// Folder does the work of an ingest.Leftovers. It is safe for concurrent use, and only Close and Deliver wait for the disk.
type Folder struct {
	fsys   disk.FS
	cardID func() uint64
	path   string
	health *health.Set

	mu      sync.Mutex
	last    chan struct{} // closed when the newest job is done
	bytes   int
	unsaved int // the calls of Keep whose files are not on the disk yet
	failure error
	// waiting has the cards on which the last look has found such files as Waiting is about. It is nil until a look has succeeded.
	waiting map[uint64]bool
	// card is the one of that look. coming counts the files of that kind that no look has found yet.
	card    uint64
	coming  int
	moved   bool             // nor has one found those that were moved
	looking bool             // Look has a job in the queue
	files   int              // that the last look has found
	offered map[string]Sound // by name: the files that Deliver offers

	stashes map[string]bool // this process's; only jobs use it
}

// Open returns that of the data folder which has the given files and path. It tells of the files that earlier starts have left.
// card tells the folders apart that may come to be at that path.
func Open(fsys disk.FS, data string, card func() uint64, warnings *health.Set) *Folder {
	f := &Folder{fsys: fsys, cardID: card, path: filepath.Join(data, Name), health: warnings, last: make(chan struct{}), stashes: map[string]bool{}, offered: map[string]Sound{}}
	close(f.last)
	f.queue(0, func() {
		f.offerEarlier()
		f.look()
	})
	return f
}

// Waiting reports whether a card has files that may be part of the show, or whether that is not known yet.
func (f *Folder) Waiting(card uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.waiting == nil || f.waiting[card] || f.coming > 0 || f.moved
}

// Count returns how many such files the present card has, unless no look has succeeded yet.
func (f *Folder) Count() (files int, known bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.files + f.coming, f.waiting != nil
}

// FoundOn reports whether such files have been found on a card, and are still there as far as is known.
func (f *Folder) FoundOn(card uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.waiting[card]
}

// WaitingAnywhere is Waiting for all cards.
func (f *Folder) WaitingAnywhere() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.waiting == nil || len(f.waiting) > 0 || f.coming > 0 || f.moved
}

// Moved says that the files of the last look have been moved to the card that is there now.
func (f *Folder) Moved() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.waiting[f.card] {
		delete(f.waiting, f.card)
		f.moved = true
	}
}

// Look has Waiting renewed, since the user may have deleted the files, and a card may have brought some.
func (f *Folder) Look() {
	f.mu.Lock()
	queued := f.looking
	f.looking = true
	f.mu.Unlock()
	if !queued {
		f.queue(0, func() { f.look() })
	}
}

func (f *Folder) look() {
	card := f.cardID()
	names, err := f.fsys.ReadDir(Name)
	names = slices.DeleteFunc(names, func(name string) bool { return !mayBeWanted(name) || f.stashes[name] })
	found := len(names) > 0
	known := (found || err == nil || errors.Is(err, fs.ErrNotExist)) && f.cardID() == card
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.looking = false; !known {
		return
	}
	if f.waiting == nil {
		f.waiting = map[uint64]bool{}
	}
	if f.card, f.moved, f.waiting[card] = card, false, true; !found {
		delete(f.waiting, card)
	}
	f.files = len(names)
	f.health.RaiseIf(f.files > f.deliverable(), f.undecided())
}

// mayBeWanted is also false for what file managers and players leave in a folder.
func mayBeWanted(name string) bool {
	return slices.Contains([]string{".aac", ".h264"}, filepath.Ext(name)) &&
		!strings.HasSuffix(name, ingest.BriefSound) && !strings.HasPrefix(name, OffAirPrefix) && !strings.HasPrefix(name, ".")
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

// undecided asks the user to deal with the files that Deliver cannot.
func (f *Folder) undecided() health.Warning {
	return health.Warning{
		Code: "leftovers-kept", Severity: health.Notice,
		Text:   fmt.Sprintf("Some sound or pictures fit into no second of the stream, so they are only in %s.", f.path),
		Advice: "Play those files, since they may be from off air. Move them out of the data folder, and then add any that you want to the archive with 'umbra archive add'.",
	}
}

// Keep writes a whole file.
func (f *Folder) Keep(name string, data []byte) { f.keep(name, data, func() {}) }

// keep calls saved once the disk has a file that may be wanted.
func (f *Folder) keep(name string, data []byte, saved func()) {
	wanted := 0
	if mayBeWanted(name) {
		wanted = 1
	}
	f.count(1, wanted, 0)
	queued := f.queue(len(data), func() {
		if err := f.add(name, data, true); err != nil {
			f.fail(err)
		} else if wanted > 0 {
			saved()
			f.look()
		}
		f.count(-1, -wanted, 0)
	})
	if !queued {
		f.count(0, -wanted, 0)
		f.fail(fmt.Errorf("it has had %d MiB since the start", maxBytes>>20))
	}
}

func (f *Folder) count(unsaved, coming, bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unsaved, f.coming, f.bytes = f.unsaved+unsaved, f.coming+coming, f.bytes+bytes
}

// Stash adds to a file that matters only after a crash, so a failure is no loss.
func (f *Folder) Stash(name string, data []byte) {
	f.queue(len(data), func() {
		f.stashes[name] = true
		f.add(name, data, false)
		f.count(0, 0, -len(data))
	})
}

// Unstash deletes such a file.
func (f *Folder) Unstash(name string) {
	f.queue(0, func() {
		if f.fsys.Remove(Name+"/"+name) == nil {
			delete(f.stashes, name)
		}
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
