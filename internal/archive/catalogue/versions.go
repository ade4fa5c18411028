package catalogue

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
)

// A name can have several versions, and the one that was added last is the newest. Clocks cannot show
// which that is, so an entry says which earlier ones were known when it was signed. If two runs of the
// origin each added a version without knowing the other's, the order is unknown, and readers must say so.

// MaxFollows is the most runs that an entry names in Follows.
const MaxFollows = 256

// Stamp places an entry among those of its telescope. Within one run, a higher Added was added later.
type Stamp struct {
	_     struct{} `cbor:",toarray"`
	Run   RunID
	Added int64
}

// Stamp is the place of an entry that was read from its signed form.
func (e *Entry) Stamp() Stamp { return Stamp{Run: e.run, Added: e.Added} }

// Follow notes, in an entry that is yet to be signed, that it comes after the entry with this stamp.
func (e *Entry) Follow(earlier Stamp) {
	e.Added = max(e.Added, earlier.Added)
	if i := slices.IndexFunc(e.Follows, func(s Stamp) bool { return s.Run == earlier.Run }); i >= 0 {
		e.Follows[i].Added = max(e.Follows[i].Added, earlier.Added)
	} else {
		e.Follows = append(e.Follows, earlier)
	}
	slices.SortFunc(e.Follows, func(a, b Stamp) int { return cmp.Or(cmp.Compare(b.Added, a.Added), cmp.Compare(a.Run, b.Run)) })
	e.Follows = e.Follows[:min(len(e.Follows), MaxFollows)]
}

// NewestFirst compares two versions of one name. It agrees with their order wherever that is known, and
// otherwise goes by the clocks. An entry of an earlier format is older than one of a later format. Those of
// version 1 do not say when they were added, so the file's time decides among them.
func NewestFirst(a, b Item) int {
	return cmp.Or(
		cmp.Compare(a.Entry.formatsAgo, b.Entry.formatsAgo), cmp.Compare(b.Entry.Added, a.Entry.Added),
		cmp.Compare(b.Time, a.Time), bytes.Compare(a.Hash[:], b.Hash[:]))
}

// Order sorts by telescope, chunks by number and files by name, with the newest version of a name first.
// Of repeats of one name and content it keeps the newest. It sets OrderUnknown, and reuses the slice.
func Order(items []Item) []Item {
	byName := func(a, b Item) int {
		return cmp.Or(strings.Compare(a.Entry.Telescope, b.Entry.Telescope), cmp.Compare(a.Seq, b.Seq), strings.Compare(a.Name, b.Name))
	}
	slices.SortFunc(items, func(a, b Item) int {
		if order := byName(a, b); order != 0 {
			return order
		}
		return NewestFirst(a, b)
	})
	kept := items[:0]
	for len(items) > 0 {
		count := 1
		for count < len(items) && byName(items[0], items[count]) == 0 {
			count++
		}
		kept, items = append(kept, distinctVersions(items[:count])...), items[count:]
	}
	return kept
}

// distinctVersions takes the versions of one name, newest first, and keeps the first of each content.
func distinctVersions(versions []Item) []Item {
	if len(versions) == 1 {
		return versions
	}
	rivals := mayBeNewest(versions)
	kept := versions[:0]
	for _, it := range versions {
		if !slices.ContainsFunc(kept, func(other Item) bool { return other.Hash == it.Hash }) {
			it.OrderUnknown = len(rivals) > 1 && rivals[it.Hash]
			kept = append(kept, it)
		}
	}
	return kept
}

// mayBeNewest returns the contents of those versions that no other is known to follow.
func mayBeNewest(newestFirst []Item) map[[32]byte]bool {
	rivals, passed := map[[32]byte]bool{}, map[RunID]int64{}
	for i, it := range newestFirst {
		e := it.Entry
		upTo, known := passed[e.run]
		// An earlier call may have dropped the repeat that made the order unknown, so its mark stays.
		if i == 0 || it.OrderUnknown || e.formatsAgo == 0 && (!known || e.Added > upTo) {
			rivals[it.Hash] = true
		}
		for _, s := range append([]Stamp{e.Stamp()}, e.Follows...) {
			passed[s.Run] = max(passed[s.Run], s.Added)
		}
	}
	return rivals
}
