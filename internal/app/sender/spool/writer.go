package spool

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/base/disk"
)

const (
	// diskPatience is the longest that a part waits for the disk before it is sent anyway.
	diskPatience = 100 * time.Millisecond
	// retryAfter is the wait after a write has failed.
	retryAfter = 500 * time.Millisecond
	// closePatience is how long Close waits for a disk that hangs.
	closePatience = 20 * time.Second
	// hungAfter is how long one pass or chore may take before the operator is told.
	hungAfter = 5 * time.Second
	// maxChores bounds the syncs and deletions that wait, and so the open files.
	maxChores = 512
)

// writer brings the disk up to date with the spool. Syncs and deletions can be slow, so they are chores that a second goroutine does in order.
type writer struct {
	*Spool
	woken            chan struct{}
	chores           chan func()
	stop             context.CancelFunc
	done             chan struct{}
	passing, choring stopwatch

	// Guarded by Spool.mu.
	dismissed []*second     // their files are yet to be deleted or moved
	unmoved   []*second     // they are not wanted, and failed to move
	next      chan struct{} // closed at the end of the next pass

	// Only the Sink's caller uses these.
	overdue  chan struct{} // the last pass that await gave up on
	patience time.Duration // how much longer await might have waited
	waitedAt time.Time     // when it last returned

	// Owned by the writer's goroutine.
	drafts    map[*second]*draft
	spare     []string // files that makeRoom may delete, oldest first
	hasHome   bool     // the own tape's folder exists
	failedAt  time.Time
	yieldedAt time.Time // when yieldRoom last ran
}

// stopwatch tells other goroutines how long one has been at its job.
type stopwatch struct{ since atomic.Pointer[time.Time] }

func (s *stopwatch) time(job func()) {
	s.since.Store(new(time.Now()))
	defer s.since.Store(nil)
	job()
}

func (s *stopwatch) hangs() bool {
	since := s.since.Load()
	return since != nil && time.Since(*since) > hungAfter
}

// draft is the file of a second that is not yet saved.
type draft struct {
	file    disk.File
	folder  int // Spool.folder when it was opened
	size    int64
	parts   int
	endings int  // if it has any, a chore has the file
	done    bool // that chore is; guarded by Spool.mu
}

func (s *Spool) startWriter() {
	ctx, stop := context.WithCancel(context.Background())
	s.writer = &writer{
		Spool: s, woken: make(chan struct{}, 1), chores: make(chan func(), maxChores), stop: stop, done: make(chan struct{}),
		next: make(chan struct{}), drafts: map[*second]*draft{},
	}
	go s.writer.run(ctx)
}

func (w *writer) wake() {
	select {
	case w.woken <- struct{}{}:
	default:
	}
}

// dismiss has the file of a second that is no longer owed deleted or set aside, as its state says. The caller holds mu.
func (w *writer) dismiss(c *second) {
	if c.state != doubted {
		c.tape.note.Saved = c.tape.note.Saved.without(c.Number)
	}
	w.dismissed = append(w.dismissed, c)
	w.wake()
}

// await returns when the system has all that is recorded, so that it outlasts this process. It does not wait for a disk that is behind.
// In all it waits no longer than it spends not waiting, so a slow disk cannot hold the stream below real time.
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
	began := time.Now()
	w.patience = min(w.patience+min(began.Sub(w.waitedAt), diskPatience), diskPatience)
	select {
	case <-pass:
		w.overdue = nil
	case <-time.After(w.patience):
		w.overdue = pass
	}
	w.patience, w.waitedAt = max(0, w.patience-time.Since(began)), time.Now()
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
			w.choring.time(chore)
		}
	})
	for ctx.Err() == nil {
		w.passing.time(w.pass)
		select {
		case <-w.woken:
		case <-time.After(retryAfter):
		case <-ctx.Done():
		}
	}
	// The first pass may make the room that the second needs, and the third sets aside what the second has saved.
	for range 3 {
		w.failedAt = time.Time{}
		w.pass()
		idle := make(chan struct{})
		w.chores <- func() { close(idle) }
		<-idle
	}
	close(w.chores)
	helper.Wait()
	w.tidy()
}

func (w *writer) pass() {
	w.mu.Lock()
	dismissed, pass := w.dismissed, w.next
	w.dismissed, w.next = nil, make(chan struct{})
	maps.DeleteFunc(w.drafts, func(_ *second, d *draft) bool { return d.done })
	w.mu.Unlock()
	defer close(pass)

	if time.Since(w.failedAt) >= retryAfter {
		err := w.writeAll()
		for disk.Full(err) && w.makeRoom() {
			err = w.writeAll()
		}
		if err != nil {
			w.failedAt, w.hasHome = time.Now(), false // its drive may have been away
		}
		w.mu.Lock()
		if err != nil || len(w.unsaved) == 0 {
			w.trouble = err
		}
		w.mu.Unlock()
	}
	for _, c := range dismissed {
		w.abandon(c)
	}
	// A note stops naming a file before that goes. But a disk that is too full even for that needs the room.
	if err := w.writeNotes(); err != nil && !disk.Full(err) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.dismissed = append(dismissed, w.dismissed...)
		return
	}
	for _, c := range dismissed {
		if c.state == gone {
			w.chores <- func() { w.cfg.FS.Remove(secondFile(c.ID)) } // one that stays is asked about again by the next start
		} else {
			w.chores <- func() { w.leaveOut(c) }
		}
	}
	w.yieldRoom()
}

