package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
)

var errHasNewer = errors.New("the archive has a newer version of it")

// SelectCurrent is Select that waits for a slow origin if the list is not current without it.
func (r *Remote) SelectCurrent(ctx context.Context, filter catalogue.Filter) (Selection, error) {
	found, err := Select(ctx, r, filter, nil)
	if err == nil && !found.Coverage.Current && r.OriginMayConfirm(ctx) {
		found, err = Select(ctx, r, filter, nil)
	}
	if err == nil && !found.Coverage.Current {
		err = ErrNotCurrent
	}
	return found, err
}

// ReplaceCheck returns a Download.CheckReplace for items that do not come from a current list. The file in an item's way
// may be its correction, so the check fails unless a current list shows that the item has none.
func (r *Remote) ReplaceCheck(ctx context.Context) func(catalogue.Item) error {
	var mu sync.Mutex
	var unknown error // is not waited for twice
	return func(it catalogue.Item) error {
		if it.IsChunk() || it.Standing == catalogue.Older {
			return nil // no other bytes ever have its name
		}
		mu.Lock()
		defer mu.Unlock()
		var versions Selection
		if unknown == nil {
			versions, unknown = r.SelectCurrent(ctx, catalogue.Filter{Wanted: []string{it.Path()}})
		}
		if unknown != nil {
			return fmt.Errorf("it may be a newer version, since %w", unknown)
		}
		if versions.outrank(it) {
			return errHasNewer
		}
		return nil
	}
}

// outrank reports whether another version has, or may have, an item's name. A withdrawn one can only if all are withdrawn.
func (s Selection) outrank(it catalogue.Item) bool {
	versions := slices.Concat(s.Items, s.Withdrawn)
	i := slices.IndexFunc(versions, func(v catalogue.Item) bool { return v.Path() == it.Path() })
	return i >= 0 && (versions[i].Hash != it.Hash || versions[i].OrderUnknown)
}

// CopiesIn yields each of the items that a Download has left in a folder, with the name that it has there.
func CopiesIn(root *os.Root, items []catalogue.Item) iter.Seq2[catalogue.Item, string] {
	return func(yield func(catalogue.Item, string) bool) {
		system := sync.OnceValue(func() string { return systemOf(root) })
		for _, it := range items {
			plain := plainName(system(), it)
			for _, name := range []string{filepath.FromSlash(plain), filepath.FromSlash(markedName(plain, it))} {
				if compare(root, name, it) == nil && !yield(it, name) {
					return
				}
			}
		}
	}
}
