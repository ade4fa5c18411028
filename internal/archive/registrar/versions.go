package registrar

import (
	"fmt"
	"hash/fnv"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
)

// maxAdded caps what a clock or a station says, so that counting on from it cannot overflow.
const maxAdded = 1 << 62

// versions gives entries of files their Added, so that the version of a name
// that was added last is the newest.
type versions struct {
	mu     sync.Mutex
	read   catalogue.Heads  // how far the catalogue has been read into the fields below
	latest map[string]int64 // the highest Added, by telescope
	byPath map[uint64]int64 // the highest Added, by a hash of the path; a collision only costs a spare entry
}

// assign sets e.Added. A repeat of an entry keeps that entry's number, unless one
// of its names has had another version since. Any other entry gets the time, or
// more if the clock is behind an entry that the origin knows, or behind the e.Added
// that the station gave. A station can thus affect only its own telescope's order.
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
		return fmt.Errorf("the origin cannot read its catalogue: %w", err)
	}
	v.read = heads
	if _, old := c.Find(e.Shelves[0].ID); old != nil && old.Added >= max(e.Added, 1) && old.Telescope == e.Telescope && slices.Equal(old.Files, e.Files) &&
		!slices.ContainsFunc(old.Items(), func(it catalogue.Item) bool { return v.byPath[pathHash(it)] > old.Added }) {
		e.Added = old.Added
		return nil
	}
	e.Added = max(min(catalogue.Nanos(now), maxAdded), min(e.Added, maxAdded)+1, v.latest[e.Telescope]+1)
	v.note(e.Items())
	return nil
}

func (v *versions) note(items []catalogue.Item) {
	if v.byPath == nil {
		v.latest, v.byPath = map[string]int64{}, map[uint64]int64{}
	}
	for _, it := range items {
		telescope, path := it.Entry.Telescope, pathHash(it)
		v.latest[telescope] = max(v.latest[telescope], it.Entry.Added)
		v.byPath[path] = max(v.byPath[path], it.Entry.Added)
	}
}

func pathHash(it catalogue.Item) uint64 {
	sum := fnv.New64a()
	sum.Write([]byte(it.Path()))
	return sum.Sum64()
}
