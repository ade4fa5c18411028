package edition

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/net/identity"
)

// ErrUnknown says that no peer in reach lists an edition, or one of its files.
var ErrUnknown = errors.New("no keeper in reach lists it")

// Fetch finds an edition in the archive, and verifies it.
func Fetch(ctx context.Context, fetcher *client.Fetcher, id ID) (*Edition, error) {
	found, err := client.Select(ctx, fetcher.Index, catalogue.Filter{Wanted: []string{id.String()}, NoStream: true}, nil)
	items := slices.DeleteFunc(append(found.Items, found.Withdrawn...), func(it catalogue.Item) bool { return !MayBe(it) })
	if len(items) == 0 && err == nil && !found.Coverage.Current {
		err = fmt.Errorf("%w, and %w", ErrUnknown, client.ErrNotCurrent)
	}
	if len(items) == 0 {
		return nil, fmt.Errorf("the edition cannot be found: %w", cmp.Or(err, ErrUnknown))
	}
	return Read(ctx, fetcher, items[0])
}

// Read downloads an item that may be an edition, and verifies it.
func Read(ctx context.Context, fetcher *client.Fetcher, it catalogue.Item) (*Edition, error) {
	var file bytes.Buffer
	if err := fetcher.Copy(ctx, &file, it, nil); err != nil {
		return nil, fmt.Errorf("the edition's list cannot be fetched: %w", err)
	}
	e, err := Open(file.Bytes())
	if err == nil && identity.Key(e.Link.Key) != fetcher.Endpoint.Broadcast {
		return nil, ErrInvalid
	}
	return e, err
}

// Resolve finds the archive's entries for an edition's items, whatever has been added or withdrawn since.
// It gives found each entry as it was signed, and returns the items that can be fetched and the others.
func Resolve(ctx context.Context, index client.Searcher, items []catalogue.Item, found func(catalogue.Signed, *catalogue.Entry)) (listed, missing []catalogue.Item, err error) {
	type content struct {
		path string
		hash [sha256.Size]byte
	}
	filter, archived := catalogue.Filter{NoStream: true}, map[content]catalogue.Item{}
	for _, it := range items {
		archived[content{it.Path(), it.Hash}] = catalogue.Item{}
		if filter.NoStream = filter.NoStream && it.Entry.Telescope != catalogue.Stream; len(items) <= catalogue.MaxWanted {
			filter.Wanted = append(filter.Wanted, hex.EncodeToString(it.Hash[:]))
		}
	}
	if len(items) > 0 {
		_, err = index.Search(ctx, filter, func(signed catalogue.Signed, items []catalogue.Item) {
			for _, it := range items {
				key := content{it.Path(), it.Hash}
				if old, wanted := archived[key]; wanted && (old.File == nil || catalogue.NewestFirst(it, old) < 0) {
					if archived[key] = it; found != nil {
						found(signed, it.Entry)
					}
				}
			}
		})
	}
	if errors.Is(err, client.ErrMayBeShort) && ctx.Err() == nil {
		err = nil // the edition itself says what is missing
	}
	for _, it := range items {
		if real := archived[content{it.Path(), it.Hash}]; real.File == nil {
			missing = append(missing, it)
		} else {
			file := *real.File
			file.Time, real.File = it.Time, &file
			listed = append(listed, real)
		}
	}
	return listed, missing, err
}
