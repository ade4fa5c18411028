package archive

import (
	"crypto/sha256"
	"errors"
	"hash/maphash"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
)

// wget and rclone do not say which version of a name they have a part of. So a peer remembers which it last began to give them.
// rclone fetches the parts of a large file in any order, but lists the file before each try. So for rclone a listing counts as a beginning.

// maxTransfers take about 10 MB.
const maxTransfers = 1 << 16

var errMayBeOtherVersion = failure{http.StatusConflict, errors.New("this name has had other bytes, so your part may be of another version: fetch the file from its start")}

// transfer is one client's latest download of a name from its first byte.
type transfer struct {
	hash         [sha256.Size]byte
	began, ended time.Time
	brokeOff     bool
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
	switch _, same := ts.of(r, item); {
	case !isWget(r) && !isRclone(r):
	case r.Method != http.MethodGet:
		ts.noteListed(r, r.URL.Path, item)
	case r.Header.Get("Range") == "" || isWget(r) && firstByte(r.Header.Get("Range"), math.MaxInt64) == 0:
		defer ts.begin(r, r.URL.Path, item)()
	case item.ReplacedAt != 0 && !same && r.Header.Get("If-Range") == "":
		return errMayBeOtherVersion
	}
	return send()
}

// noteListed lets rclone fetch any part of the version that it is being told of.
func (ts *transfers) noteListed(r *http.Request, path string, item catalogue.Item) {
	if isRclone(r) && item.ReplacedAt != 0 {
		ts.begin(r, path, item)()
	}
}

func (ts *transfers) begin(r *http.Request, path string, item catalogue.Item) (end func()) {
	key, t := transferKey(r, path), transfer{hash: item.Hash, began: time.Now()}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.latest == nil || len(ts.latest) == maxTransfers {
		ts.latest = map[uint64]transfer{}
	}
	ts.latest[key] = t
	return func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		if ts.latest[key] == t {
			ts.latest[key] = transfer{t.hash, t.began, time.Now(), r.Context().Err() != nil}
		}
	}
}
