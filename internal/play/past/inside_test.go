package past

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"umbra/internal/play"
	"umbra/lab/recut"
)

type archiveOf map[uint64][]byte

func (archiveOf) Entries(*http.Request) ([]play.Entry, error) { return nil, nil }

func (a archiveOf) Chunk(_ *http.Request, seq uint64) ([]byte, error) {
	if a[seq] == nil {
		return nil, ErrNotKept
	}
	return a[seq], nil
}

// The cuts count tenths of a second. Keyframes lie inside the second chunk, and at the start of the last.
func TestGoingBackBeginsAtAKeyframeInsideAChunk(t *testing.T) {
	archive, mux := archiveOf{}, http.NewServeMux()
	for i, cut := range []recut.Cut{{From: 3, To: 7}, {From: 7, To: 14}, {From: 14, To: 20}, {From: 20, To: 30}} {
		archive[uint64(1+i)] = cut.Chunk(t)
	}
	(&Server{Archive: archive}).Register(mux)
	for i, want := range []int{http.StatusNoContent, http.StatusOK, http.StatusOK, http.StatusOK} {
		w := httptest.NewRecorder()
		if mux.ServeHTTP(w, httptest.NewRequest("GET", fmt.Sprint("/past/archived/", 1+i, "?picture=full&seek=1"), nil)); w.Code != want {
			t.Errorf("chunk %d gives %d, not %d", 1+i, w.Code, want)
		}
	}
}
