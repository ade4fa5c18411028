package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
)

const (
	defaultLimit = 200
	// A search is used again for this long, for paging, mirrors and the replay's playlist.
	listingLife = 2 * time.Second
	// The list of chunks is kept for the replay's segments.
	replayLife = 10 * time.Minute
)

// listing is all the items that match one filter.
type listing struct {
	filter catalogue.Filter
	recent[coveredList]
	extra atomic.Int64 // life, for the time that a list of this length takes
	pace  searchPace
}

// mayGrow reports whether an origin was archiving about when a search began.
func mayGrow(c catalogue.Coverage, began time.Time) bool {
	asOf := c.AsOf()
	return !c.Closed && (c.Current || asOf != nil && began.Sub(*asOf) < replayLife)
}

// slowestPace is what one chunk's entry takes on a line of 0.3 Mbps.
const slowestPace = 10 * time.Millisecond

// searchPace is the least time for each item that a search has taken, or zero. One search notes it at a time.
type searchPace time.Duration

// note returns how much of a search's time the length of its list explains. The rest was spent waiting for a peer or a line that was down.
func (p *searchPace) note(items int, took time.Duration) time.Duration {
	if items > 0 {
		*p = min(cmp.Or(*p, searchPace(slowestPace)), searchPace(max(1, took/time.Duration(items))))
	}
	return time.Duration(items) * time.Duration(*p)
}

type coveredList struct {
	items    []catalogue.Item
	coverage catalogue.Coverage
	short    bool
	began    time.Time
	doubts   client.Doubts
}

// get keeps a list that is slow to fetch for longer, since a replay needs it several times before it plays.
// Unlike a view, it is used only for the show, which just grows, and its report says as of when it is complete.
func (l *listing) get(ctx context.Context, archive httpSource, life time.Duration) (coveredList, catalogue.CoverageReport, error) {
	asked := time.Now()
	l.forgetIf(func(kept coveredList) bool { return len(kept.items) == 0 && kept.lapsedBy(asked) }) // a page must tell "no show yet" from "unknown"
	list, err := l.recent.get(life+time.Duration(l.extra.Load()), func() (coveredList, error) {
		started := time.Now()
		found, err := client.Select(ctx, archive.Fetcher.Index, l.filter, nil)
		extra := time.Since(started)
		if forLength := l.pace.note(len(found.Items), extra); mayGrow(found.Coverage, started) {
			extra = forLength
		}
		if err == nil {
			extra *= 5 // one that may be short is asked for again sooner
		}
		l.extra.Store(int64(extra))
		short := errors.Is(err, client.ErrMayBeShort)
		if short && len(found.Items) > 0 {
			err = ctx.Err()
		}
		return coveredList{found.Items, found.Coverage, short, started, found.Doubts}, err
	})
	if list.lapsedBy(asked) {
		list.coverage.Current = false
	}
	return list, list.coverage.Report(list.short), err
}

// lapsedBy reports whether the list was current, and the show may have grown between its search and a later time.
func (l coveredList) lapsedBy(at time.Time) bool {
	return l.coverage.Current && !l.coverage.Closed && l.began.Before(at)
}

type mayLag struct{}

// allowLag is for a request that only fetches a file. That claims nothing about other files, so the origin need not be asked each time.
func allowLag(ctx context.Context) context.Context { return context.WithValue(ctx, mayLag{}, true) }

func forbidLag(ctx context.Context) context.Context { return context.WithValue(ctx, mayLag{}, false) }

// view may use an earlier search. If that calls itself current, the origin must confirm it again.
func (s *browser) view(ctx context.Context, archive httpSource) (*client.View, error) {
	search := func() (*client.View, error) {
		began := time.Now()
		view, err := archive.View(ctx)
		if err == nil {
			view.Began = began
		}
		return view, err
	}
	asked := time.Now()
	view, err := s.files.get(listingLife, search)
	if err != nil || !view.Coverage.Current || ctx.Value(mayLag{}) == true || view.StillCurrent(ctx, asked) {
		return view, err
	}
	s.files.forgetIf(func(kept *client.View) bool { return kept == view })
	return s.files.get(listingLife, search)
}

// page answers a query. If the view's keeper has gone, it tries another.
func (s *browser) page(ctx context.Context, archive httpSource, q catalogue.Query) (view *client.View, items []catalogue.Item, page catalogue.Page, err error) {
	for range 2 {
		if view, err = s.view(ctx, archive); err != nil {
			break
		}
		if items, page, err = view.Page(ctx, q); err == nil || ctx.Err() != nil {
			break
		}
		s.files.forget()
	}
	return view, items, page, err
}

func (s *browser) findMoments(ctx context.Context, archive httpSource) ([]catalogue.Moment, error) {
	return s.marked.get(listingLife, func() ([]catalogue.Moment, error) {
		moments, err := client.Moments(ctx, archive.Fetcher.Index)
		if errors.Is(err, client.ErrMayBeShort) && len(moments) > 0 {
			return moments, ctx.Err()
		}
		return moments, err
	})
}

