package origin

import (
	"bytes"
	"net/http"
	"time"
)

// servePreview is GET /control/preview.
func (o *origin) servePreview(w http.ResponseWriter, r *http.Request) {
	still, err := o.ingest.Preview(r.FormValue("name"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", "video/mp4")
	w.Header().Set("Cache-Control", "no-store")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(still))
}
