package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"umbra/internal/archive/catalogue"
)

// A file that is added again may be packed into another shelf, on other keepers. Lists show only its
// newest entry, but the copies of every entry count, so whatever finds too few looks for the others.

// Repeats returns, for each file among the items, the other places at which the archive has its name and bytes.
// Each differs from the item only in its Entry, Offset and Saved. A search that fails finds none.
func (f *Fetcher) Repeats(ctx context.Context, items []catalogue.Item) [][]catalogue.Item {
	repeats, places := make([][]catalogue.Item, len(items)), map[[sha256.Size]byte][]int{}
	var sums []string
	for i, it := range items {
		if it.Entry.Telescope == catalogue.Stream || f.Index == nil {
			continue
		} else if places[it.Hash] = append(places[it.Hash], i); len(places[it.Hash]) == 1 {
			sums = append(sums, hex.EncodeToString(it.Hash[:]))
		}
	}
	note := func(found catalogue.Item) {
		samePlace := func(it catalogue.Item) bool {
			return it.Offset == found.Offset && slices.EqualFunc(it.Entry.Shelves, found.Entry.Shelves, func(a, b catalogue.Shelf) bool { return a.ID == b.ID })
		}
		// Another telescope's claim to the same SHA-256 is not believed, since a part of a file cannot be checked against it.
		for _, i := range places[found.Hash] {
			if it := items[i]; found.Path() == it.Path() && found.Size == it.Size && !samePlace(it) && !slices.ContainsFunc(repeats[i], samePlace) {
				it.Entry, it.Offset, it.Saved = found.Entry, found.Offset, found.Saved
				repeats[i] = append(repeats[i], it)
			}
		}
	}
	for wanted := range slices.Chunk(sums, catalogue.MaxWanted) {
		f.Index.Search(ctx, catalogue.Filter{Wanted: wanted, NoStream: true}, func(_ catalogue.Signed, found []catalogue.Item) {
			for _, it := range found {
				note(it)
			}
		})
	}
	return repeats
}

// BestOfRepeats replaces each item that is not good enough with the repeat of it that is best, if that is better.
// rate gives each of a list of items a score.
func (f *Fetcher) BestOfRepeats(ctx context.Context, items []catalogue.Item, enough int, rate func([]catalogue.Item) []int) []catalogue.Item {
	best, scores := slices.Clone(items), rate(items)
	var places []int
	var poor []catalogue.Item
	for i, it := range items {
		if scores[i] < enough {
			places, poor = append(places, i), append(poor, it)
		}
	}
	repeats := f.Repeats(ctx, poor)
	others := slices.Concat(repeats...)
	if len(others) == 0 {
		return best
	}
	otherScores := rate(others)
	for n, i := range places {
		for _, repeat := range repeats[n] {
			if otherScores[0] > scores[i] {
				best[i], scores[i] = repeat, otherScores[0]
			}
			otherScores = otherScores[1:]
		}
	}
	return best
}
