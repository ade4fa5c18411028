package past

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/play/mixer"
	"umbra/internal/stream/chunk"
)

const fileChunks = ViewerSeconds / filesPerStore

var key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func pick(place, size int) mixer.Pick {
	header := chunk.Header{Seq: chunk.Number(1, uint32(place)), Time: unit.Instant(place) * unit.Instant(time.Second), Flags: chunk.Keyframe}
	data := bytes.Repeat([]byte{byte(place)}, size)
	return mixer.Pick{Chunk: chunk.Signer{Key: key}.Chunk(header, [][]byte{data[:size/2], data[size/2:]})}
}

func newStore(t *testing.T) *Store {
	s := NewStore(t.TempDir())
	s.free = func() int64 { return 1e12 }
	t.Cleanup(func() {
		for s.dropOldestFile() {
		}
	})
	return s
}

func TestTheLastQuarterOfAnHourComesBackAsTheOriginSignedIt(t *testing.T) {
	s := newStore(t)
	for place := 1; place <= 2000; place++ {
		s.keep(pick(place, 100))
		if n := len(s.Seconds()); n < min(place, ViewerSeconds) || n > ViewerSeconds+fileChunks {
			t.Fatalf("after %d chunks, %d are kept", place, n)
		}
	}
	for _, second := range s.Seconds() {
		c, err := s.Read(second.Picture, second.Seq)
		want := pick(int(chunk.PlaceOf(second.Seq)), 100)
		if err != nil || c.Verify(key.Public().(ed25519.PublicKey), c.Sig) != nil || !bytes.Equal(c.Bytes(), want.Bytes()) {
			t.Fatalf("%+v came back wrong: %v", second, err)
		}
	}
	if _, err := s.Read(chunk.Full, chunk.Number(1, 1)); !errors.Is(err, ErrNotKept) {
		t.Errorf("the first chunk gives %v", err)
	}
	if left, _ := os.ReadDir(s.folder); len(left) > 0 && runtime.GOOS != "windows" {
		t.Errorf("a crash would leave %v", left)
	}
}

func TestTheStoreGivesWayOnAFullDriveAndGoesOn(t *testing.T) {
	s := newStore(t)
	room := int64(leftFree + 100*1000)
	s.free = func() int64 { return room - s.bytes }
	for _, c := range []struct{ room, least, most int }{{100, 70, 100}, {0, 0, 0}, {500, 200, 200}} {
		room = int64(leftFree + c.room*1000)
		for place := range 200 {
			s.keep(pick(place, 1000))
		}
		if n := len(s.Seconds()); n < c.least || n > c.most {
			t.Errorf("with room for %d chunks, %d are kept", c.room, n)
		}
	}
}

func TestADriveThatFreesRoomLateCostsOnlyTheOldestFile(t *testing.T) {
	s := newStore(t)
	for place := range 10 * fileChunks {
		s.keep(pick(place, 1000))
	}
	s.free = func() int64 { return leftFree }
	if s.keep(pick(10*fileChunks, 1000)); len(s.Seconds()) != 9*fileChunks+1 {
		t.Errorf("of %d chunks, %d are kept", 10*fileChunks+1, len(s.Seconds()))
	}
}

func TestAWholeSchoolThatGoesBackKeepsItsDecoders(t *testing.T) {
	var server Server
	const screens = 200
	for page := range screens {
		server.feed(fmt.Sprint(page), 1, chunk.Full, 1, nil)
	}
	if server.take("0") == nil {
		t.Errorf("the first of %d pages was forgotten before its next second", screens)
	}
}

func TestADamagedChunkIsMissing(t *testing.T) {
	s := newStore(t)
	s.keep(pick(1, 100))
	s.newest.WriteAt([]byte{0xff}, 50)
	if _, err := s.Read(chunk.Full, chunk.Number(1, 1)); !errors.Is(err, ErrNotKept) {
		t.Errorf("it gives %v", err)
	}
}

// give hands a running store the chunks from one place to another, as fast as it takes them.
func give(s *Store, from, to int) {
	for place := from; place <= to; place++ {
		s.Chunk(chunk.Full, pick(place, 100).Chunk)
		synctest.Wait()
	}
}

func TestTheDiskIsLeftAloneUntilAPageCanGoBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, looks := NewStore(t.TempDir()), 0
		s.free = func() int64 { looks++; return 1e12 }
		go s.Run(t.Context())
		if give(s, 1, 100); looks > 0 || len(s.Seconds()) > 0 {
			t.Fatalf("with no page, the disk was asked %d times, and %d chunks are kept", looks, len(s.Seconds()))
		}
		mux := http.NewServeMux()
		(&Server{Store: s}).Register(mux)
		mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/past/played", nil))
		synctest.Wait()
		give(s, 101, 120)
		// The page's first picture is a few seconds old, and a pause there must be able to go on.
		if kept := s.Seconds(); len(kept) != 20+queuedChunks || kept[0].Seq != chunk.Number(1, 101-queuedChunks) {
			t.Errorf("the store has %v", kept)
		}
	})
}

func TestADiskThatHangsHoldsUpNeitherThePlayerNorTheExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hung := NewStore(t.TempDir()), make(chan struct{})
		defer close(hung)
		s.free = func() int64 { <-hung; return 0 }
		s.Start()
		ctx, exit := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { s.Run(ctx) })
		began := time.Now()
		if give(s, 1, 100); len(s.Seconds()) > 0 || time.Since(began) > 0 {
			t.Errorf("playing took %v, and the store has %v", time.Since(began), s.Seconds())
		}
		exit()
		running.Wait()
	})
}

func TestAStoreThatCannotWriteHoldsNobodyUp(t *testing.T) {
	s := NewStore("/no/such/folder")
	for place := range 10 * queuedChunks { // nothing takes them, as with a disk that hangs
		s.Chunk(chunk.Full, pick(place, 100).Chunk)
	}
	if s.keep(<-s.queue); len(s.Seconds()) > 0 {
		t.Error("a chunk is listed that was not written")
	}
}

func TestTheStoresMemoryDoesNotGrowWithItsChunks(t *testing.T) {
	inUse := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	s, before := newStore(t), inUse()
	for place := range ViewerSeconds + 100 {
		s.keep(pick(place, 20_000))
	}
	if grown := inUse() - before; grown > 1e6 || s.bytes < 18e6 {
		t.Errorf("%d bytes of chunks take %d of memory", s.bytes, grown)
	}
}

func TestTheServerRefusesBadRequestsAndBoundsItsPages(t *testing.T) {
	server, mux := &Server{Store: newStore(t)}, http.NewServeMux()
	server.Register(mux)
	server.Store.keep(pick(1, 100))
	kept := fmt.Sprint("/past/played/", chunk.Number(1, 1))
	get := func(target string) int {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest("GET", target, nil))
		return w.Code
	}
	for target, want := range map[string]int{
		kept + "?picture=full&seek=1":        http.StatusNoContent, // it holds no video
		kept + "?picture=small&seek=1":       http.StatusNotFound,
		kept + "?picture=large&seek=1":       http.StatusBadRequest,
		kept + "?picture=full":               http.StatusBadRequest,
		"/past/played/x?picture=full&seek=1": http.StatusBadRequest,
	} {
		if got := get(target); got != want {
			t.Errorf("%s gives %d, not %d", target, got, want)
		}
	}
	for page := range 3 * maxPages {
		get(fmt.Sprint(kept, "?picture=full&seek=1&page=", page))
	}
	if len(server.pages) != maxPages {
		t.Errorf("%d pages are remembered", len(server.pages))
	}
}