// abandon closes a second's file, unless a chore has it.
func (w *writer) abandon(c *second) {
	if d := w.drafts[c]; d != nil && d.endings == 0 {
		d.file.Close()
		delete(w.drafts, c)
	}
}

// followFolder scans the folder if it may be another than before.
func (w *writer) followFolder() error {
	folder, err := w.cfg.Folder()
	if err == nil && folder == w.folder {
		return nil
	}
	for c := range w.drafts {
		w.abandon(c)
	}
	if err != nil {
		return err
	}
	w.hasHome, w.spare = false, nil
	return w.scan(folder)
}

func (w *writer) writeAll() error {
	if err := w.followFolder(); err != nil {
		return err
	}
	if !w.hasHome {
		if err := makeFolders(w.cfg.FS, Folder, tapeFolder(w.own.id)); err != nil {
			return err
		}
		w.hasHome = true
		w.writeNotes() // while there is room
	}
	w.mu.Lock()
	unsaved := slices.Clone(w.unsaved)
	w.mu.Unlock()
	for _, c := range unsaved {
		if err := w.write(c); err != nil {
			w.abandon(c) // a file that was open while its drive was away stays dead
			return err
		}
	}
	return nil
}

// write appends what a second's file lacks. After a failure, the same bytes go to the same places again.
func (w *writer) write(c *second) error {
	w.mu.Lock()
	opening, parts, endings, needless := c.opening, c.parts, c.endings, c.state == gone || c.saved
	w.mu.Unlock()
	d := w.drafts[c]
	if needless || len(parts) == 0 || d != nil && (d.endings > 0 || d.parts == len(parts) && len(endings) == 0) {
		return nil
	}
	var more []byte
	if d == nil {
		file, err := w.cfg.FS.OpenFile(secondFile(c.ID), os.O_WRONLY|os.O_CREATE)
		if err != nil {
			return err
		}
		d, more = &draft{file: file, folder: w.folder}, slices.Clone(opening)
		w.drafts[c] = d
	}
	for _, p := range parts[d.parts:] {
		more = appendBoxed(more, partRecord, p.Bytes)
	}
	for _, h := range endings {
		more = appendEnd(more, h)
	}
	if _, err := d.file.WriteAt(more, d.size); err != nil {
		return err
	}
	d.size, d.parts, d.endings = d.size+int64(len(more)), len(parts), len(endings)
	if d.endings > 0 {
		w.chores <- func() { w.sync(c, d) }
	}
	return nil
}

func (w *writer) sync(c *second, d *draft) {
	err := cmp.Or(d.file.Sync(), d.file.Close(), w.cfg.FS.SyncDir(tapeFolder(c.Tape)))
	w.mu.Lock()
	defer w.mu.Unlock()
	d.done = true
	if err == nil && d.folder == w.folder && d.endings == len(c.endings) && !c.saved && c.state != gone {
		w.noteSaved(c)
	}
	if err != nil || len(w.unsaved) <= 1 {
		w.trouble = err
	}
}

var errUnscanned = errors.New("another folder has come, and is yet to be read")

// writeNotes writes those that have changed. One that fails is written at the next pass.
func (w *writer) writeNotes() (failure error) {
	if folder, err := w.cfg.Folder(); err != nil || folder != w.folder {
		return cmp.Or(err, errUnscanned)
	}
	for _, t := range w.tapes { // the own tape is first, so a loss is noted there before its tape forgets it
		w.mu.Lock()
		n := t.note
		if t == w.own {
			n.Missing = n.Missing.plus(w.atRisk())
		}
		w.mu.Unlock()
		sync, err := w.writeNote(t, n)
		if sync != nil {
			w.chores <- sync
		} else if !errors.Is(err, fs.ErrNotExist) {
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

// writeNote returns the chore that makes a changed note safe, or nil.
func (w *writer) writeNote(t *tape, n note) (sync func(), _ error) {
	data := n.encode()
	if t.unread || bytes.Equal(data, t.written) {
		return nil, nil
	}
	file, err := w.cfg.FS.OpenFile(noteFile(t.id), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if _, err := file.WriteAt(data, 0); err != nil {
		file.Close()
		return nil, err
	}
	t.written = data
	return func() {
		file.Sync()
		file.Close()
		w.cfg.FS.SyncDir(tapeFolder(t.id))
	}, nil
}

// tidy deletes the tapes that owe nothing, and takes from the others' notes the losses that this exit reports.
func (w *writer) tidy() {
	w.mu.Lock()
	unsaved, unmoved := slices.Clone(w.unsaved), slices.Clone(w.unmoved)
	w.mu.Unlock()
	for c := range w.drafts {
		w.abandon(c)
	}
	if folder, err := w.cfg.Folder(); err != nil || folder != w.folder {
		return
	}
	for _, c := range unmoved {
		w.leaveOut(c)
	}
	for _, c := range unsaved {
		if file, err := readSecond(w.cfg.FS, secondFile(c.ID)); err == nil && len(file.chunk) == 0 {
			w.cfg.FS.Remove(secondFile(c.ID))
		}
	}
	for _, t := range w.tapes {
		w.mu.Lock()
		n := t.note
		w.mu.Unlock()
		names, err := w.cfg.FS.ReadDir(tapeFolder(t.id))
		if err == nil && !t.unread && len(n.Saved) == 0 && !slices.ContainsFunc(names, func(name string) bool { return name != noteName }) {
			w.cfg.FS.Remove(noteFile(t.id))
			w.cfg.FS.Remove(tapeFolder(t.id))
			continue
		}
		n.Missing = Loss{}
		if sync, _ := w.writeNote(t, n); sync != nil {
			sync()
		}
	}
}
