package registrar

import (
	"context"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/base/task"
)

// A run can stop between signing an entry of files and calling them archived. No spool shows that, as it does for chunks.
// So for that time there is an empty file, which is named by signingPrefix and the entry's first shelf.
const signingPrefix = "signing-"

// signingMarkWait is the most that a slow disk delays the signing.
const signingMarkWait = 20 * time.Millisecond

func signingMark(e *catalogue.Entry) string { return signingPrefix + e.Shelves[0].ID.String() }

func (r *Registrar) markSigning(e *catalogue.Entry) {
	if e.Telescope != catalogue.Stream && r.unannounced.counts(e) {
		r.stream.spool.fs.Put(signingMark(e), nil, signingMarkWait) // it takes no room, so it cannot be refused
	}
}

func (r *Registrar) unmarkSigning(e *catalogue.Entry) {
	if e.Telescope != catalogue.Stream && r.unannounced.counts(e) {
		r.FS.Remove(signingMark(e))
	}
}

// recallInterrupted leaves the marked entries out of the count of archived files, and returns them.
func (r *Registrar) recallInterrupted() (found []signedAt) {
	names, _ := r.FS.ReadDir(".") // the catalogue has been read from the same disk
	for _, name := range names {
		var shelf store.ID
		text, isMark := strings.CutPrefix(strings.TrimSuffix(name, disk.TempSuffix), signingPrefix)
		if !isMark || shelf.UnmarshalText([]byte(text)) != nil {
			continue
		}
		signed, e := r.Catalogue.Find(shelf)
		if e != nil {
			r.unannounced.add(signed.Position(), e, false)
			r.markSigning(e)
			found = append(found, signedAt{Entry: e, at: signed.Position()})
		}
		if e == nil || name != signingMark(e) {
			r.FS.Remove(name)
		}
	}
	return found
}

// finishInterrupted asks their holders until each is archived, since its station may never come back.
func (r *Registrar) finishInterrupted(ctx context.Context) {
	for tries := 1; len(r.interrupted) > 0 && task.Sleep(ctx, min(time.Duration(tries)*r.Tick/3, recoveryTicks*r.Tick)); tries++ {
		r.interrupted = slices.DeleteFunc(r.interrupted, func(s signedAt) bool {
			return !r.unannounced.has(s.Entry) || r.concludeForOther(ctx, s.at)
		})
	}
}
