package registrar

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
)

// An origin is a debtor like any sender. It owes the files in its data folder that may be part of the show, and that the archive lacks.
// That debt is in the same list as the others, so the other origin and the keepers know of it too.

// ownDebtor stands for the telescope in such a debt. No telescope has a control character in its name.
const ownDebtor = "\torigin"

// Leftovers is what the origin's process keeps outside the archive's folder.
type Leftovers struct {
	// Folder tells this data folder from the other origin's, and is not zero.
	Folder uint64
	// Count returns how many files are owed, unless the disk has yet to tell. It must not block.
	Count func() (files int, known bool)
}

// ownWords gives this origin's words on its debt their order.
type ownWords struct {
	mu     sync.Mutex
	serial int64
	owes   bool // by the last word
}

// noteOwnDebt gives this origin's word, which answers for its earlier runs on the same folder too.
func (r *Registrar) noteOwnDebt() {
	feed := r.stream.feed
	if feed.Leftovers.Count == nil {
		return
	}
	r.ownWords.mu.Lock()
	defer r.ownWords.mu.Unlock()
	files, known := feed.Leftovers.Count()
	aside, counted := feed.unsigned.owed()
	word := rpc.Debt{Telescope: ownDebtor, Run: uint64(r.checkpointer.runID()), Folder: feed.Leftovers.Folder, Left: int64(files) + aside}
	if word.Left == 0 {
		word.State = rpc.Settled
	}
	if word.Left > 0 || known && counted {
		r.ownWords.serial++
		word.Serial = r.ownWords.serial
		r.HearSender(word)
		if owes := word.Left > 0; owes != r.ownWords.owes {
			r.ownWords.owes = owes
			r.checkpointer.sign() // export goes by its note
		}
	}
}

// AddFile archives one file of at most store.MaxBytes from memory. It gives up once it has made no progress for the timeout.
// An origin that stands by has the other sign it.
func (r *Registrar) AddFile(ctx context.Context, telescope, name string, at time.Time, data []byte, timeout time.Duration) error {
	depositor := r.Depositor(timeout)
	registerHere := depositor.Register
	depositor.Register = func(ctx context.Context, e *catalogue.Entry) (rpc.RegisterReply, error) {
		if other, _, inTouch := r.other(); inTouch && r.Mux.Standby.Load() {
			return rpc.RegisterForOther.Call(ctx, r.Endpoint, other, *e)
		}
		return registerHere(ctx, e)
	}
	load := &upload.PendingShelf{Manifest: store.Describe(data), Read: upload.BytesSource(data)}
	if err := depositor.Place(ctx, load); err != nil {
		return err
	}
	file := catalogue.File{Name: name, Size: int64(len(data)), Time: catalogue.Nanos(at), Hash: sha256.Sum256(data)}
	reply, err := depositor.Commit(ctx, catalogue.Entry{Telescope: telescope, Files: []catalogue.File{file}}, []*upload.PendingShelf{load})
	if err == nil && reply.Entry == nil {
		return errors.New("the operator has withdrawn or replaced that file")
	}
	return err
}

func (r *Registrar) answerRegisterForOther(ctx context.Context, _ rpc.Contact, e catalogue.Entry) (rpc.RegisterReply, error) {
	return r.Depositor(0).Register(ctx, &e)
}
