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

// ErrWithdrawn is the reason for passing over an item that has been taken off the lists.
var ErrWithdrawn = errors.New("the operator has withdrawn it")

// Selection is the items that match a filter.
type Selection struct {
	Items    []catalogue.Item // in order, and without those that were withdrawn
	Coverage catalogue.Coverage
	// Withdrawn are the items that would match if the operator had not withdrawn them.
	Withdrawn []catalogue.Item
	Records   catalogue.Records
	// Doubts and UnsureDates may also have chunks that do not match.
	Doubts      Doubts
	UnsureDates UnsureDates
}

// Select searches the archive, and returns what it found also with ErrMayBeShort.
// found, if set, is given each entry as it was signed.
func Select(ctx context.Context, index Searcher, filter catalogue.Filter, found func(catalogue.Signed, *catalogue.Entry)) (s Selection, err error) {
	matcher, err := filter.Matcher()
	if err != nil {
		return s, err
	}
	var all []catalogue.Item
	collect := func(signed catalogue.Signed, items []catalogue.Item) {
		if e := items[0].Entry; e.IsRecord() {
			s.Records.Note(e)
		} else if all = append(all, items...); found != nil {
			found(signed, e)
		}
	}
	filter.Records = true
	s.Coverage, err = index.Search(ctx, filter, collect)
	if inSpan := filter.From != 0 || filter.To != 0; inSpan || filter.Name != "" && slices.ContainsFunc(all, catalogue.Item.IsChunk) {
		var more []catalogue.Filter
		if inSpan { // other versions of these names may lie outside the span, and one may have corrected a file's time
			more = otherVersions(filter, all)
		}
		if show, needed := wholeShow(filter); needed {
			more = append(more, show)
		}
		for _, others := range more {
			if err != nil && !errors.Is(err, ErrMayBeShort) {
				break
			}
			again, errAgain := index.Search(ctx, others, collect)
			s.Coverage, err = s.Coverage.Within(again), cmp.Or(errAgain, err)
		}
	}
	s.Coverage.ReadAt = task.Of(ctx).Wall()
	s.Records.DateReplaced(all)
	all = slices.DeleteFunc(all, func(it catalogue.Item) bool {
		withdrawn := s.Records.Withdrawn(it)
		if withdrawn && matcher.Matches(it) {
			s.Withdrawn = append(s.Withdrawn, it)
		}
		return withdrawn
	})
	all, s.Withdrawn = catalogue.Order(all), catalogue.Order(s.Withdrawn)
	catalogue.MarkVersions(all)
	s.UnsureDates = correctDates(all, s.Records.ClockSettings())
	markCaughtUp(chunksAmong(all))
	if len(filter.Wanted) == 0 {
		all, s.Doubts = withoutOffAir(all, s.Records.AirDecisions())
	}
	s.Items = slices.DeleteFunc(all, func(it catalogue.Item) bool { return !matcher.Matches(it) })
	for i, it := range s.Items {
		if matcher.WantsByHash(it) {
			s.Items[i].Standing, s.Items[i].OrderUnknown = "", false
		}
	}
	return s, err
}

// MarkReplaced marks those items that were chosen by their SHA-256, and whose names have or may have a newer version.
// A Download then leaves them their marked names. It goes by the versions that it can find, and does not fail.
func MarkReplaced(ctx context.Context, index Searcher, filter catalogue.Filter, items []catalogue.Item) {
	matcher, err := filter.Matcher()
	if err != nil {
		return
	}
	byHash := slices.DeleteFunc(slices.Clone(items), func(it catalogue.Item) bool { return !matcher.WantsByHash(it) })
	listed := listedVersions(ctx, index, byHash)
	for i, it := range items {
		v := listed[versionOf(it)]
		items[i].ReplacedAt = max(it.ReplacedAt, v.ReplacedAt)
		if v.Standing == catalogue.Older || v.Standing == catalogue.Unordered {
			items[i].Standing = v.Standing
		}
	}
}

// DateAsListed gives the files of a receipt or an edition the ReplacedAt that the archive's list has. A correction that has
// itself been replaced or withdrawn is dated by when it was added. A file that the list does not show to be a correction keeps its date.
func DateAsListed(ctx context.Context, index Searcher, items []catalogue.Item) {
	shown, byPath := map[version]catalogue.Item{}, map[string][]catalogue.Item{}
	for _, names := range otherVersions(catalogue.Filter{}, items) {
		found, err := Select(ctx, index, names, nil)
		for _, v := range found.Items {
			shown[versionOf(v)] = v
		}
		for _, v := range slices.Concat(found.Items, found.Withdrawn) {
			byPath[v.Path()] = append(byPath[v.Path()], v)
		}
		if err != nil && !errors.Is(err, ErrMayBeShort) {
			break // nobody answers, so each further search would only wait as long again
		}
	}
	for i, it := range items {
		isEarlier := func(v catalogue.Item) bool { return v.Hash != it.Hash && v.Entry.Added < it.Entry.Added }
		if v, found := shown[versionOf(it)]; found && v.Standing != catalogue.Older {
			items[i].ReplacedAt = v.ReplacedAt
		} else if slices.ContainsFunc(byPath[it.Path()], isEarlier) {
			items[i].ReplacedAt = max(it.FileDate(), it.Entry.Added)
		}
	}
}

type version struct {
	path string
	hash [sha256.Size]byte
}

func versionOf(it catalogue.Item) version { return version{it.Path(), it.Hash} }

// listedVersions returns those that it can find of the items' names.
func listedVersions(ctx context.Context, index Searcher, items []catalogue.Item) map[version]catalogue.Item {
	listed := map[version]catalogue.Item{}
	for _, names := range otherVersions(catalogue.Filter{}, items) {
		versions, _ := List(ctx, index, names)
		for _, it := range versions {
			listed[versionOf(it)] = it
		}
	}
	return listed
}

// maxAskedByName files are looked up again by their names. For more, all that match the rest of the filter are read.
const maxAskedByName = 8 * catalogue.MaxWanted

// otherVersions returns the filters that find all versions of some files, whatever their times.
func otherVersions(filter catalogue.Filter, items []catalogue.Item) (filters []catalogue.Filter) {
	var paths []string
	for _, it := range items {
		if it.Entry.Telescope != catalogue.Stream {
			paths = append(paths, it.Path())
		}
	}
	filter.From, filter.To, filter.NoStream = 0, 0, true
	if len(paths) > maxAskedByName {
		return []catalogue.Filter{filter}
	}
	for filter.Wanted = range slices.Chunk(paths, catalogue.MaxWanted) {
		filters = append(filters, filter)
	}
	return filters
}

// List returns the items that match, in order.
func List(ctx context.Context, index Searcher, filter catalogue.Filter) ([]catalogue.Item, error) {
	items, _, err := ListCovered(ctx, index, filter)
	return items, err
}

// ListCovered is List, and also returns what the list is complete for.
func ListCovered(ctx context.Context, index Searcher, filter catalogue.Filter) ([]catalogue.Item, catalogue.Coverage, error) {
	s, err := Select(ctx, index, filter, nil)
	return s.Items, s.Coverage, err
}

// Moments returns the moments that the operator has marked, also with ErrMayBeShort.
func Moments(ctx context.Context, index Searcher) ([]catalogue.Moment, error) {
	s, err := Select(ctx, index, onlyRecords, nil)
	return s.Records.Moments(), err
}
