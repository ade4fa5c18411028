package archive_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// Both origins showed the source's second 2. A playlist from before the backup's was archived names the first origin's.
func TestASegmentIsServedAfterAnotherOriginsHasTakenItsPlace(t *testing.T) {
	video := mediatest.Encoded(t, "-s 160x90")
	s := newSwarm(t, 3)
	s.awaitViewers()
	for _, seq := range []uint64{chunk.Number(1, 1), chunk.Number(1, 2), chunk.Number(2, 2), chunk.Number(2, 3)} {
		s.archived(s.showAt(unit.Instant(1e18).Add(time.Duration(chunk.PlaceOf(seq))*time.Second), seq, video, s.keepers))
	}
	get := func(name string) *httptest.ResponseRecorder {
		answer := httptest.NewRecorder()
		s.origin.origin.Handler().ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), "GET", "/archive/replay/"+name, nil))
		return answer
	}
	if list := get("replay.m3u8").Body.String(); strings.Count(list, ".m4s") != 3 || strings.Contains(list, "\n2.") {
		t.Fatalf("the playlist is %s", list)
	}
	s.await("the console counts that second once", func() bool {
		status := s.origin.origin.Status().Origin
		return status.ChunksArchived == 4 && status.SecondsArchived == 3
	})
	for name, want := range map[string]int{"2.m4s": http.StatusOK, "2.mp4": http.StatusOK, "3.m4s": http.StatusNotFound} {
		if answer := get(name); answer.Code != want {
			t.Errorf("%s gives %d, not %d", name, answer.Code, want)
		}
	}
}

func TestTheReplayNamesChunksThatItCannotDecode(t *testing.T) {
	video := mediatest.Encoded(t, "-s 160x90")
	rest, err := media.Parse(video)
	must(t, err)
	rest.Settings, rest.Break, rest.Video = nil, false, rest.Video[1:]
	s := newSwarm(t, 3)
	s.awaitViewers()
	s.archived(s.show(1, video, s.keepers))
	afterGap := chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 4, Time: 1e18 + 3e9}, [][]byte{mediatest.Chunk(t, rest)})
	s.origin.origin.Chunk(afterGap)
	s.archived(catalogue.Stream + "/" + catalogue.ChunkName(7, 4))
	if said := s.request(s.origin.origin.Handler(), "/archive/show").Body.String(); !strings.Contains(said, `"notes":[{"kind":"no-keyframe","from":4,"to":4}]`) {
		t.Errorf("the show is %s", said)
	}
}
