package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"image/png"
	"io"
	"mime"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/frame"
)

// maxPreviews are made at once. Each takes up to 40 MB and a core.
const maxPreviews = 2

// findFile returns the item that a request names by its SHA-256.
func findFile(r *http.Request, archive httpSource) (catalogue.Item, error) {
	sum := r.PathValue("sum")
	if raw, err := hex.DecodeString(sum); err != nil || len(raw) != sha256.Size {
		return catalogue.Item{}, failure{http.StatusNotFound, errors.New("a file is named by its SHA-256, in 64 hex digits")}
	}
	found, err := client.Select(r.Context(), archive.Fetcher.Index, catalogue.Filter{Wanted: []string{sum}}, nil)
	items := found.Items
	switch {
	case err != nil:
		return catalogue.Item{}, err
	case len(items) == 0 && len(found.Withdrawn) > 0:
		return catalogue.Item{}, failure{http.StatusGone, client.ErrWithdrawn}
	case len(items) == 0:
		return catalogue.Item{}, absent(found.Coverage, "file")
	}
	// A station could give a false SHA-256, which shows only once the whole file has been read. So if
	// several telescopes claim this hash and the URL does not say which is meant, Range is ignored.
	named := slices.IndexFunc(items, func(it catalogue.Item) bool {
		return it.Path() == r.PathValue("name") || olderName(it) == r.PathValue("name")
	})
	item := items[max(0, named)]
	if named < 0 && slices.ContainsFunc(items, func(it catalogue.Item) bool { return it.Entry.Telescope != item.Entry.Telescope }) {
		r.Header.Del("Range")
	}
	return item, nil
}

func (s *browser) file(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	item, err := findFile(r, archive)
	if err != nil {
		return err
	}
	name := item.Name
	if olderName(item) == r.PathValue("name") {
		name = olderName(item)
	}
	return s.serveItem(w, r, archive, item, path.Base(name))
}

// olderName is the path of an item that does not have its plain name.
func olderName(it catalogue.Item) string {
	it.Standing = catalogue.Older
	return client.Names(mirrorSystem, []catalogue.Item{it})[0]
}

// serveItem sends a file, to be saved under a name.
func (s *browser) serveItem(w http.ResponseWriter, r *http.Request, archive httpSource, item catalogue.Item, name string) error {
	reader := archive.Fetcher.Open(r.Context(), item, nil)
	// A download of several shelves is refused at once if a later one is known to be missing.
	if whole := []catalogue.Item{item}; r.Header.Get("Range") == "" && len(client.ShelvesOf(item)) > 1 &&
		len(s.availability.withoutUnavailable(r.Context(), archive, whole)) == 0 {
		return fmt.Errorf("a part of this file cannot be fetched: %w", client.ErrUnavailable)
	}
	// Once the status is out, a failure can only cut the response short. So the first byte is fetched before it.
	reader.Seek(firstByte(r.Header.Get("Range"), item.Size), io.SeekStart)
	if _, err := reader.Read(make([]byte, 1)); err != nil && err != io.EOF {
		return err
	}
	sendItem(w, r, item, name, reader)
	return nil
}

func sendItem(w http.ResponseWriter, r *http.Request, item catalogue.Item, name string, reader io.ReadSeeker) {
	asDownload(w, name)
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, item.Hash))
	r.Header.Del("If-Modified-Since") // a correction keeps the time of its frame
	serveContent(w, r, head{item.Size, item.Time}, reader)
}

// noLastBytes is a range of the last 0 bytes.
var noLastBytes = regexp.MustCompile(`([=,])\s*-\s*0+\b`)

// serveContent is http.ServeContent, which would answer a range that has no byte with a malformed 206.
func serveContent(w http.ResponseWriter, r *http.Request, file head, content io.ReadSeeker) {
	if ranges := r.Header.Get("Range"); file.size == 0 {
		r.Header.Del("Range")
	} else if ranges != "" {
		r.Header.Set("Range", noLastBytes.ReplaceAllString(ranges, fmt.Sprintf("${1}%d-", file.size)))
	}
	http.ServeContent(w, r, "", time.Unix(0, file.date), content)
}

// asDownload makes sure that a browser never runs the answer as one of this peer's pages.
func asDownload(w http.ResponseWriter, name string) {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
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

// watchedReader tells a failure to fetch a file from a fault in its bytes.
type watchedReader struct {
	io.Reader
	failure error
}

func (w *watchedReader) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if err != nil && err != io.EOF {
		w.failure = err
	}
	return n, err
}

// preview shows a FITS frame as a PNG.
func (s *browser) preview(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	item, err := findFile(r, archive)
	if err != nil {
		return err
	}
	select {
	case s.previewing <- struct{}{}:
	case <-r.Context().Done():
		return r.Context().Err()
	}
	var encoded bytes.Buffer
	source := &watchedReader{Reader: archive.Fetcher.Open(r.Context(), item, nil)}
	picture, err := frame.Preview(source)
	if err == nil {
		err = (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&encoded, picture)
	}
	if <-s.previewing; err != nil && source.failure != nil {
		return source.failure
	} else if err != nil {
		return failure{http.StatusUnsupportedMediaType, err}
	}
	w.Header().Set("Content-Type", "image/png")
	w.Header().Set("Cache-Control", "private, max-age=600")
	w.Write(encoded.Bytes())
	return nil
}

// abortIf breaks off an answer whose status is out, so that the client does not take it for whole.
func abortIf(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}
