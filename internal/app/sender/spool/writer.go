package spool

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
)

const (
	// diskPatience is how long a part waits for the disk before it is sent anyway.
	diskPatience = 100 * time.Millisecond
	// retryAfter is the wait after a write has failed.
	retryAfter = 500 * time.Millisecond
	// closePatience is how long Close waits for a disk that hangs.
	closePatience = 20 * time.Second
	// maxChores bounds the syncs and deletions that wait, and so the open files.
	maxChores = 512
)

// writer brings the disk up to date with the spool. Syncs and deletions can be slow, so they are chores that a second goroutine does in order.
type writer struct {
	*Spool
	woken  chan struct{}
	chores chan func()
	stop   context.CancelFunc
	done   chan struct{}

	// Guarded by Spool.mu.
	discarded []*second
	next      chan struct{} // closed at the end of the next pass

	// overdue is the last pass that await gave up on. Only the Sink's caller uses it.
	overdue chan struct{}

	// Owned by the writer's goroutine.
	drafts   map[*second]*draft
	notes    map[*tape][]byte // as last written
	hasHome  bool             // the own tape's folder exists
	failedAt time.Time
}

// draft is the file of a second that is not yet saved.
type draft struct {
	file   disk.File
	size   int64
	parts  int
	ended  bool // a chore has the file
	failed bool // its sync has, so it must be written again; guarded by Spool.mu
}

func startWriter(s *Spool) *writer {
	ctx, stop := context.WithCancel(context.Background())
	w := &writer{
		Spool: s, woken: make(chan struct{}, 1), chores: make(chan func(), maxChores), stop: stop, done: make(chan struct{}),
		next: make(chan struct{}), drafts: map[*second]*draft{}, notes: map[*tape][]byte{},
	}
	for _, t := range s.tapes {
		if t != s.own {
			w.notes[t] = t.note.encode()
		}
	}
	go w.run(ctx)
	return w
}

func (w *writer) wake() {
	select {
	case w.woken <- struct{}{}:
	default:
	}
}

// discard has a second's file deleted. The caller holds mu.
func (w *writer) discard(c *second) {
	w.discarded = append(w.discarded, c)
	w.wake()
}

// await returns when the system has all that is recorded, so that it outlasts this process. It does not wait for a disk that is behind.
func (w *writer) await() {
	w.mu.Lock()
	pass := w.next
	w.mu.Unlock()
	w.wake()
	if w.overdue != nil {
		select {
		case <-w.overdue:
		default:
			return
		}
	}
	select {
	case <-pass:
		w.overdue = nil
	case <-time.After(diskPatience):
		w.overdue = pass
	}
}

func (w *writer) finish() {
	w.stop()
	select {
	case <-w.done:
	case <-time.After(closePatience):
	}
}

func (w *writer) run(ctx context.Context) {
	defer close(w.done)
	var helper sync.WaitGroup
	helper.Go(func() {
		for chore := range w.chores {
			chore()
		}
	})
	for ctx.Err() == nil {
		w.pass()
		select {
		case <-w.woken:
		case <-time.After(retryAfter):
		case <-ctx.Done():
		}
	}
	w.failedAt = time.Time{}
	w.pass()
	close(w.chores)
	helper.Wait()
	w.tidy()
}

func (w *writer) pass() {
	w.mu.Lock()
	discarded, unsaved, pass := w.discarded, slices.Clone(w.unsaved), w.next
	w.discarded, w.next = nil, make(chan struct{})
	for c, d := range w.drafts {
		if c.saved || d.failed {
			delete(w.drafts, c)
		}
	}
	w.mu.Unlock()
	defer close(pass)

	if time.Since(w.failedAt) >= retryAfter {
		if err := w.writeAll(unsaved); err != nil {
			w.failedAt, w.hasHome = time.Now(), false // its drive may have been away
			w.mu.Lock()
			w.trouble = err
			w.mu.Unlock()
		}
	}
	w.writeNotes() // a loss is noted before its file goes
	for _, c := range discarded {
		d := w.drafts[c]
		delete(w.drafts, c)
		w.chores <- func() {
			if d != nil && !d.ended {
				d.file.Close()
			}
			w.cfg.FS.Remove(secondFile(c.ID)) // one that stays is asked about again by the next start
		}
	}
}

