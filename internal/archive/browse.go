package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/replays"
	"umbra/internal/archive/store"
	"umbra/internal/net/invite"
)

// The browse files serve the archive over HTTP, from any peer: lists, files with Range requests,
// folders for mirrors, and the show for replay.

// httpSource is where the HTTP handlers get items and links from.
type httpSource struct {
	Remote  *client.Remote
	Fetcher *client.Fetcher
	View    func(context.Context) (*client.View, error)
	Link    func(context.Context) (invite.Link, error)
	// Seconds is nil except at a keeper.
	Seconds *replays.Folder
}

// held returns a chunk that the keeper has beside its shelves, or nil.
func (s httpSource) held(name string) []byte {
	if s.Seconds == nil {
		return nil
	}
	return s.Seconds.Read(name)
}

type browser struct {
	source       func(context.Context) (httpSource, error)
	files        recent[*client.View]
	marked       recent[[]catalogue.Moment]
	editions     recentEditions
	linked       linked
	previewing   chan struct{}
	chunks       listing
	availability availability
	pictures     client.Pictures
}

// failure is an error with its HTTP status. Any other error is answered with 503.
type failure struct {
	status int
	error
}

// absent answers for something that a list does not have. Only a current list gives 404.
func absent(list catalogue.Coverage, what string) error {
	if !list.Current {
		return list.NoSuch(what)
	}
	return failure{http.StatusNotFound, list.NoSuch(what)}
}

// browseHandler serves everything under /archive/. reach is called for each request,
// so a peer that is never asked need set nothing up.
func browseHandler(reach func(context.Context) (httpSource, error)) http.Handler {
	s := &browser{source: reach, previewing: make(chan struct{}, maxPreviews)}
	s.availability.answers = map[store.ID]answer{}
	s.chunks.filter.Telescope = catalogue.Stream
	mux := http.NewServeMux()
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request, httpSource) error{
		"link": s.link, "items": s.items, "file/{sum}/{name...}": s.file, "replay/": s.replay, "show": s.show,
		"moments": s.moments, "preview/{sum}/{name...}": s.preview, "selection.zip": s.selection,
		"{$}": s.top, "of/{$}": s.toOwnFolder, "copy/{path...}": s.toOwnFolder, "files/{path...}": s.mirror, "of/{broadcast}/{path...}": s.mirror,
		"edition/{id}/{path...}": s.mirrorEdition,
	} {
		handle := func(plain http.ResponseWriter, r *http.Request) {
			w := steadyWriter{plain}
			defer w.extend() // for what the server has yet to flush
			w.Header().Set("X-Content-Type-Options", "nosniff")
			archive, err := s.source(r.Context())
			if err == nil {
				err = serve(w, r, archive)
			}
			if errors.Is(err, client.ErrNotCurrent) && archive.Remote.OriginMayConfirm(r.Context()) {
				s.files.forget()
				err = serve(w, r, archive)
			}
			if f, ok := errors.AsType[failure](err); ok {
				http.Error(w, f.Error(), f.status)
			} else if err != nil && s.linked.answer(w, r) {
				return
			} else if errors.Is(err, client.ErrUnavailable) {
				// A page shows the first line only.
				http.Error(w, "no computer that keeps a copy can give it now\n"+err.Error(), http.StatusServiceUnavailable)
			} else if err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			}
		}
		mux.HandleFunc("GET /archive/"+pattern, handle)
		if strings.HasSuffix(pattern, "{path...}") {
			mux.HandleFunc(methodPropfind+" /archive/"+pattern, handle)
		}
	}
	return mux
}

// readerTimeout is how long a client may take to read each store.StrideBytes of an answer. A download that is
// paused for longer loses its connection, of which a peer has few, and is resumed with Range.
const readerTimeout = 2 * time.Minute

// steadyWriter fails once its client has stopped reading.
type steadyWriter struct{ http.ResponseWriter }

func (w steadyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w steadyWriter) extend() {
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(readerTimeout))
}

func (w steadyWriter) Write(p []byte) (written int, err error) {
	for stride := range slices.Chunk(p, store.StrideBytes) {
		w.extend()
		n, err := w.ResponseWriter.Write(stride)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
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
