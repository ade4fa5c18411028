package registrar

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
)

// maxAdded caps what a clock or a station says, so that counting on from it cannot overflow.
const maxAdded = 1 << 62

// errPlacePassed says that the origin has learnt of a later entry since it gave the place. The request may be an old one, which its station has given up.
var errPlacePassed = errors.New("the entry's place has been passed")

// versions gives entries of files their Added and Follows, which order the versions of a name.
type versions struct {
	mu     sync.Mutex
	read   catalogue.Heads                      // how far the catalogue has been read into the fields below
	latest map[string]map[catalogue.RunID]int64 // the highest Added, by telescope and run
	// byPath has the stamps of the versions that no later one is known to follow, by a hash of their path.
	// A collision only costs a spare entry.
	byPath map[uint64][]catalogue.Stamp
	// repeatedAt has the places at which paths were added again with no new Added. An earlier place must not come between.
	repeatedAt map[uint64]int64
}

// assign sets e.Added and e.Follows, which come in with what the station knows. A station can thus affect
// only its own telescope's order.
//
// A repeat of an entry of this run keeps that entry's place, unless another version of one of its names has
// become known since. A repeat of another run's entry gets a new place: that run may have gone on to a
// version which this one has never heard of.
//
// A place from reserve, unless it is zero, becomes the entry's Added.
func (v *versions) assign(c *catalogue.Catalogue, e *catalogue.Entry, place int64, run catalogue.RunID, now time.Time) error {
	if e.Telescope == catalogue.Stream {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.readOtherRuns(c, run); err != nil {
		return err
	}
	given := slices.DeleteFunc(slices.Clone(e.Follows), func(s catalogue.Stamp) bool { return s.Run == run })
	if _, old := c.Find(e.Shelves[0].ID); old != nil && old.Stamp().Run == run && v.repeats(e, given, old) {
		e.Added, e.Follows = old.Added, old.Follows
		if place == 0 || place > v.latest[e.Telescope][run] {
			place = v.latest[e.Telescope][run] + 1
		}
		for _, it := range e.Items() {
			v.repeatedAt[pathHash(it)] = max(v.repeatedAt[pathHash(it)], place)
		}
		return nil
	}
	e.Added = min(max(e.Added, catalogue.Nanos(now)), maxAdded)
	for i := range given {
		given[i].Added = min(given[i].Added, maxAdded)
	}
	var replaced, others []catalogue.Stamp
	for _, it := range e.Items() {
		replaced = append(replaced, v.byPath[pathHash(it)]...)
	}
	for other, added := range v.latest[e.Telescope] {
		if e.Added = max(e.Added, added); len(replaced) > 0 {
			others = append(others, catalogue.Stamp{Run: other, Added: added})
		}
	}
	// An entry has room for only so many runs, so those with a version that it replaces go first.
	e.Follows = nil
	for _, stamps := range [][]catalogue.Stamp{replaced, given, others} {
		slices.SortFunc(stamps, func(a, b catalogue.Stamp) int {
			return cmp.Or(cmp.Compare(b.Added, a.Added), cmp.Compare(a.Run, b.Run))
		})
		for _, s := range stamps {
			e.Added = max(e.Added, s.Added)
			if s.Run != run && (len(e.Follows) < catalogue.MaxFollows || slices.ContainsFunc(e.Follows, func(f catalogue.Stamp) bool { return f.Run == s.Run })) {
				e.Follow(s)
			}
		}
	}
	if e.Added++; place != 0 {
		// A place above all that this run has given is forged.
		repeatedSince := func(it catalogue.Item) bool { return v.repeatedAt[pathHash(it)] > place }
		if place > v.latest[e.Telescope][run] || slices.ContainsFunc(e.Items(), repeatedSince) ||
			slices.ContainsFunc(e.Follows, func(s catalogue.Stamp) bool { return s.Added >= place }) {
			return errPlacePassed
		}
		e.Added = place
	}
	v.note(run, e.Items())
	return nil
}

// reserve returns a place after all that the origin and the entry know of, and before any that is given later.
func (v *versions) reserve(c *catalogue.Catalogue, e *catalogue.Entry, run catalogue.RunID, now time.Time) (catalogue.Stamp, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.readOtherRuns(c, run); err != nil {
		return catalogue.Stamp{}, err
	}
	last := max(e.Added, catalogue.Nanos(now))
	for _, s := range e.Follows {
		last = max(last, s.Added)
	}
	last = min(last, maxAdded)
	for _, added := range v.latest[e.Telescope] {
		last = max(last, added)
	}
	v.raise(e.Telescope, run, last+1)
	return catalogue.Stamp{Run: run, Added: last + 1}, nil
}

func (v *versions) raise(telescope string, run catalogue.RunID, added int64) {
	if v.latest == nil {
		v.latest, v.byPath, v.repeatedAt = map[string]map[catalogue.RunID]int64{}, map[uint64][]catalogue.Stamp{}, map[uint64]int64{}
	}
	if v.latest[telescope] == nil {
		v.latest[telescope] = map[catalogue.RunID]int64{}
	}
	v.latest[telescope][run] = max(v.latest[telescope][run], added)
}

// readOtherRuns notes the entries that keepers have brought since the last call.
func (v *versions) readOtherRuns(c *catalogue.Catalogue, run catalogue.RunID) error {
	heads := c.Heads()
	files, _ := catalogue.Filter{NoStream: true}.Matcher()
	err := c.Search(v.read, files, func(signed catalogue.Signed, items []catalogue.Item) bool {
		if other := archived.RunOf(signed.Position().Run); other != run {
			v.note(other, items)
		}
		return true
	})
	if err != nil {
		return fmt.Errorf("the origin cannot read its catalogue: %w", err)
	}
	v.read = heads
	return nil
}

// repeats reports whether old already says all that e would. given are the stamps that e must follow.
func (v *versions) repeats(e *catalogue.Entry, given []catalogue.Stamp, old *catalogue.Entry) bool {
	hasRival := func(it catalogue.Item) bool {
		return !slices.Equal(v.byPath[pathHash(it)], []catalogue.Stamp{old.Stamp()})
	}
	return old.Telescope == e.Telescope && slices.Equal(old.Files, e.Files) && !slices.ContainsFunc(old.Items(), hasRival) &&
		!slices.ContainsFunc(given, func(s catalogue.Stamp) bool { return !follows(old, s) })
}

// follows reports whether an entry says that it comes after another run's entry with this stamp.
func follows(e *catalogue.Entry, s catalogue.Stamp) bool {
	return slices.ContainsFunc(e.Follows, func(f catalogue.Stamp) bool { return f.Run == s.Run && f.Added >= s.Added })
}

func (v *versions) note(run catalogue.RunID, items []catalogue.Item) {
	for _, it := range items {
		e := it.Entry
		v.raise(e.Telescope, run, e.Added)
		own, path := catalogue.Stamp{Run: run, Added: e.Added}, pathHash(it)
		rivals := slices.DeleteFunc(v.byPath[path], func(s catalogue.Stamp) bool {
			if s.Run == run {
				own.Added = max(own.Added, s.Added)
			}
			return s.Run == run || follows(e, s)
		})
		v.byPath[path] = append(rivals, own)
	}
}

func pathHash(it catalogue.Item) uint64 {
	sum := fnv.New64a()
	sum.Write([]byte(it.Path()))
	return sum.Sum64()
}
