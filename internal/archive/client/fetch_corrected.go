package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/task"
)

// maxAskedByName files are looked up again by their names. For more, all that
// match the rest of the filter are read.
const maxAskedByName = 256

// Search is index.Search, but leaves out each file that matches the filter's
// times only by a time that a later entry has corrected. That entry does not
// match the filter, so finding it takes a second search.
func Search(ctx context.Context, index Searcher, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	coverage, err := searchCorrected(ctx, index, filter, use)
	coverage.ReadAt = task.Of(ctx).Wall()
	return coverage, err
}

func searchCorrected(ctx context.Context, index Searcher, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	if filter.From == 0 && filter.To == 0 {
		return index.Search(ctx, filter, use)
	}
	type match struct {
		signed catalogue.Signed
		items  []catalogue.Item
	}
	var matches []match
	var paths []string
	coverage, err := index.Search(ctx, filter, func(signed catalogue.Signed, items []catalogue.Item) {
		if items[0].Entry.Telescope == catalogue.Stream { // a chunk's time is never corrected
			use(signed, items)
			return
		}
		matches = append(matches, match{signed, items})
		for _, it := range items {
			paths = append(paths, it.Path())
		}
	})
	if len(matches) == 0 || err != nil && !errors.Is(err, ErrMayBeShort) {
		return coverage, err
	}

	filter.From, filter.To, filter.NoStream = 0, 0, true
	if len(paths) <= maxAskedByName {
		filter.Wanted = paths
	}
	type content struct {
		path string
		hash [sha256.Size]byte
	}
	newest := map[content]catalogue.Item{}
	again, errAgain := index.Search(ctx, filter, func(_ catalogue.Signed, items []catalogue.Item) {
		for _, it := range items {
			if other, ok := newest[content{it.Path(), it.Hash}]; !ok || catalogue.NewestFirst(it, other) < 0 {
				newest[content{it.Path(), it.Hash}] = it
			}
		}
	})
	for _, m := range matches {
		items := slices.DeleteFunc(m.items, func(it catalogue.Item) bool {
			other, ok := newest[content{it.Path(), it.Hash}]
			return ok && other.Time != it.Time && catalogue.NewestFirst(other, it) < 0
		})
		if len(items) > 0 {
			use(m.signed, items)
		}
	}
	return coverage.Within(again), cmp.Or(errAgain, err)
}
