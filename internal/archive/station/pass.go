package station

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
)

const (
	// maxSending shelves have bytes still to leave the station. Each moves only
	// as fast as its three keepers pass pieces on, so one alone fills no uplink.
	maxSending = 12
	// maxPlacing shelves are under way, and maxBatches entries.
	maxPlacing = 24
	maxBatches = 48

	commitGrace = 500 * time.Millisecond
)

// addPass is one pass over the files that are ready. One goroutine reads them
// in order, a shelf at a time, and each shelf leaves as soon as it is hashed.
type addPass struct {
	*adder
	sending, placing chan struct{}
	incomplete       atomic.Bool
	kept             atomic.Int64 // see maxKeptBytes
}

// pass reports whether all the files were archived. It fails, and stops, on
// trouble with the archive; trouble with a file costs only that file.
func (s *adder) pass(ctx context.Context, files []file) (complete bool, err error) {
	p := &addPass{adder: s, sending: make(chan struct{}, maxSending), placing: make(chan struct{}, maxPlacing)}
	all := p.relist(ctx, batches(files))
	s.unsent.Store(0)
	for _, b := range all {
		s.total.Add(b.size)
		s.unsent.Add(max(1, (b.size+store.MaxBytes-1)/store.MaxBytes))
	}
	group, passCtx := task.WithGroup(ctx)
	group.SetLimit(maxBatches)
	for _, b := range all {
		finish := p.begin(passCtx, b)
		group.Try(func() error { return p.settle(b, finish()) })
	}
	if err = group.Wait(); ctx.Err() != nil {
		err = ctx.Err()
	} else if err != nil && s.Watch {
		s.waiting(err)
	}
	return err == nil && !p.incomplete.Load(), err
}

// settle handles a batch's failure. It returns the error only if the archive is at fault, and not one of
// the files.
func (p *addPass) settle(b fileBatch, err error) error {
	if err == nil {
		return nil
	}
	p.incomplete.Store(true)
	p.doubt(b.files)
	blamed, oneFile := errors.AsType[fileError](err)
	_, source := errors.AsType[upload.SourceError](err)
	switch {
	case oneFile && !errors.Is(err, errChanged):
		p.fail(blamed.file, blamed.error)
	case oneFile || source:
		// The next scan finds the new version. This is for bytes that differ
		// from one reading to the next with no other sign, as from a bad drive.
		if slices.ContainsFunc(b.files, func(f file) bool { return f.unchanged() != nil }) {
			return nil
		}
		for _, f := range b.files {
			p.mu.Lock()
			p.rereads[f]++
			hopeless := p.rereads[f] >= maxRereads
			p.mu.Unlock()
			if hopeless {
				p.fail(f, errChanged)
			}
		}
	default:
		return err
	}
	return nil
}

// begin hashes a batch and starts its shelves. It returns the function that
// waits for them and has the origin archive the files.
func (p *addPass) begin(ctx context.Context, b fileBatch) (finish func() error) {
	sums := make([]hash.Hash, len(b.files))
	for i := range sums {
		sums[i] = sha256.New()
	}
	var pending []*upload.PendingShelf
	var saved []int64
	var sent atomic.Int64
	shelves, shelfCtx := task.WithGroup(ctx)
	for from := int64(0); from == 0 || from < b.size; from += store.MaxBytes {
		if !takeSlot(shelfCtx, p.placing) {
			break
		}
		if !takeSlot(shelfCtx, p.sending) {
			<-p.placing
			break
		}
		out := sync.OnceFunc(func() { <-p.sending })
		var load *upload.PendingShelf
		shelf, err := p.shelve(ctx, b, from, sums)
		if err == nil {
			load = p.pendingShelf(shelf, p.tracker(shelf, &sent, out))
			pending, saved = append(pending, load), append(saved, shelf.saved...)
		}
		shelves.Try(func() error {
			defer func() { out(); <-p.placing }()
			if err != nil {
				return err
			}
			defer shelf.release()
			if err := p.depositor.Place(shelfCtx, load); err != nil {
				return err
			}
			load.Progress(load.Manifest.Size())
			return nil
		})
		if err != nil {
			break
		}
	}
	return func() error {
		err := errors.Join(shelves.Wait(), ctx.Err())
		if err == nil {
			err = p.commit(ctx, b, sums, saved, pending)
		}
		if err != nil {
			p.total.Add(-b.size)
			p.sent.Add(-sent.Load())
		}
		return err
	}
}

