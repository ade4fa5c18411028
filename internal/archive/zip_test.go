package archive_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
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
