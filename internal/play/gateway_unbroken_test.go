package play

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// The rules are those of RFC 8216, 6.2.1 and 6.2.2.
func TestAStrictPlayersPlaylistOnlyGainsAndDropsSegments(t *testing.T) {
	restarted := slices.Concat(restarts(t, func(last *media.Counter) media.Counter {
		return media.Counter{Numbering: media.Numbering{Newest: last.Numbering.Newest}}
	})...)
	for name, c := range map[string]struct {
		chunks []*chunk.Chunk
		breaks int
	}{
		"two restarts":     {restarted, 2},
		"a gap of its own": {slices.Concat(restarted[:8], restarted[9:11]), 1},
		"a takeover":       {takenOver(t), 0},
	} {
		withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
			seen, lastFirst, lastTotal := map[int]listedSegment{}, 0, 0.0
			var segments []listedSegment
			for _, next := range c.chunks {
				h.Chunk(next)
				time.Sleep(holdBack)
				synctest.Wait()
				answer, request := httptest.NewRecorder(), httptest.NewRequest("GET", "/live.m3u8", nil)
				request.Header.Set("User-Agent", "GStreamer souphttpsrc 1.22.0")
				if g.ServeHTTP(answer, request); answer.Code == http.StatusFound {
					answer = askGateway(g, "GET", "/"+answer.Header().Get("Location"))
				}
				if answer.Code == http.StatusServiceUnavailable && len(seen) == 0 {
					continue // it has only just joined
				}
				_, first, listed, total, _ := parsePlaylist(answer.Body.String())
				if _, known := seen[first]; len(seen) > 0 && !known || first < lastFirst || total < min(lastTotal, holdBack.Seconds()) {
					t.Fatalf("after %s, the playlist does not go on from number %d:\n%s", name, lastFirst, answer.Body)
				}
				for i, s := range listed {
					if before, known := seen[first+i]; !known {
						seen[first+i], segments = s, append(segments, s)
					} else if s != before {
						t.Fatalf("after %s, segment %d has changed from %+v to %+v", name, first+i, before, s)
					}
					if code := askGateway(g, "GET", "/"+s.uri).Code; code != http.StatusOK {
						t.Errorf("after %s, %s gives %d", name, s.uri, code)
					}
				}
				lastFirst, lastTotal = first, total
			}
			if breaks := segments[len(segments)-1].discontinuity - segments[0].discontinuity; len(segments) != len(c.chunks) || breaks != c.breaks {
				t.Errorf("after %s, it has listed %d of %d chunks, with %d discontinuities", name, len(segments), len(c.chunks), breaks)
			}
		})
	}
}
