package archive

import (
	"archive/zip"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"image/png"
	"io"
	"mime"
	"net/http"
	"path"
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
		return catalogue.Item{}, failure{http.StatusNotFound, found.Coverage.NoSuch("file")}
	}
	// A station could give a false SHA-256, which shows only once the whole file has been read. So if
	// several telescopes claim this hash and the URL does not say which is meant, Range is ignored.
	named := slices.IndexFunc(items, func(it catalogue.Item) bool { return it.Path() == r.PathValue("name") })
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
	return s.serveItem(w, r, archive, item)
}

func (s *browser) serveItem(w http.ResponseWriter, r *http.Request, archive httpSource, item catalogue.Item) error {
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
	sendItem(w, r, item, reader)
	return nil
}

// serveInFolder is serveItem for mirrors. They ask for the head of every file, to learn its size and time, and that needs no holder.
func (s *browser) serveInFolder(w http.ResponseWriter, r *http.Request, archive httpSource, item catalogue.Item) error {
	if r.Method != http.MethodHead {
		return s.serveItem(w, r, archive, item)
	}
	sendItem(w, r, item, archive.Fetcher.Open(r.Context(), item, nil))
	return nil
}

func sendItem(w http.ResponseWriter, r *http.Request, item catalogue.Item, reader io.ReadSeeker) {
	asDownload(w, path.Base(item.Name))
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, item.Hash))
	r.Header.Del("If-Modified-Since") // a correction keeps the time of its frame
	http.ServeContent(w, r, "", time.Unix(0, item.Time), reader)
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
	picture, err := frame.Preview(archive.Fetcher.Open(r.Context(), item, nil))
	if err == nil {
		err = (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&encoded, picture)
	}
	if <-s.previewing; errors.Is(err, frame.ErrNoPreview) {
		return failure{http.StatusUnsupportedMediaType, err}
	} else if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "image/png")
	w.Header().Set("Cache-Control", "private, max-age=600")
	w.Write(encoded.Bytes())
	return nil
}

// selection sends the files that match a filter as one ZIP file, uncompressed.
func (s *browser) selection(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	filter, _, err := s.filterOf(r, archive)
	if err != nil {
		return err
	}
	query := catalogue.Query{Filter: filter, Limit: defaultLimit}
	view, first, _, err := s.wholePage(r.Context(), archive, query)
	if err != nil || len(first) == 0 {
		return cmp.Or[error](err, failure{http.StatusNotFound, errors.New("no file matches")})
	}
	if missing := len(first) - len(s.availability.withoutUnavailable(r.Context(), archive, first)); missing > 0 {
		return fmt.Errorf("%d of the files cannot be fetched: %w", missing, client.ErrUnavailable)
	}
	if asDownload(w, "frames.zip"); r.Method == http.MethodHead {
		return nil
	}
	http.NewResponseController(w).Flush()
	out := zip.NewWriter(w)
	for it, err := range view.All(r.Context(), query) {
		var member io.Writer
		if err == nil {
			// Windows' rules for names are the strictest, and they leave no backslash to climb out of a folder with.
			member, err = out.CreateHeader(&zip.FileHeader{Name: client.NameOn("windows", it), Modified: time.Unix(0, it.Time).UTC()})
		}
		if err == nil {
			err = archive.Fetcher.Copy(r.Context(), member, it, nil)
		}
		abortIf(err)
	}
	abortIf(out.Close())
	return nil
}

// abortIf breaks off an answer whose status is out, so that the client does not take it for whole.
func abortIf(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}
