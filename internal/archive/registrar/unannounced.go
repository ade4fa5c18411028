package registrar

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
)

// unannounced holds the entries that are in the origin's catalogue, but not yet
// on three hosts. Their items do not count as archived, until that entry or a repeat with other holders is announced.
type unannounced struct {
	mu      sync.Mutex
	entries map[entryKey]signedAt
	// tries has where each of them and its repeats are in the logs, until one is finished.
	tries map[entryKey][]catalogue.Position
}

// entryKey is the same for an entry and its repeats.
type entryKey struct {
	shelf           store.ID
	telescope, name string
}

func keyOf(e *catalogue.Entry) entryKey {
	return entryKey{e.Shelves[0].ID, e.Telescope, e.Files[0].Name}
}

type signedAt struct {
	*catalogue.Entry
	at catalogue.Position
	// repeat says that the catalogue had its items already, and no unannounced entry of this origin's accounts for them.
	repeat bool
}

// add takes an entry before the catalogue does. repeat says that the catalogue lists its items already.
func (u *unannounced) add(at catalogue.Position, e *catalogue.Entry, repeat bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.entries == nil {
		u.entries, u.tries = map[entryKey]signedAt{}, map[entryKey][]catalogue.Position{}
	}
	if tries := u.tries[keyOf(e)]; !slices.Contains(tries, at) {
		u.tries[keyOf(e)] = append(tries, at)
	}
	if _, known := u.entries[keyOf(e)]; !known || !repeat {
		u.entries[keyOf(e)] = signedAt{e, at, repeat}
	}
}

// has reports whether an entry or a repeat of it is unannounced.
func (u *unannounced) has(e *catalogue.Entry) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.entries[keyOf(e)].Entry != nil
}

// counts reports whether subtractFrom leaves out an entry's items.
func (u *unannounced) counts(e *catalogue.Entry) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	own, known := u.entries[keyOf(e)]
	return known && !own.repeat
}

func (u *unannounced) remove(e *catalogue.Entry) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.entries, keyOf(e))
	delete(u.tries, keyOf(e))
}

// finish notes that an entry is archived, ahead of the checkpoint that says so.
func (u *unannounced) finish(e *catalogue.Entry) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.tries, keyOf(e))
}

// maxUnfinished keeps a checkpoint small. It is several times the entries that are deposited at once.
const maxUnfinished = 256

// unfinished returns the entries for a checkpoint to name.
func (u *unannounced) unfinished() archived.Indexes {
	u.mu.Lock()
	all := slices.Concat(slices.Collect(maps.Values(u.tries))...)
	u.mu.Unlock()
	slices.SortFunc(all, comparePositions)
	all = slices.Compact(all)
	indexes := archived.Indexes{}
	for _, at := range all[:min(len(all), maxUnfinished)] {
		indexes[at.Run] = append(indexes[at.Run], at.Index)
	}
	return indexes
}

func comparePositions(a, b catalogue.Position) int {
	return cmp.Or(cmp.Compare(a.Run, b.Run), cmp.Compare(a.Index, b.Index))
}

// recallUnannounced finds the entries that an earlier run signed and did not live to announce. They are among the
// last of their logs, and their chunks are still in the spool.
func (r *Registrar) recallUnannounced() error {
	if waiting, _ := r.stream.spool.count(); waiting == 0 {
		return nil
	}
	from := r.Catalogue.Heads()
	for log, count := range from {
		from[log] = count - min(count, maxLive+maxRetried)
	}
	all, _ := catalogue.Filter{}.Matcher()
	return r.Catalogue.Search(from, all, func(signed catalogue.Signed, items []catalogue.Item) bool {
		if len(items) > 0 && items[0].Entry.Telescope == catalogue.Stream && r.stream.spool.holds(items[0].Name) {
			r.unannounced.add(signed.Position(), items[0].Entry, false)
		}
		return true
	})
}

func (u *unannounced) subtractFrom(c *catalogue.Catalogue) (chunks, files int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	totals, heads := c.Totals(), c.Heads()
	var held tally
	for _, e := range u.entries {
		if !e.repeat && e.at.Index < heads[e.at.Run] { // otherwise it is not in the catalogue yet
			held.add(e.Entry)
		}
	}
	return max(0, totals.Chunks-held.chunks), max(0, c.ListedFiles()-held.files)
}
