package archive

import (
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
)

// wget writes in place, and gives a file the archive's date only once it is whole. So a short file has a later date, as
// a correction has. To tell them apart, a peer records when it wrote each download that has not finished.

// downloadOf names a client's download on disk. Two bytes of a hash tell clients apart, and do not give their addresses away.
func downloadOf(r *http.Request, item catalogue.Item) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return fmt.Sprintf("%.2x-%.8x-%.8x", sha256.Sum256([]byte(host)), sha256.Sum256([]byte(r.URL.Path)), item.Hash)
}

// wgetDownload writes no byte at a time that its record does not cover.
type wgetDownload struct {
	http.ResponseWriter
	served  *client.Served
	record  client.Unfinished
	written int64
}

func (d *wgetDownload) Write(p []byte) (int, error) {
	// The client reads on from its buffers after the last write.
	if now := time.Now(); d.record.Until.Sub(now) < readerTimeout/2 {
		d.record.Until = now.Add(readerTimeout)
		d.served.NoteUnfinished(d.record)
	}
	n, err := d.ResponseWriter.Write(p)
	d.written += int64(n)
	return n, err
}

// recordForWget calls send, and keeps a record of the download until wget has been sent the file's last byte.
func recordForWget(w http.ResponseWriter, r *http.Request, served *client.Served, item catalogue.Item, send func(http.ResponseWriter) error) error {
	hasIt := r.Header.Get("If-Modified-Since") == headOf(item).lastModified() // wget then hangs up, and writes nothing
	if !isWget(r) || r.Method != http.MethodGet || hasIt {
		return send(w)
	}
	d := &wgetDownload{ResponseWriter: w, served: served, record: client.Unfinished{Of: downloadOf(r, item), From: time.Now()}}
	err := send(d)
	if err == nil && r.Context().Err() == nil && d.written >= item.Size-firstByte(r.Header.Get("Range"), item.Size) {
		served.ForgetUnfinished(d.record.Of)
	}
	return err
}