func takeSlot(ctx context.Context, slots chan struct{}) bool {
	if !task.Send(ctx, slots, struct{}{}) {
		return false
	}
	if ctx.Err() != nil {
		<-slots
		return false
	}
	return true
}

// tracker returns a Progress function that counts one shelf's bytes as sent. It calls out once all have
// been.
func (p *addPass) tracker(s *shelf, batchSent *atomic.Int64, out func()) func(int64) {
	var last int64
	whole := sync.OnceFunc(func() {
		if out(); p.unsent.Add(-1) == 0 {
			p.measure("sent")
		}
	})
	return func(stored int64) {
		bytes := s.size
		if stored < s.manifest.Size() {
			bytes = stored * s.size / s.manifest.Size()
		}
		p.sent.Add(bytes - last)
		batchSent.Add(bytes - last)
		if last = bytes; bytes == s.size {
			whole()
		}
	}
}

func (p *addPass) pendingShelf(s *shelf, progress func(int64)) *upload.PendingShelf {
	id := s.manifest.ID()
	return &upload.PendingShelf{
		Manifest: s.manifest, Read: s.readPiece, Prefer: p.placed.before[id], Waiting: p.waiting, Pacer: p.pacer, Progress: progress,
		Begun: func(k *placement.Keeper) { p.placed.add(id, k) },
	}
}

func (p *addPass) commit(ctx context.Context, b fileBatch, sums []hash.Hash, saved []int64, pending []*upload.PendingShelf) error {
	var files []catalogue.File
	for i, f := range b.files {
		at := f.listedTime()
		if err := f.unchanged(); err != nil {
			return fileError{f, err}
		}
		files = append(files, catalogue.File{Name: f.name, Size: f.size, Time: at, Hash: [sha256.Size]byte(sums[i].Sum(nil))})
	}
	// An interruption gives the origin's answer a moment to come, since it may have archived the files already.
	commitCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer task.AfterFunc(ctx, func() { task.Sleep(commitCtx, commitGrace); cancel() })()
	entry := p.newEntry(files)
	if slices.Max(saved) > 0 {
		entry.Saved = saved
	}
	reply, err := p.depositor.Commit(commitCtx, entry, pending)
	if err != nil {
		return err
	}
	var holders [][]*placement.Keeper
	for _, l := range pending {
		holders = append(holders, l.Holders())
	}
	return p.conclude(b, &entry, reply, holders)
}

// conclude reports what the origin has done with a batch's entry. holders are those of each shelf.
func (p *addPass) conclude(b fileBatch, entry *catalogue.Entry, reply rpc.RegisterReply, holders [][]*placement.Keeper) error {
	if reply.Entry == nil {
		p.incomplete.Store(true) // the next pass sends the batch without the files that the origin has refused
	} else if err := p.record(reply, entry); err != nil {
		return err
	} else {
		for _, keepers := range holders {
			p.holders.note(keepers)
		}
		p.untrusted.CompareAndSwap(false, !reply.NeedsTrusted)
	}
	for i, f := range b.files {
		if slices.Contains(reply.Replaced, i) {
			p.fail(f, errUndoesCorrection)
			p.mu.Lock()
			p.replaced[f] = true
			p.mu.Unlock()
			continue
		}
		withdrawn := slices.Contains(reply.Withdrawn, i)
		if withdrawn {
			p.trouble(f.source(), "skipped", client.ErrWithdrawn)
		}
		p.mu.Lock()
		if p.read[f] = versionOf(&entry.Files[i]); withdrawn {
			p.withdrawn[p.read[f]] = true
			delete(p.left, f)
		} else if reply.Entry != nil {
			p.report(f)
		}
		p.mu.Unlock()
	}
	return nil
}
