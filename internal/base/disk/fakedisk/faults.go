package fakedisk

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	sectorBytes = 512
	// rotFlips is how many bytes Rot changes in each file.
	rotFlips = 3
)

// ErrStopped is what every write gives once the steps have run out.
var ErrStopped = errors.New("fakedisk: stopped")

// StopAfter lets so many more changes and syncs succeed; negative means all.
func (f *FS) StopAfter(steps int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.steps = steps
}

// Fault is called before each operation, and is told whether that changes or syncs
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

// Mount returns the same disk for one process to use, and unmounts it from the process before.
func (f *FS) Mount() *FS {
	mount := &FS{medium: f.medium, steps: -1}
	if before := f.mounted.Swap(mount); before != nil {
		before.Unmount()
	}
	return mount
}

// Unmount fails every later operation through f, as after its process has been killed.
func (f *FS) Unmount() { f.SetFault(func(bool) error { return fs.ErrClosed }) }

// SetFull shrinks the disk to what it holds, or gives it unlimited room.
func (f *FS) SetFull(full bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !full {
		f.limit = -1
	} else if f.limit < 0 {
		f.limit = f.used
	}
}

// Rot flips bytes in every file.
func (f *FS) Rot(rng *rand.Rand) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.rot(f.root, rng)
}

func (m *medium) rot(n *node, rng *rand.Rand) {
	for _, name := range slices.Sorted(maps.Keys(n.names)) {
		m.rot(n.names[name], rng)
	}
	for i := 0; i < rotFlips && n.data.size > 0; i++ {
		at, b := rng.Int64N(n.data.size), []byte{0}
		n.data.read(b, at)
		b[0] ^= byte(1 + rng.IntN(255))
		m.setData(n, n.data.with(b, at))
	}
}

// PowerLoss returns what a restart finds. With a nil rng all that was not
// synced is gone. Otherwise each unsynced name, length and sector may have
// reached the medium, independently of the others.
func (f *FS) PowerLoss(rng *rand.Rand) *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	after := New()
	after.root = after.survivor(f.root, func() bool { return rng != nil && rng.IntN(2) == 0 })
	return after
}

// survivor returns what is left of n. written decides whether each unsynced change was written.
func (m *medium) survivor(n *node, written func() bool) *node {
	if n.names == nil {
		data, unsynced := make([]byte, n.syncedData.size), n.data.size
		if written() {
			data = make([]byte, unsynced)
		}
		n.syncedData.read(data, 0)
		for at := int64(0); at < min(int64(len(data)), unsynced); at += sectorBytes {
			if written() {
				n.data.read(data[at:min(at+sectorBytes, int64(len(data)))], at)
			}
		}
		left := content{}.with(data, 0)
		return &node{data: left, syncedData: left}
	}
	all := maps.Clone(n.names)
	maps.Copy(all, n.syncedNames)
	folder := newFolder()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		child := n.syncedNames[name]
		if written() {
			child = n.names[name]
		}
		if child != nil {
			m.link(folder, name, m.survivor(child, written))
		}
	}
	folder.syncedNames = maps.Clone(folder.names)
	return folder
}

// history is how to undo the changes of the last span of time. The zero value records none.
type history struct {
	now     func() time.Duration
	span    time.Duration
	changes []change
}

type change struct {
	at   time.Duration
	undo func()
}

// NewWithHistory returns an empty disk that RollBack takes back by span.
func NewWithHistory(now func() time.Duration, span time.Duration) *FS {
	f := New()
	f.history = history{now: now, span: span}
	return f
}

func (h *history) add(undo func()) {
	if h.span > 0 {
		h.expire()
		h.changes = append(h.changes, change{h.now(), undo})
	}
}

func (h *history) expire() {
	for len(h.changes) > 0 && h.changes[0].at <= h.now()-h.span {
		h.changes[0], h.changes = change{}, h.changes[1:]
	}
}

// RollBack undoes the recent changes, as restoring a backup does. No process may be using the disk.
func (f *FS) RollBack() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.history.expire()
	recent := f.history
	f.history = history{} // undoing is not itself recorded
	for _, c := range slices.Backward(recent.changes) {
		c.undo()
	}
	f.history, f.limit = history{now: recent.now, span: recent.span}, -1
}
