package past

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"umbra/internal/stream/chunk"
)

func TestAServerLendsBothPicturesOfALongShow(t *testing.T) {
	s := NewServerStore(t.TempDir())
	s.free = func() int64 { return 1e12 }
	t.Cleanup(func() {
		for s.dropOldestFile() {
		}
	})
	l := NewLender(nil, s)
	const seconds = 2 * ViewerSeconds
	for place := 1; place <= seconds; place++ {
		for picture := range chunk.Pictures {
			if !l.Keep(picture, pick(place, 100-50*int(picture)).Chunk, false) {
				t.Fatal("the server keeps nothing")
			}
			s.keep(<-s.queue)
		}
	}
	var got *chunk.Chunk
	var oldest uint64
	l.Loaded = func(_ chunk.Picture, _ uint64, c *chunk.Chunk, lowest uint64) { got, oldest = c, lowest }
	first := chunk.Number(1, 1)
	for picture, size := range []uint32{100, 50} {
		if l.read(t.Context(), load{chunk.Picture(picture), first}); got == nil || got.Size != size {
			t.Errorf("the first second of picture %d is %+v", picture, got)
		}
	}
	s.dropOldestFile()
	if l.read(t.Context(), load{chunk.Full, first}); got != nil || oldest != first+uint64(s.fileChunks()/2) {
		t.Errorf("once it is dropped, the first second is %+v, and the oldest is %d", got, oldest)
	}
}

func TestAViewerHoldsNothingForOthersUntilItsStoreHasStarted(t *testing.T) {
	s := newStore(t)
	l := NewLender(s, s.Companion())
	if l.Keep(chunk.Full, pick(1, 10).Chunk, false) {
		t.Error("it holds a second before the start")
	}
	if s.Start(); !l.Keep(chunk.Small, pick(2, 10).Chunk, false) || len(l.Beside.queue) != 1 {
		t.Error("it does not keep the small picture after the start")
	}
}

func TestABadRequestForOtherPeersSecondsIsRefused(t *testing.T) {
	mux := http.NewServeMux()
	new(Server).Register(mux)
	for _, query := range []string{"", "seq=1&timeMs=-5&inHandMs=0&picture=full", "seq=0&timeMs=99999999999999&inHandMs=0&picture=full", "seq=1&timeMs=5&inHandMs=0&picture=huge"} {
		answer := httptest.NewRecorder()
		if mux.ServeHTTP(answer, httptest.NewRequest("GET", "/past/fetched?"+query, nil)); answer.Code != http.StatusBadRequest {
			t.Errorf("%q gives %d", query, answer.Code)
		}
	}
}
