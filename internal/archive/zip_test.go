package archive_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

func TestALongZIPIsRefusedAtOnceIfItsLastFileCannotBeFetched(t *testing.T) {
	s := newSwarm(t, 3)
	away := slices.Clone(s.keepers)
	s.add(map[string][]byte{"last": noise(100)})
	for _, h := range away {
		h.stop()
		s.addKeeper(nil)
	}
	files := map[string][]byte{}
	for i := range 250 {
		files[fmt.Sprint(i)] = noise(100)
	}
	s.add(files)
	page := s.origin.origin.Handler()
	s.await("all files are listed", func() bool { return strings.Contains(s.request(page, "/archive/items").Body.String(), `"total":251`) })
	defer func() {
		if recover() != nil {
			t.Error("the ZIP began, and broke off")
		}
	}()
	if reply := s.request(page, "/archive/selection.zip"); reply.Code != http.StatusServiceUnavailable || !strings.Contains(reply.Body.String(), "1 of the files") {
		t.Errorf("it gave %d: %.200s", reply.Code, reply.Body)
	}
}

func TestAZIPOfSmallFilesFetchesEachPieceOnce(t *testing.T) {
	s := newSwarm(t, 0)
	var reads atomic.Int64
	for range 3 {
		s.addKeeper(watched(func(name string, flag int) error {
			if strings.HasPrefix(name, "shelves/") && flag == os.O_RDONLY {
				reads.Add(1)
			}
			return nil
		}))
	}
	s.awaitKeepers(3)
	files := map[string][]byte{}
	for i := range 500 {
		files[fmt.Sprint(i)] = noise(1000)
	}
	s.add(files)
	reads.Store(0)
	body := s.request(s.origin.origin.Handler(), "/archive/selection.zip").Body.Bytes()
	if reads.Load() >= int64(len(files)) {
		t.Errorf("keepers read a shelf %d times", reads.Load())
	}
	zipped, err := zip.NewReader(bytes.NewReader(body), int64(len(body)))
	must(t, err)
	for name, want := range files {
		if got, err := fs.ReadFile(zipped, "east/night/"+name); !bytes.Equal(got, want) {
			t.Fatalf("%s has other bytes (%v)", name, err)
		}
	}
}
