package archive

import (
	"fmt"
	"hash/maphash"
	"html"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

// This file sends a folder to a mirror, in either of two forms. A page of links suits wget and browsers.
// WebDAV's listing also gives each file's size and date, so a mirror needs no further request for them. That
// matters, because rclone takes a file whose HEAD fails for one that was deleted.

const methodPropfind = "PROPFIND"

// child is a file or a folder in a folder. A folder's name ends in a slash.
type child struct {
	name string
	head
}

// head is what a mirror needs to know of a file to decide whether to fetch it.
type head struct{ size, date int64 }

func (h head) lastModified() string { return time.Unix(0, h.date).UTC().Format(http.TimeFormat) }

// href leads from a folder to a child.
func href(name string) string {
	base := strings.TrimSuffix(name, "/")
	// QueryEscape also escapes a colon, which would make a name look like an address.
	return strings.ReplaceAll(url.QueryEscape(base), "+", "%20") + name[len(base):]
}

func (s *browser) writeFolder(w http.ResponseWriter, r *http.Request, children iter.Seq[child]) {
	w.Header().Set("Cache-Control", "no-cache")
	if r.Method == methodPropfind {
		writeProperties(w, r, child{}, children)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'")
	if r.Method == http.MethodHead {
		return
	}
	fmt.Fprintf(w, "<!doctype html>\n<meta charset=\"utf-8\">\n<title>%[1]s</title>\n<h1>%[1]s</h1>\n<ul>\n", html.EscapeString(r.URL.Path))
	for c := range children {
		if !strings.HasSuffix(c.name, "/") {
			s.linked.remember(r.URL.Path+c.name, c.head)
		}
		fmt.Fprintf(w, "<li><a href=\"%s\">%s</a>\n", href(c.name), html.EscapeString(c.name))
	}
	fmt.Fprintln(w, "</ul>")
}

// writeProperties answers PROPFIND for a file, or for a folder, which has no name here. Its addresses are
// relative, so that they hold behind a proxy that adds to the path.
func writeProperties(w http.ResponseWriter, r *http.Request, self child, children iter.Seq[child]) {
	w.Header().Set("Content-Type", "application/xml; charset=utf-8")
	w.WriteHeader(http.StatusMultiStatus)
	describe := func(c child) {
		properties := "<resourcetype><collection/></resourcetype>"
		if c.name != "" && !strings.HasSuffix(c.name, "/") {
			properties = fmt.Sprintf("<resourcetype/><getcontentlength>%d</getcontentlength><getlastmodified>%s</getlastmodified>", c.size, c.lastModified())
		}
		fmt.Fprintf(w, "<response><href>./%s</href><propstat><prop>%s</prop><status>HTTP/1.1 200 OK</status></propstat></response>\n", href(c.name), properties)
	}
	io.WriteString(w, "<?xml version=\"1.0\" encoding=\"utf-8\"?>\n<multistatus xmlns=\"DAV:\">\n")
	if describe(self); children != nil && r.Header.Get("Depth") != "0" {
		children(func(c child) bool { describe(c); return true })
	}
	io.WriteString(w, "</multistatus>\n")
}

const (
	// maxLinked heads take about 50 MB. They are let go linkedLife after the last use.
	maxLinked  = 1 << 20
	linkedLife = time.Hour
)

// linked remembers the heads of the files that pages have linked to. If the keepers then go out of reach, a
// mirror that is still asking for those heads gets them as of its page, and deletes nothing.
type linked struct {
	mu     sync.Mutex
	heads  map[uint64]head // by the hash of the path
	expiry *time.Timer
}

var linkedSeed = maphash.MakeSeed()

func (l *linked) remember(path string, h head) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.expiry == nil {
		l.expiry = time.AfterFunc(linkedLife, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.heads = nil
		})
	}
	if l.expiry.Reset(linkedLife); l.heads == nil || len(l.heads) == maxLinked {
		l.heads = map[uint64]head{}
	}
	l.heads[maphash.String(linkedSeed, path)] = h
}

// answer reports whether it has answered a HEAD request from memory.
func (l *linked) answer(w http.ResponseWriter, r *http.Request) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	h, ok := l.heads[maphash.String(linkedSeed, r.URL.Path)]
	if !ok || r.Method != http.MethodHead {
		return false
	}
	l.expiry.Reset(linkedLife)
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", fmt.Sprint(h.size))
	w.Header().Set("Last-Modified", h.lastModified())
	return true
}
