package registrar

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
)

// signer is the part of a Registrar that gives each entry its position in a log.
type signer struct {
	versions versions
	signing  sync.Mutex
	closing  atomic.Bool // set under signing, until Close has signed its record
	// next is where the next entry of files, and of chunks, goes. They have a
	// log each, so that a chunk's entry never waits behind a heap of files.
	next [2]catalogue.Position
	// records counts those in the log of chunks, which they share. Each has its number, so a reader can tell that it has all.
	records int64
}

// sign returns the entry for these files. It is in the origin's own catalogue, but only
// keepers make it durable: the origin's disk may take it later, or never.
func (r *Registrar) sign(e *catalogue.Entry, place int64, holders [][]*placement.Keeper) (catalogue.Signed, error) {
	if err := r.versions.assign(r.Catalogue, e, place, r.checkpointer.runID(), r.Env.Wall()); err != nil {
		return nil, err
	}
	r.signing.Lock()
	defer r.signing.Unlock()
	changesList := func(f catalogue.File) bool { return !e.IsRecord() || !OutlastsClosing(f) }
	if r.Closed() && !e.IsPermanent() && slices.ContainsFunc(e.Files, changesList) {
		return nil, ErrClosed
	}
	for i := range e.Shelves {
		e.Shelves[i].Holders = asHolders(holders[i])
	}
	if signed, old := r.Catalogue.Find(e.Shelves[0].ID); old != nil && old.Added == e.Added && (e.Added == 0 || old.Stamp().Run == r.checkpointer.runID()) &&
		old.Telescope == e.Telescope && slices.Equal(old.Files, e.Files) && slices.Equal(old.Saved, e.Saved) && slices.EqualFunc(old.Shelves, e.Shelves, namesHolders) {
		return signed, nil
	}
	// A position must never be signed twice. So each start begins a log under a
	// new name, and so does any doubt about what the last one holds.
	next := &r.next[0]
	if e.Telescope == catalogue.Stream {
		next = &r.next[1]
	}
	if next.Run == 0 || r.Catalogue.Heads()[next.Run] != next.Index {
		*next = catalogue.Position{Run: r.checkpointer.newLog()}
	}
	if next == &r.next[1] && next.Index == 0 {
		r.records = 0
	}
	if e.IsRecord() {
		e.Added = r.records + 1
	}
	signed := catalogue.Sign(r.Key, *next, e)
	if !e.IsRecord() {
		r.unannounced.add(*next, e, r.Catalogue.Repeats(e))
		r.markSigning(e)
	}
	// If this fails the entry has reached nobody, so its position is still free.
	added, err := r.Catalogue.Append([]catalogue.Signed{signed})
	if err != nil || len(added) == 0 {
		return nil, fmt.Errorf("%w: %v", store.ErrDisk, err)
	}
	if e.IsRecord() && e.IsPermanent() { // it holds at this origin from now on
		r.rememberEntry(*next)
	}
	if next.Index++; e.IsRecord() {
		r.records++
	}
	return signed, nil
}

// namesHolders reports whether an old entry's shelf is the same as a new one, and names all its holders.
// Only a keeper that an entry names is bound to keep its copy.
func namesHolders(old, now catalogue.Shelf) bool {
	return old.ID == now.ID && old.Size == now.Size && !slices.ContainsFunc(now.Holders, func(h catalogue.Holder) bool {
		return !slices.ContainsFunc(old.Holders, func(named catalogue.Holder) bool { return named.Key == h.Key })
	})
}
