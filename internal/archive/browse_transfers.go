package archive

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"hash/maphash"
	"net"
	"net/http"
	"strings"
	"sync"

	"umbra/internal/archive/catalogue"
)

// wget and rclone do not say which version of a name they have a part of. So they cannot resume a name that has had other bytes.
// rclone also fetches the parts of a large file in any order, but lists the file before each try. So one that has been given nothing may begin anywhere in the version that it has listed,
// and a peer remembers which version it last began to give it.

// maxTransfers take about 10 MB.
const maxTransfers = 1 << 16

var errMayBeOtherVersion = failure{http.StatusConflict, errors.New("this name has had other bytes, so your part may be of another version: fetch the file from its start")}

// transfer has the hashes of the version of a name that one rclone was last given, and of the correction that it has been told of since.
type transfer struct{ begun, listed [sha256.Size]byte }

// transfers is safe for concurrent use, and its zero value is empty.
type transfers struct {
	mu     sync.Mutex
	latest map[uint64]transfer
}

func transferKey(r *http.Request, path string) uint64 {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return maphash.Comparable(linkedSeed, [3]string{host, r.UserAgent(), path})
}

// admit fails if a mirroring tool asks for a part of a file whose other parts it may have from another version.
func (ts *transfers) admit(r *http.Request, item catalogue.Item) error {
	key, ranges := transferKey(r, r.URL.Path), r.Header.Get("Range")
	ts.mu.Lock()
	last := ts.latest[key]
	ts.mu.Unlock()
	whole, resumes := ranges == "" || ranges == "bytes=0-", strings.HasSuffix(ranges, "-")
	switch {
	case !isWget(r) && !isRclone(r):
	case r.Method != http.MethodGet:
		ts.noteListed(r, r.URL.Path, item)
	case !whole && item.ReplacedAt != 0 && (resumes || cmp.Or(last.begun, last.listed) != item.Hash) && r.Header.Get("If-Range") == "":
		ts.change(key, func(t *transfer) { *t = transfer{} }) // rclone now drops its parts, and lists the file again
		return errMayBeOtherVersion
	case isRclone(r):
		ts.change(key, func(t *transfer) { *t = transfer{begun: item.Hash} })
	}
	return nil
}

// noteListed leaves the note of an earlier download as it is, since the rclone that lists may be another at that address.
func (ts *transfers) noteListed(r *http.Request, path string, item catalogue.Item) {
	if isRclone(r) && item.ReplacedAt != 0 {
		ts.change(transferKey(r, path), func(t *transfer) { t.listed = item.Hash })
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