func (s *browser) moments(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	moments, err := s.findMoments(r.Context(), archive)
	if err == nil {
		writeJSON(w, moments)
	}
	return err
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(value)
}

// filterOf reads a request's filter.
func (s *browser) filterOf(r *http.Request, archive httpSource) (catalogue.Filter, *catalogue.Matcher, error) {
	query := r.URL.Query()
	var unreachable error
	filter, err := catalogue.ParseFilter(query.Get("telescope"), query.Get("name"), query.Get("from"), query.Get("to"))
	if filter.Wanted = query["item"]; err == nil {
		err = filter.Around(query.Get("at"), query.Get("within"), func() (moments []catalogue.Moment, _ error) {
			moments, unreachable = s.findMoments(r.Context(), archive)
			return moments, unreachable
		})
	}
	matcher, tooLarge := filter.Matcher()
	if err = errors.Join(err, tooLarge); err != nil && unreachable == nil {
		err = failure{http.StatusBadRequest, err}
	}
	return filter, matcher, err
}

func number(query url.Values, name string, byDefault int) (int, error) {
	if query.Get(name) == "" {
		return byDefault, nil
	}
	n, err := strconv.ParseUint(query.Get(name), 10, 30)
	if err != nil {
		return 0, failure{http.StatusBadRequest, fmt.Errorf("%s must be a whole number", name)}
	}
	return int(n), nil
}

// itemsReply is the answer of /archive/items.
type itemsReply struct {
	Items      []itemRow `json:"items"`
	Total      int64     `json:"total"`
	Bytes      int64     `json:"bytes"`
	Telescopes []string  `json:"telescopes"`
	catalogue.CoverageReport
}

type itemRow struct {
	catalogue.Listing
	URL       string `json:"url"`
	Tick      string `json:"tick"`
	Available *bool  `json:"available,omitempty"`
}

func (s *browser) items(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	query := r.URL.Query()
	offset, badOffset := number(query, "offset", 0)
	limit, badLimit := number(query, "limit", defaultLimit)
	if err := errors.Join(badOffset, badLimit); err != nil {
		return err
	}
	list := s.pageOfFiles
	if query.Get("stream") == "1" {
		list = s.pageOfChunks
	}
	page, reply, err := list(r, archive, offset, min(limit, catalogue.MaxPageRows))
	if err != nil {
		return err
	}
	available := make([]client.Answer, len(page))
	if query.Get("check") == "1" {
		available = s.availability.of(r.Context(), archive, page)
	}
	reply.Items, reply.Telescopes = []itemRow{}, append([]string{}, reply.Telescopes...)
	for i, it := range page {
		name := it.Path()
		if it.Standing == catalogue.Older || it.Standing == catalogue.Unordered {
			name = olderName(it)
		}
		row := itemRow{Listing: it.Listing(), URL: fmt.Sprintf("/archive/file/%x/%s", it.Hash, (&url.URL{Path: name}).EscapedPath()), Tick: tickOf(it)}
		if available[i] != client.Unknown {
			row.Available = new(available[i] == client.Yes)
		}
		reply.Items = append(reply.Items, row)
	}
	writeJSON(w, reply)
	return nil
}

func (s *browser) pageOfFiles(r *http.Request, archive httpSource, offset, limit int) ([]catalogue.Item, itemsReply, error) {
	filter, _, err := s.filterOf(r, archive)
	if err != nil {
		return nil, itemsReply{}, err
	}
	view, items, page, err := s.page(r.Context(), archive, catalogue.Query{Filter: filter, Start: catalogue.Cursor{Offset: offset}, Limit: limit, Count: true})
	if err != nil {
		return nil, itemsReply{}, err
	}
	if view.MayBeShort && len(page.Telescopes) == 0 {
		err = client.ErrMayBeShort
	}
	return items, itemsReply{Total: page.Files, Bytes: page.Bytes, Telescopes: page.Telescopes, CoverageReport: view.Coverage.Report(view.MayBeShort)}, err
}

func (s *browser) pageOfChunks(r *http.Request, archive httpSource, offset, limit int) ([]catalogue.Item, itemsReply, error) {
	chunks, report, err := s.matchingChunks(r, archive, listingLife)
	reply := itemsReply{Total: int64(len(chunks)), CoverageReport: report}
	for _, it := range chunks {
		reply.Bytes, reply.Telescopes = reply.Bytes+it.Size, []string{catalogue.Stream}
	}
	return chunks[min(offset, len(chunks)):min(offset+limit, len(chunks))], reply, err
}

// matchingChunks returns a new slice of the chunks that a request's filter picks.
func (s *browser) matchingChunks(r *http.Request, archive httpSource, life time.Duration) (chunks []catalogue.Item, report catalogue.CoverageReport, err error) {
	_, matcher, err := s.filterOf(r, archive)
	if err != nil {
		return nil, report, err
	}
	all, report, err := s.chunks.get(r.Context(), archive, life)
	for _, it := range all.items {
		if matcher.Matches(it) {
			chunks = append(chunks, it)
		}
	}
	return chunks, report, err
}
