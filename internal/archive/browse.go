package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/store"
	"umbra/internal/net/invite"
)

// This file serves the archive over HTTP, from any peer: the list of items, the files with Range requests,
// and the show for replay.

const (
	defaultLimit, maxLimit = 200, 1000
	// A listing is used again for this long, for paging and for replay's segments.
	listingLife = 2 * time.Second
	replayLife  = 10 * time.Minute
)

// httpSource is where the HTTP handlers get items and links from.
type httpSource struct {
	Fetcher *client.Fetcher
	Link    func(context.Context) (invite.Link, error)
}

type browser struct {
	source       func(context.Context) (httpSource, error)
	files        listing
	chunks       listing
	availability availability
}

// failure is an error with its HTTP status. Any other error is answered with 503.
type failure struct {
	status int
	error
}

// browseHandler serves everything under /archive/. reach is called for each request,
// so a peer that is never asked need set nothing up.
func browseHandler(reach func(context.Context) (httpSource, error)) http.Handler {
	s := &browser{source: reach}
	s.availability.answers = map[store.ID]answer{}
	s.files.filter.NoStream, s.chunks.filter.Telescope = true, catalogue.Stream
	mux := http.NewServeMux()
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request, httpSource) error{
		"link": s.link, "items": s.items, "file/{sum}/{name...}": s.file, "replay/": s.replay, "show": s.show,
	} {
		mux.HandleFunc("GET /archive/"+pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("X-Content-Type-Options", "nosniff")
			archive, err := s.source(r.Context())
			if err == nil {
				err = serve(w, r, archive)
			}
			if f, ok := errors.AsType[failure](err); ok {
				http.Error(w, f.Error(), f.status)
			} else if errors.Is(err, client.ErrUnavailable) {
				// A page shows the first line only.
				http.Error(w, "no computer that keeps a copy can give it now\n"+err.Error(), http.StatusServiceUnavailable)
			} else if err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			}
		})
	}
	return mux
}

func (s *browser) link(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	link, err := archive.Link(r.Context())
	if err == nil {
		err = link.CheckKeepers()
	}
	if err == nil {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprintln(w, link)
	}
	return err
}

// listing is one search's result, kept briefly and then let go.
type listing struct {
	filter catalogue.Filter
	mu     sync.Mutex
	items  []catalogue.Item
	report catalogue.CoverageReport
	made   time.Time
	expiry *time.Timer
}

func (l *listing) get(ctx context.Context, archive httpSource, life time.Duration) (items []catalogue.Item, report catalogue.CoverageReport, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.items != nil && time.Since(l.made) < life {
		return l.items, l.report, nil
	}
	started := time.Now()
	items, coverage, err := client.ListCovered(ctx, archive.Fetcher.Index, l.filter)
	short := errors.Is(err, client.ErrMayBeShort)
	if err != nil && (!short || len(items) == 0 || ctx.Err() != nil) {
		return nil, report, err
	}
	// A slow search is cached for longer, so that searches take at most a fifth of the time.
	if l.items, l.report, l.made = items, coverage.Report(short), time.Now(); !short {
		l.made = l.made.Add(4 * time.Since(started))
	}
	if l.expiry == nil {
		l.expiry = time.AfterFunc(replayLife, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.items = nil
		})
	}
	l.expiry.Reset(replayLife)
	return items, l.report, nil
}

