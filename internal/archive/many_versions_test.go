package archive_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// The versions are written straight into the origin's catalogue, since adding so many takes minutes. A HEAD needs no holder.
func TestAMirrorServesANameThatHasMoreVersionsThanAPage(t *testing.T) {
	s := newSwarm(t, 0)
	s.origin.stop()
	var entries []catalogue.Signed
	for i := range catalogue.MaxPageRows + 1 {
		content := fmt.Append(nil, i)
		size := int64(len(content))
		e := &catalogue.Entry{Telescope: "east", Added: int64(i + 1),
			Files:   []catalogue.File{{Name: "status", Size: size, Hash: sha256.Sum256(content)}},
			Shelves: []catalogue.Shelf{{ID: store.Describe(content).ID(), Size: size}}}
		entries = append(entries, catalogue.Sign(s.origin.cfg.Key, catalogue.Position{Run: 1 << 20, Index: uint32(i)}, e))
	}
	c, err := catalogue.Open(disk.Dir(filepath.Join(s.origin.cfg.Dir, archive.Folder)), identity.Key(s.link.Key), func() int64 { return math.MaxInt64 })
	must(t, err)
	_, err = c.Append(entries)
	must(t, err)
	s.origin.start()

	const folder = "/archive/files/east/"
	page, link := s.origin.origin.Handler(), regexp.MustCompile(`href="([^"]+)"`)
	s.await("every version is listed", func() bool {
		return len(link.FindAllString(s.request(page, folder).Body.String(), -1)) == len(entries)
	})
	// An origin that has restarted with no keeper calls nothing absent by itself.
	s.await("the origin takes the operator's word", func() bool { return archive.VouchAtOrigin(t.Context(), s.origin.cfg.Dir) == nil })
	oldest := sha256.Sum256([]byte("0"))
	for name, want := range map[string]int{"status": http.StatusOK, fmt.Sprintf("status.~%x~", oldest[:4]): http.StatusOK, "status.~00000000~": http.StatusNotFound} {
		reply := httptest.NewRecorder()
		if page.ServeHTTP(reply, httptest.NewRequest(http.MethodHead, folder+name, nil)); reply.Code != want {
			t.Errorf("%s gave %d: %s", name, reply.Code, reply.Body)
		}
	}
}
