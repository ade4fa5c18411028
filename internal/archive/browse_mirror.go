package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"html"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/edition"
)

// This file shows the archive, and each edition, as folders of plain links, which rclone and wget can mirror.

const sumsFile = "SHA256SUMS"

// writeFolder sends a page that links to each name. A folder's name ends in a slash.
func writeFolder(w http.ResponseWriter, r *http.Request, names iter.Seq[string]) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'")
	w.Header().Set("Cache-Control", "no-cache")
	if r.Method == http.MethodHead {
		return
	}
	fmt.Fprintf(w, "<!doctype html>\n<meta charset=\"utf-8\">\n<title>%[1]s</title>\n<h1>%[1]s</h1>\n<ul>\n", html.EscapeString(r.URL.Path))
	for name := range names {
		base := strings.TrimSuffix(name, "/")
		// QueryEscape also escapes a colon, which would make a name look like an address.
		href := strings.ReplaceAll(url.QueryEscape(base), "+", "%20") + name[len(base):]
		fmt.Fprintf(w, "<li><a href=\"%s\">%s</a>\n", href, html.EscapeString(name))
	}
	fmt.Fprintln(w, "</ul>")
}

// childOf returns what a path is called in a folder above it: a file's name, or a folder's with its slash.
func childOf(path string, depth int) string { return strings.SplitAfter(path, "/")[depth] }

func (s *browser) top(w http.ResponseWriter, r *http.Request, _ httpSource) error {
	writeFolder(w, r, slices.Values([]string{"files/"}))
	return nil
}

// wholePage is page for a client that cannot be told of a doubt. A mirror would delete what a short list lacks.
func (s *browser) wholePage(ctx context.Context, archive httpSource, q catalogue.Query) (*client.View, []catalogue.Item, catalogue.Page, error) {
	view, items, page, err := s.page(ctx, archive, q)
	if err == nil && view.MayBeShort {
		err = client.ErrMayBeShort
	}
	return view, items, page, err
}

func (s *browser) mirror(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	path := r.PathValue("path")
	if path != "" && !strings.HasSuffix(path, "/") {
		return s.mirrorFile(w, r, archive, path)
	}
	query := catalogue.Query{Folder: "/" + path, Limit: 1}
	view, first, _, err := s.wholePage(r.Context(), archive, query)
	if err != nil {
		return err
	} else if len(first) == 0 && path != "" {
		return failure{http.StatusNotFound, view.Coverage.NoSuch("folder")}
	}
	writeFolder(w, r, func(yield func(string) bool) {
		for it, err := range view.All(r.Context(), query) {
			if abortIf(err); !yield(childOf(client.NameOn("linux", it), strings.Count(path, "/"))) {
				return
			}
		}
	})
	return nil
}

func (s *browser) mirrorFile(w http.ResponseWriter, r *http.Request, archive httpSource, path string) error {
	// A name in the archive may itself look like that of an older version.
	for _, name := range slices.Compact([]string{path, client.Unmarked(path)}) {
		view, items, _, err := s.wholePage(r.Context(), archive, catalogue.Query{Filter: catalogue.Filter{Wanted: []string{name}}, Limit: catalogue.MaxPageRows})
		if err != nil {
			return err
		}
		switch i := slices.IndexFunc(items, func(it catalogue.Item) bool {
			return catalogue.NormalName(client.NameOn("linux", it)) == catalogue.NormalName(path)
		}); {
		case i >= 0:
			if exact := slices.IndexFunc(items, func(it catalogue.Item) bool { return client.NameOn("linux", it) == path }); exact >= 0 {
				i = exact
			}
			return s.serveInFolder(w, r, archive, datedForMirrors(items[i]))
		case len(items) > 0 && items[0].Path() == path:
			return failure{http.StatusConflict, errors.New("which version of this file was added last is unknown; its folder lists each under a name of its own")}
		case len(items) > 0 && name == path:
			http.Redirect(w, r, r.URL.EscapedPath()+"/", http.StatusFound)
			return nil
		case name == client.Unmarked(path):
			return failure{http.StatusNotFound, view.Coverage.NoSuch("file")}
		}
	}
	return nil
}

// datedForMirrors gives a correction the time at which it was added. It may have the size and
// the time of the frame that it replaces, and mirrors fetch a file again only if one of those differs.
func datedForMirrors(it catalogue.Item) catalogue.Item {
	if file := *it.File; it.Standing == catalogue.Newest && it.Entry.Added != 0 {
		file.Time, it.File = it.Entry.Added, &file
	}
	return it
}

// openEdition keeps the edition that was asked for last. One never changes.
func (s *browser) openEdition(ctx context.Context, archive httpSource, text string) (*edition.Edition, error) {
	id, err := edition.ParseID(text)
	if err != nil {
		return nil, failure{http.StatusNotFound, err}
	}
	for {
		e, err := s.edition.get(replayLife, func() (*edition.Edition, bool, error) {
			e, err := edition.Fetch(ctx, archive.Fetcher, id)
			return e, false, err
		})
		if errors.Is(err, edition.ErrUnknown) || errors.Is(err, edition.ErrInvalid) {
			return nil, failure{http.StatusNotFound, err}
		} else if err != nil || e.ID == id {
			return e, err
		}
		s.edition.forget()
	}
}

func (s *browser) mirrorEdition(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	e, err := s.openEdition(r.Context(), archive, r.PathValue("id"))
	if err != nil {
		return err
	}
	path := r.PathValue("path")
	switch rest := e.From(path); {
	case path == edition.FileName || path == sumsFile:
		content := e.File
		if asDownload(w, path); path == sumsFile {
			content = e.Sums()
		}
		http.ServeContent(w, r, "", e.Published, bytes.NewReader(content))
	case len(rest) > 0 && rest[0].Path() == path:
		return s.serveOfEdition(w, r, archive, rest[0])
	case len(rest) > 0 && strings.HasPrefix(rest[0].Path(), path) && (path == "" || strings.HasSuffix(path, "/")):
		var names []string
		for ; len(rest) > 0 && strings.HasPrefix(rest[0].Path(), path); rest = rest[1:] {
			if name := childOf(rest[0].Path(), strings.Count(path, "/")); len(names) == 0 || name != names[len(names)-1] {
				names = append(names, name)
			}
		}
		if path == "" {
			names = append(names, edition.FileName, sumsFile)
		}
		writeFolder(w, r, slices.Values(names))
	default:
		return failure{http.StatusNotFound, errors.New("the edition has no such file or folder")}
	}
	return nil
}

func (s *browser) serveOfEdition(w http.ResponseWriter, r *http.Request, archive httpSource, it catalogue.Item) error {
	if r.Method == http.MethodHead {
		return s.serveInFolder(w, r, archive, it)
	}
	// The view is quick, but has no chunks, and no file that another origin withdrew without knowing of the edition.
	_, versions, _, _ := s.page(r.Context(), archive, catalogue.Query{Filter: catalogue.Filter{Wanted: []string{it.Path()}}, Limit: defaultLimit})
	listed := slices.DeleteFunc(versions, func(other catalogue.Item) bool { return other.Hash != it.Hash })
	if len(listed) == 0 {
		var err error
		if listed, _, err = edition.Resolve(r.Context(), archive.Fetcher.Index, []catalogue.Item{it}, nil); len(listed) == 0 {
			return errors.Join(err, edition.ErrUnknown)
		}
	}
	listed[0].File = it.File // for its time
	return s.serveInFolder(w, r, archive, listed[0])
}