// pick applies a request's filter.
func pick(items []catalogue.Item, query url.Values) ([]catalogue.Item, error) {
	filter, badFilter := catalogue.ParseFilter(query.Get("telescope"), query.Get("name"), query.Get("from"), query.Get("to"))
	matcher, err := filter.Matcher()
	if err = errors.Join(err, badFilter); err != nil {
		return nil, failure{http.StatusBadRequest, err}
	}
	return slices.DeleteFunc(slices.Clone(items), func(it catalogue.Item) bool { return !matcher.Matches(it) }), nil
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

func (s *browser) items(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	query, source := r.URL.Query(), &s.files
	if query.Get("stream") == "1" {
		source = &s.chunks
	}
	offset, badOffset := number(query, "offset", 0)
	limit, badLimit := number(query, "limit", defaultLimit)
	if _, err := pick(nil, query); errors.Join(err, badOffset, badLimit) != nil {
		return errors.Join(err, badOffset, badLimit)
	}
	all, report, err := source.get(r.Context(), archive, listingLife)
	if err != nil {
		return err
	}
	items, _ := pick(all, query)
	type row struct {
		catalogue.Listing
		URL       string `json:"url"`
		Available *bool  `json:"available,omitempty"`
	}
	rows, telescopes := []row{}, map[string]bool{}
	page := items[min(offset, len(items)):min(offset+min(limit, maxLimit), len(items))]
	var checked client.Availability
	if query.Get("check") == "1" {
		checked = s.availability.check(r.Context(), archive, page)
	}
	for _, it := range page {
		next := row{Listing: it.Listing(), URL: fmt.Sprintf("/archive/file/%x/%s", it.Hash, (&url.URL{Path: it.Path()}).EscapedPath())}
		if available, known := checked.Of(it); known && checked != nil {
			next.Available = &available
		}
		rows = append(rows, next)
	}
	for _, it := range all {
		telescopes[it.Entry.Telescope] = true
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(struct {
		Items      []row    `json:"items"`
		Total      int      `json:"total"`
		Telescopes []string `json:"telescopes"`
		catalogue.CoverageReport
	}{rows, len(items), append([]string{}, slices.Sorted(maps.Keys(telescopes))...), report})
	return nil
}

// firstByte is the offset at which a Range header's first range begins, or 0 if
// there is no such range in a file of this size.
func firstByte(header string, size int64) int64 {
	first, _, _ := strings.Cut(strings.TrimPrefix(header, "bytes="), ",")
	from, last, _ := strings.Cut(strings.TrimSpace(first), "-")
	if start, err := strconv.ParseInt(from, 10, 64); err == nil && start < size {
		return start
	}
	if length, err := strconv.ParseInt(last, 10, 64); err == nil && from == "" && length > 0 {
		return max(size-length, 0)
	}
	return 0
}

func (s *browser) file(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	sum := r.PathValue("sum")
	if raw, err := hex.DecodeString(sum); err != nil || len(raw) != sha256.Size {
		return failure{http.StatusNotFound, errors.New("a file is named by its SHA-256, in 64 hex digits")}
	}
	items, coverage, err := client.ListCovered(r.Context(), archive.Fetcher.Index, catalogue.Filter{Wanted: []string{sum}})
	if err != nil {
		return err
	}
	if len(items) == 0 {
		return failure{http.StatusNotFound, coverage.NoSuch("file")}
	}
	// A station could give a false SHA-256, which shows only once the whole file has been read. So if
	// several telescopes claim this hash and the URL does not say which is meant, Range is ignored.
	named := slices.IndexFunc(items, func(it catalogue.Item) bool { return it.Path() == r.PathValue("name") })
	item := items[max(0, named)]
	if named < 0 && slices.ContainsFunc(items, func(it catalogue.Item) bool { return it.Entry.Telescope != item.Entry.Telescope }) {
		r.Header.Del("Range")
	}
	// A download of several shelves is refused at once if a later one is known to be missing.
	if whole := []catalogue.Item{item}; r.Header.Get("Range") == "" && len(client.ShelvesOf(item)) > 1 &&
		len(s.availability.withoutUnavailable(r.Context(), archive, whole)) == 0 {
		return fmt.Errorf("a part of this file cannot be fetched: %w", client.ErrUnavailable)
	}
	reader := archive.Fetcher.Open(r.Context(), item, nil)
	// Once the status is out, a failure can only cut the response short. So the first byte is fetched before it.
	reader.Seek(firstByte(r.Header.Get("Range"), item.Size), io.SeekStart)
	if _, err := reader.Read(make([]byte, 1)); err != nil && err != io.EOF {
		return err
	}
	// The file is always a download, so that a browser never runs it as one of this peer's pages.
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": path.Base(item.Name)}))
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, item.Hash))
	http.ServeContent(w, r, "", time.Unix(0, item.Time), reader)
	return nil
}
