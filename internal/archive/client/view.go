package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// View gives the archive's files a page at a time, however many there are. One catalogue's index makes
// the pages. The view has searched the other peers for what that catalogue lacks, and sends it along.
type View struct {
	Coverage   catalogue.Coverage
	MayBeShort bool
	// TriedProof says that the view was made after ProveViews, so another would be no better.
	TriedProof bool
	// Began, if the caller sets it, is when it asked for the view.
	Began time.Time

	remote *Remote
	page   func(context.Context, catalogue.Query) (catalogue.Page, error)
	heads  catalogue.Heads // up to which the catalogue and extra have every file and record
	kept   catalogue.Heads // the entries that are in a keeper's catalogue
	extra  []catalogue.Signed
	opened []*catalogue.Entry
	// successor makes the pages once this view's catalogue has failed to.
	successor atomic.Pointer[View]
	recheck   recheck
}

// filesAndRecords picks the entries that a view needs.
var filesAndRecords = catalogue.Filter{NoStream: true, Records: true}

// errFarBehind says that a catalogue lacks more than a query can carry.
var errFarBehind = errors.New("the catalogue is still catching up")

// maxSuccessors other views are tried for one page.
const maxSuccessors = 3

// OwnView is the view of a peer that has a catalogue. While that is far behind, it is a keeper's.
func (r *Remote) OwnView(ctx context.Context, own *catalogue.Catalogue, state rpc.SyncState) (*View, error) {
	heads := own.Heads()
	if !own.LostEntries() {
		v := &View{remote: r, kept: heads, page: func(_ context.Context, q catalogue.Query) (catalogue.Page, error) {
			q.AsOf = &heads // so that the page fails if damage has shortened the catalogue since
			return own.Page(q)
		}}
		if err := v.searchBeyond(ctx, state, heads, rpc.MaxExtraBytes); err != errFarBehind {
			return v, err
		}
	}
	return r.View(ctx)
}

// nothing is the searcher of a catalogue whose entries the view does not need.
type nothing struct{}

func (nothing) Search(context.Context, catalogue.Filter, func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	return catalogue.Coverage{}, nil
}

// searchBeyond fills extra, with up to limit bytes.
func (v *View) searchBeyond(ctx context.Context, state rpc.SyncState, heads catalogue.Heads, limit int) error {
	searching, cancel := context.WithCancel(ctx)
	defer cancel()
	size := 0
	v.heads = catalogue.Heads{}.Furthest(heads)
	coverage, err := v.remote.SearchBeyond(searching, LocalCatalogue{nothing{}, state, heads}, filesAndRecords,
		func(signed catalogue.Signed, items []catalogue.Item) {
			if size += len(signed) + 8; size > limit {
				cancel()
			} else {
				v.heads = v.heads.Furthest(catalogue.Heads{signed.Position().Run: signed.Position().Index + 1})
				v.extra, v.opened = append(v.extra, signed), append(v.opened, items[0].Entry)
			}
		})
	if size > limit {
		return errFarBehind
	}
	v.Coverage, v.MayBeShort = coverage, errors.Is(err, ErrMayBeShort)
	if v.Coverage.ReadAt = task.Of(ctx).Wall(); v.MayBeShort {
		return ctx.Err()
	}
	return err
}

// Page returns a query's files, up to its limit, and what the first page said of them all.
func (v *View) Page(ctx context.Context, q catalogue.Query) (items []catalogue.Item, first catalogue.Page, err error) {
	for {
		page, err := v.fetch(ctx, q)
		if err != nil {
			return nil, first, err
		}
		more, err := v.verify(q, page)
		if err != nil {
			return nil, first, err
		}
		if len(items) == 0 {
			first = page
		}
		if items, q.Limit = append(items, more...), q.Limit-len(more); page.Next == nil || q.Limit <= 0 || len(more) == 0 {
			return items, first, nil
		}
		q.Start, q.Count = *page.Next, false
	}
}

// pagesAhead are fetched while the signatures of one are checked.
const pagesAhead = 4

