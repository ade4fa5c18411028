package archive

import (
	"crypto/sha256"
	"errors"
	"hash/maphash"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
)

// wget and rclone do not say which version of a name they have a part of. So they cannot resume a name that has had other bytes.
// rclone also fetches the parts of a large file in any order, but lists the file before each try. So one that has been given nothing may begin anywhere in the version that it has listed,
// and a peer remembers which version it last began to give it.

// maxTransfers take about 15 MB.
const maxTransfers = 1 << 16

var errMayBeOtherVersion = failure{http.StatusConflict, errors.New("this name has had other bytes, so your part may be of another version: fetch the file from its start")}

// transfer is one client's latest download of a name from its first byte.
type transfer struct {
	hash         [sha256.Size]byte
	began, ended time.Time
	brokeOff     bool
	// listed is the corrected version that rclone has been told of since.
	listed [sha256.Size]byte
}

// mayHaveDated reports whether a file with that date may be what the transfer left when it broke off. wget gives a file
// the archive's date only once it is whole. HTTP's dates have whole seconds, and the client reads on from its buffers.
func (t transfer) mayHaveDated(date time.Time) bool {
	return date.After(t.began.Add(-time.Second)) && (t.ended.IsZero() || t.brokeOff && date.Before(t.ended.Add(readerTimeout)))
}

// transfers is safe for concurrent use, and its zero value is empty.
type transfers struct {
	mu     sync.Mutex
	latest map[uint64]transfer
}

func transferKey(r *http.Request, path string) uint64 {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return maphash.Comparable(linkedSeed, [3]string{host, r.UserAgent(), path})
}

// of returns the client's latest transfer of the request's name, and reports whether that was of the item.
func (ts *transfers) of(r *http.Request, item catalogue.Item) (transfer, bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.latest[transferKey(r, r.URL.Path)]
	return t, t.hash == item.Hash
}

// serve calls send, unless a mirroring tool asks for a part of a file whose other parts it may have from another version.
func (ts *transfers) serve(r *http.Request, item catalogue.Item, send func() error) error {
	last, same := ts.of(r, item)
	ranges, onlyListed := r.Header.Get("Range"), last.began.IsZero() && last.listed == item.Hash
	resumes := strings.HasSuffix(ranges, "-")
	switch {
	case !isWget(r) && !isRclone(r):
	case r.Method != http.MethodGet:
		ts.noteListed(r, r.URL.Path, item)
	case ranges == "" || ranges == "bytes=0-":
		defer ts.begin(r, item)()
	case item.ReplacedAt != 0 && (resumes || !same && !onlyListed) && r.Header.Get("If-Range") == "":
		ts.change(transferKey(r, r.URL.Path), func(t *transfer) { *t = transfer{} }) // rclone now drops its parts, and lists the file again
		return errMayBeOtherVersion
	case isRclone(r):
		defer ts.begin(r, item)()
	}
	return send()
}

// noteListed leaves the note of an earlier download as it is, since the rclone that lists may be another at that address.
func (ts *transfers) noteListed(r *http.Request, path string, item catalogue.Item) {
	if isRclone(r) && item.ReplacedAt != 0 {
		ts.change(transferKey(r, path), func(t *transfer) { t.listed = item.Hash })
	}
}

func (ts *transfers) begin(r *http.Request, item catalogue.Item) (end func()) {
	key, began := transferKey(r, r.URL.Path), time.Now()
	ts.change(key, func(t *transfer) { *t = transfer{hash: item.Hash, began: began} })
	return func() {
		ts.change(key, func(t *transfer) {
			if t.began.Equal(began) {
				t.ended, t.brokeOff = time.Now(), r.Context().Err() != nil
			}
		})
	}
}

func (ts *transfers) change(key uint64, edit func(*transfer)) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.latest[key]
	if edit(&t); ts.latest == nil || len(ts.latest) == maxTransfers {
		ts.latest = map[uint64]transfer{}
	}
	ts.latest[key] = t
}