func (w *writer) writeAll(unsaved []*second) error {
	if !w.hasHome {
		if err := makeFolders(w.cfg.FS, Folder, tapeFolder(w.own.id)); err != nil {
			return err
		}
		w.hasHome = true
		w.writeNotes() // while there is room
	}
	for _, c := range unsaved {
		if err := w.write(c); err != nil {
			return err
		}
	}
	return nil
}

// write appends what a second's file lacks. After a failure, the same bytes go to the same place again.
func (w *writer) write(c *second) error {
	w.mu.Lock()
	parts, whole, gone, head := c.parts, c.described, c.gone, header{c.Made, c.Lead}
	w.mu.Unlock()
	d := w.drafts[c]
	if gone || d != nil && (d.ended || d.parts == len(parts) && !whole) {
		return nil
	}
	if d == nil {
		file, err := w.cfg.FS.OpenFile(secondFile(c.ID), os.O_WRONLY|os.O_CREATE)
		if err != nil {
			return err
		}
		d = &draft{file: file}
		w.drafts[c] = d
	}
	var more []byte
	if d.size == 0 {
		more = appendRecord([]byte(secondMagic), codec.Encode(head))
	}
	for _, p := range parts[d.parts:] {
		more = appendRecord(more, p.Bytes)
	}
	if whole {
		more = appendRecord(more, nil)
	}
	if _, err := d.file.WriteAt(more, d.size); err != nil {
		return err
	}
	d.size, d.parts, d.ended = d.size+int64(len(more)), len(parts), whole
	if whole {
		w.chores <- func() { w.sync(c, d) }
	}
	return nil
}

func (w *writer) sync(c *second, d *draft) {
	err := cmp.Or(d.file.Sync(), d.file.Close(), w.cfg.FS.SyncDir(tapeFolder(c.Tape)))
	w.mu.Lock()
	defer w.mu.Unlock()
	c.saved, d.failed = err == nil, err != nil
	if c.saved {
		w.unsaved = without(w.unsaved, c)
		w.freeMemory(c)
	}
	if d.failed || len(w.unsaved) <= 1 {
		w.trouble = err
	}
}

func (w *writer) writeNotes() {
	for _, t := range w.tapes {
		w.mu.Lock()
		n := t.note
		if t == w.own {
			n.Missing = n.Missing.plus(w.atRisk())
		}
		w.mu.Unlock()
		if sync := w.writeNote(t, n); sync != nil {
			w.chores <- sync
		}
	}
}

// writeNote returns the chore that makes a changed note safe, or nil. One that fails is written at the next pass.
func (w *writer) writeNote(t *tape, n note) (sync func()) {
	data := n.encode()
	if bytes.Equal(data, w.notes[t]) {
		return nil
	}
	file, err := w.cfg.FS.OpenFile(noteFile(t.id), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return nil
	}
	if _, err := file.WriteAt(data, 0); err != nil {
		file.Close()
		return nil
	}
	w.notes[t] = data
	return func() {
		file.Sync()
		file.Close()
		w.cfg.FS.SyncDir(tapeFolder(t.id))
	}
}

// tidy deletes the tapes that owe nothing, and takes from the others' notes the losses that this exit reports.
func (w *writer) tidy() {
	for c, d := range w.drafts {
		if !d.ended {
			d.file.Close()
			w.cfg.FS.Remove(secondFile(c.ID))
		}
	}
	for _, t := range w.tapes {
		names, err := w.cfg.FS.ReadDir(tapeFolder(t.id))
		if errors.Is(err, fs.ErrNotExist) || err == nil && !slices.ContainsFunc(names, func(name string) bool { return name != noteName }) {
			w.cfg.FS.Remove(noteFile(t.id))
			w.cfg.FS.Remove(tapeFolder(t.id))
			continue
		}
		w.mu.Lock()
		n := t.note
		w.mu.Unlock()
		n.Missing = Loss{}
		if sync := w.writeNote(t, n); sync != nil {
			sync()
		}
	}
}