// All yields all of a query's files, and ends after an error.
func (v *View) All(ctx context.Context, q catalogue.Query) iter.Seq2[catalogue.Item, error] {
	return func(yield func(catalogue.Item, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		pages, fetching := make(chan catalogue.Page, pagesAhead), task.NewGroup(ctx)
		defer fetching.Wait()
		defer cancel()
		var failure error
		fetching.Go(func() {
			defer close(pages)
			page := catalogue.Page{Next: &q.Start}
			for next := q; page.Next != nil; {
				next.Start, next.Limit = *page.Next, catalogue.MaxPageRows
				if page, failure = v.fetch(ctx, next); failure != nil || !task.Send(ctx, pages, page) {
					return
				}
			}
		})
		for whole := false; !whole; {
			page, _ := task.Recv(ctx, pages)
			items, err := v.verify(q, page)
			if page.Next == nil { // the last page, or none
				fetching.Wait()
				err = cmp.Or(ctx.Err(), failure, err)
			}
			if err != nil {
				yield(catalogue.Item{}, err)
				return
			}
			for _, it := range items {
				if !yield(it, nil) {
					return
				}
			}
			whole = page.Next == nil
		}
	}
}

// fetch turns to other keepers if the catalogue fails. A cursor is a place among the names, and so holds in any of them.
func (v *View) fetch(ctx context.Context, q catalogue.Query) (catalogue.Page, error) {
	if _, err := q.Filter.Matcher(); err != nil {
		return catalogue.Page{}, err
	}
	page, err := cmp.Or(v.successor.Load(), v).fetchHere(ctx, q)
	for try := 0; err != nil && try < maxSuccessors && ctx.Err() == nil; try++ {
		next, failure := v.remote.View(ctx)
		if failure != nil || !next.standsInFor(v) {
			break
		}
		if page, err = next.fetchHere(ctx, q); err == nil {
			v.successor.Store(next)
		}
	}
	return page, err
}

// standsInFor reports whether a view's pages are as complete as another has said that its own are.
func (v *View) standsInFor(first *View) bool {
	ends := func(a, b archived.Span) bool { return a.Run == b.Run && a.To.Equal(b.To) }
	covers := len(first.Coverage.Spans) > 0 && slices.EqualFunc(first.Coverage.Within(v.Coverage).Spans, first.Coverage.Spans, ends)
	if first.Coverage.Current {
		covers = v.Coverage.Current
	}
	return (!v.MayBeShort || first.MayBeShort) && (covers || !first.heads.Ahead(v.heads))
}

func (v *View) fetchHere(ctx context.Context, q catalogue.Query) (catalogue.Page, error) {
	// An entry outside the span can still correct a file's time, or be a later version.
	anyTime := q.Filter
	anyTime.From, anyTime.To, anyTime.Records = 0, 0, true
	related, err := anyTime.Matcher()
	if err != nil {
		return catalogue.Page{}, err
	}
	for i, e := range v.opened {
		if len(related.Pick(e)) > 0 {
			q.Extra = append(q.Extra, v.extra[i])
		}
	}
	page, err := v.page(ctx, q)
	if next := page.Next; err == nil && next != nil && q.Limit > 0 &&
		(len(page.Rows) == 0 || cmp.Or(slices.Compare(next.Key, q.Start.Key), next.Offset-q.Start.Offset) <= 0) {
		err = errors.New("the keeper's pages do not advance")
	}
	return page, err
}

func (v *View) verify(q catalogue.Query, page catalogue.Page) ([]catalogue.Item, error) {
	matcher, tooLarge := q.Filter.Matcher()
	entries, err := catalogue.OpenAll(page.Entries, v.remote.Endpoint.Broadcast)
	if err = cmp.Or(tooLarge, err); err != nil {
		return nil, err
	}
	v.remote.Memory().noteEntries(shared(headsOf(page.Entries), v.kept))
	items, err := page.Items(entries)
	folder := catalogue.NormalName(strings.TrimPrefix(q.Folder, "/"))
	if slices.ContainsFunc(items, func(it catalogue.Item) bool {
		return !matcher.Matches(it) || folder != "" && !strings.HasPrefix(catalogue.NormalName(it.Path()), folder)
	}) {
		err = errors.New("the keeper's page has files that were not asked for")
	}
	return items, err
}
