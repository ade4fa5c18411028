package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"time"
)

func (w *world) noteListing(l listing) listing {
	w.write(func(now time.Duration) { l.to = now; w.listings = append(w.listings, l) })
	return l
}

// readCoverage reads the spans that a JSON answer says it is complete for.
func (w *world) readCoverage(answer []byte) (c coverage) {
	var keys map[string]json.RawMessage
	var runs []struct{ From, To time.Time }
	c.stated = json.Unmarshal(answer, &keys) == nil && json.Unmarshal(keys["complete_for"], &runs) == nil
	c.current, c.closed = string(keys["current"]) == "true", string(keys["closed"]) == "true"
	for _, run := range runs {
		c.runs = append(c.runs, span{run.From.Sub(w.began), run.To.Sub(w.began)})
	}
	var asOf time.Time
	if json.Unmarshal(keys["as_of"], &asOf); !asOf.IsZero() {
		c.asOf = new(asOf.Sub(w.began))
	}
	if match := newestInText.FindSubmatch(keys["coverage"]); match != nil {
		if at, err := time.Parse(time.RFC3339, string(match[1])); err == nil {
			c.newestAsOf = new(at.Sub(w.began))
		} else {
			c.newestAsOf = c.asOf
		}
	}
	return c
}

var newestInText = regexp.MustCompile(`the newest version as of (then|\d{4}-[\d:TZ-]+Z)`)

var spanInText = regexp.MustCompile(`from (\d{4}-[\d:.TZ-]+Z) to (\d{4}-[\d:.TZ-]+Z)`)

// readSpans reads the spans that a sentence names.
func (w *world) readSpans(text []byte) (c coverage) {
	for _, match := range spanInText.FindAllSubmatch(text, -1) {
		from, _ := time.Parse(time.RFC3339, string(match[1]))
		to, _ := time.Parse(time.RFC3339, string(match[2]))
		c.stated, c.runs = true, append(c.runs, span{from.Sub(w.began), to.Sub(w.began)})
	}
	return c
}

// list runs ls, and records its answer.
func (w *world) list(ctx context.Context, link string) listing {
	l := listing{span: span{from: w.now()}, by: "ls", chunks: true}
	said, err := w.archive(ctx, func(got line) { l.items = append(l.items, got.Item) }, "ls", link, "--stream")
	if l.coverage, l.whole = said, err == nil; ctx.Err() != nil {
		return l
	}
	return w.noteListing(l)
}

// runLister keeps listing the archive, until ctx ends.
func (w *world) runLister(ctx context.Context) {
	link := w.archiveLink()
	w.workers.Go(func() {
		for ctx.Err() == nil {
			pause := time.After(time.Second)
			w.list(ctx, link)
			<-pause
		}
	})
}

// page asks a peer's HTTP server. The body is as much as came.
func page(ctx context.Context, p *peer, path string, header http.Header) (status int, body []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, "GET", "http://"+p.http+path, nil)
	if err != nil {
		return 0, nil, err
	}
	request.Header, request.Close = header, true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

// listByPage records a peer's own list of files.
func (w *world) listByPage(ctx context.Context, p *peer) listing {
	l := listing{span: span{from: w.now()}, by: "the page of " + p.name, cached: true}
	var got struct {
		Items      []line
		Total      int
		MayBeShort bool `json:"may_be_short"`
	}
	status, body, err := page(ctx, p, "/archive/items?limit=1000", nil)
	l.whole = err == nil && status == http.StatusOK && json.Unmarshal(body, &got) == nil && !got.MayBeShort && got.Total == len(got.Items)
	for _, item := range got.Items {
		l.items = append(l.items, item.Item)
	}
	if l.coverage = w.readCoverage(body); ctx.Err() != nil {
		return l
	}
	return w.noteListing(l)
}

// download fetches a file through a peer's page, from some byte on. Each byte that comes must be
// right, even if the rest never follows.
func (w *world) download(ctx context.Context, p *peer, c claim, from int) {
	f, header := fetch{span: span{from: w.now()}, item: c.Item}, http.Header{}
	if from > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-", from))
	}
	status, body, err := page(ctx, p, "/archive/file/"+c.SHA256+"/"+c.Item, header)
	var want []byte
	w.write(func(now time.Duration) { f.to, want = now, w.sent[c.SHA256].bytes[from:] })
	switch served := status == http.StatusOK || status == http.StatusPartialContent; {
	case served && bytes.Equal(body, want):
		f.sha256 = c.SHA256
	case served && (err == nil || !bytes.HasPrefix(want, body)):
		f.sha256 = fmt.Sprintf("%d other bytes, from the page of %s", len(body), p.name)
	default:
		f.unknown = status == http.StatusNotFound || bytes.Contains(body, []byte("no such file"))
		f.failure = fmt.Sprintf("the page of %s gave status %d and %d bytes: %v", p.name, status, len(body), err)
		if f.unknown {
			f.coverage, f.failure = w.readSpans(body), fmt.Sprintf("the page of %s said %q", p.name, body)
			f.current = status == http.StatusNotFound
		}
	}
	w.write(func(time.Duration) { w.fetches = append(w.fetches, f) })
}
