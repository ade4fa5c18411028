package registrar

import (
	"fmt"
	"hash/fnv"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/shelf"
)

// versions gives entries of files their Added, so that the version of a name
// that was added last is the newest.
type versions struct {
	mu     sync.Mutex
	read   catalogue.Heads  // how far the catalogue has been read into the fields below
	latest int64            // the highest Added of all
	byPath map[uint64]int64 // the highest Added, by a hash of the path; a collision only costs a spare entry
}

// assign sets e.Added. A repeat of an entry keeps that entry's number, unless one
// of its names has had another version since. Any other entry gets the time, or
// more if the clock is behind an entry that the origin knows.
func (v *versions) assign(c *catalogue.Catalogue, e *catalogue.Entry, now time.Time) error {
	if e.Telescope == catalogue.Stream {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	// Keepers may have brought entries of earlier runs since the last call.
	heads := c.Heads()
	files, _ := catalogue.Filter{NoStream: true}.Matcher()
	if err := c.Search(v.read, files, func(_ catalogue.Signed, items []catalogue.Item) bool { v.note(items); return true }); err != nil {
		return fmt.Errorf("%w: %w", shelf.ErrDisk, err)
	}
	v.read = heads
	if _, old := c.Find(e.Shelves[0].ID); old != nil && old.Added != 0 && old.Telescope == e.Telescope && slices.Equal(old.Files, e.Files) &&
		!slices.ContainsFunc(old.Items(), func(it catalogue.Item) bool { return v.byPath[pathHash(it)] > old.Added }) {
		e.Added = old.Added
		return nil
	}
	e.Added = max(catalogue.Nanos(now), v.latest+1)
	v.note(e.Items())
	return nil
}

func (v *versions) note(items []catalogue.Item) {
	if v.byPath == nil {
		v.byPath = map[uint64]int64{}
	}
	for _, it := range items {
		path := pathHash(it)
		v.latest, v.byPath[path] = max(v.latest, it.Entry.Added), max(v.byPath[path], it.Entry.Added)
	}
}

func pathHash(it catalogue.Item) uint64 {
	sum := fnv.New64a()
	sum.Write([]byte(it.Path()))
	return sum.Sum64()
}
