package play

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
)

func askGateway(g http.Handler, method, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	g.ServeHTTP(w, httptest.NewRequest(method, path, nil))
	return w
}

// listedBy returns all that a playlist says of each segment, by its sequence number.
func listedBy(g http.Handler) map[int]listedSegment {
	w := askGateway(g, "GET", "/live.m3u8")
	if w.Code != http.StatusOK {
		return nil
	}
	_, first, listed, _, _ := parsePlaylist(w.Body.String())
	segments := map[int]listedSegment{}
	for i, s := range listed {
		segments[first+i] = s
	}
	return segments
}

func TestGatewaysAgreeWheneverTheyStartedAndWhateverTheyMissed(t *testing.T) {
	var chunks [][]byte
	for seq := range uint64(30) {
		chunks = append(chunks, second(t, seq, seq%2 == 0, func(c *media.Content) {
			c.Break, c.Stretch = seq%10 == 0, uint32(700+seq/10)
		}))
	}
	synctest.Test(t, func(t *testing.T) {
		hubs, gateways := []*Hub{New(), New()}, []*Gateway{}
		for _, h := range hubs {
			gateways = append(gateways, NewGateway(h))
			go gateways[len(gateways)-1].Run(t.Context())
		}
		compared := 0
		for seq, data := range chunks {
			hubs[0].Chunk(chunkOf(uint64(seq), data))
			if seq >= 11 && seq != 16 {
				hubs[1].Chunk(chunkOf(uint64(seq), data))
			}
			time.Sleep(time.Second)
			synctest.Wait()
			whole := listedBy(gateways[0])
			for number, s := range listedBy(gateways[1]) {
				other, ok := whole[number]
				if !ok {
					continue
				} else if compared++; other != s {
					t.Fatalf("segment %d is %+v on one gateway and %+v on the other", number, other, s)
				}
				for _, path := range []string{s.uri, s.initURI} {
					a, b := askGateway(gateways[0], "GET", "/"+path), askGateway(gateways[1], "GET", "/"+path)
					if a.Code != http.StatusOK || !bytes.Equal(a.Body.Bytes(), b.Body.Bytes()) || !strings.Contains(b.Header().Get("Cache-Control"), "immutable") {
						t.Fatalf("%s: %d and %d, %v, or the bytes differ", path, a.Code, b.Code, b.Header())
					}
				}
			}
		}
		if compared < 60 {
			t.Errorf("only %d segments were on both playlists", compared)
		}
	})
}

func TestAGatewayIsReadOnlyAndNoRefusalIsCached(t *testing.T) {
	data := second(t, 1, true)
	synctest.Test(t, func(t *testing.T) {
		h := New()
		g := NewGateway(h)
		go g.Run(t.Context())
		want := func(method, path string, code int, caching string) string {
			t.Helper()
			synctest.Wait()
			w := askGateway(g, method, path)
			if w.Code != code || w.Header().Get("Cache-Control") != caching || w.Header().Get("Access-Control-Allow-Origin") != "*" {
				t.Errorf("%s %s: %d %v", method, path, w.Code, w.Header())
			}
			return w.Body.String()
		}
		want("GET", "/live.m3u8", http.StatusServiceUnavailable, noCaching)
		h.Chunk(chunkOf(1, data))
		name := regexp.MustCompile(`live/.*m4s`).FindString(want("GET", "/live.m3u8", http.StatusOK, playlistCaching))
		for _, path := range []string{"/status", "/metrics", "/archive/items", "/live/x", "/" + strings.Replace(name, "-1.", "-2.", 1)} {
			want("GET", path, http.StatusNotFound, noCaching)
		}
		want("POST", "/control/keep", http.StatusMethodNotAllowed, noCaching)
		want("OPTIONS", "/"+name, http.StatusNoContent, "")

		// A segment that another gateway has listed already is waited for.
		time.AfterFunc(time.Second, func() { h.Chunk(chunkOf(2, data)) })
		if w := askGateway(g, "GET", "/"+strings.Replace(name, "-1.", "-2.", 1)); w.Code != http.StatusOK {
			t.Errorf("the next segment: %d", w.Code)
		}
		h.State(playout.Behind)
		want("GET", "/live.m3u8", http.StatusServiceUnavailable, noCaching)
	})
}

func TestAGatewayListsChunksOfAHighEpochUnderTheirSignedCount(t *testing.T) {
	var chunks []*chunk.Chunk
	for i := range uint32(3) {
		c := chunkOf(uint64(i), second(t, uint64(i), true, func(c *media.Content) { c.Sequence = 500 + i }))
		c.Seq = chunk.Number(1<<27, 9+i)
		chunks = append(chunks, c)
	}
	synctest.Test(t, func(t *testing.T) {
		h := New()
		g := NewGateway(h)
		go g.Run(t.Context())
		for _, c := range chunks {
			h.Chunk(c)
			synctest.Wait()
		}
		if listed := listedBy(g); len(listed) != 3 || askGateway(g, "GET", "/"+listed[502].uri).Code != http.StatusOK {
			t.Errorf("the playlist has %v", listed)
		}
	})
}
