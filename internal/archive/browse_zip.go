package archive

import (
	"archive/zip"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
)

// tickOf tells an item from others with the same bytes. It is short, so that many fit in one address.
func tickOf(it catalogue.Item) string {
	sum := sha256.Sum256(append(it.Hash[:], it.Path()...))
	return fmt.Sprintf("%x", sum[:5])
}

// selected returns all the files that a request picks. If it has ticks, those are exactly the ticked ones.
func (s *browser) selected(r *http.Request, archive httpSource) (items []catalogue.Item, err error) {
	filter, _, err := s.filterOf(r, archive)
	if err != nil {
		return nil, err
	}
	view, _, _, err := s.page(r.Context(), archive, catalogue.Query{Filter: filter, Limit: 1})
	if err != nil {
		return nil, err
	}
	ticks := slices.Compact(slices.Sorted(slices.Values(r.URL.Query()["tick"])))
	if view.MayBeShort && len(ticks) == 0 { // ticks say themselves what the ZIP must hold
		return nil, client.ErrMayBeShort
	}
	for it, err := range view.All(r.Context(), catalogue.Query{Filter: filter}) {
		if err != nil {
			return nil, err
		} else if len(ticks) == 0 || slices.Contains(ticks, tickOf(it)) {
			items = append(items, it)
		}
	}
	switch gone := len(ticks) - len(items); {
	case gone > 0 && !view.Coverage.Current, len(ticks)+len(items) == 0:
		return nil, absent(view.Coverage, "file")
	case gone > 0:
		return nil, failure{http.StatusGone, fmt.Errorf("%d of the ticked files are no longer listed: untick all, and choose again", gone)}
	}
	return items, nil
}

// selection sends the files that match a filter as one ZIP file, uncompressed.
func (s *browser) selection(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	items, err := s.selected(r, archive)
	if err != nil {
		return err
	}
	if missing := len(items) - len(s.availability.withoutUnavailable(r.Context(), archive, items)); missing > 0 {
		return fmt.Errorf("%d of the files cannot be fetched: %w", missing, client.ErrUnavailable)
	}
	if asDownload(w, "frames.zip"); r.Method == http.MethodHead {
		return nil
	}
	http.NewResponseController(w).Flush()
	out, reader := zip.NewWriter(w), archive.Fetcher.Open(r.Context(), items[0], nil)
	// Windows' rules for names are the strictest, and they leave no backslash to climb out of a folder with.
	for i, name := range namesFor("windows", items) {
		var member io.Writer
		if member, err = out.CreateHeader(&zip.FileHeader{Name: name, Modified: time.Unix(0, items[i].FileDate()).UTC()}); err == nil {
			reader.TurnTo(items[i])
			_, err = io.Copy(member, reader)
		}
		abortIf(err)
	}
	abortIf(out.Close())
	return nil
}
