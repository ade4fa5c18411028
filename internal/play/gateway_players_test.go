package play

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
)

func playlistFor(t *testing.T, g *Gateway, userAgent string) *httptest.ResponseRecorder {
	t.Helper()
	synctest.Wait()
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/live.m3u8", nil)
	r.Header.Set("User-Agent", userAgent)
	if g.ServeHTTP(w, r); w.Code != http.StatusOK {
		t.Fatalf("%s gets %d", userAgent, w.Code)
	}
	return w
}

func targetOf(answer *httptest.ResponseRecorder) (target time.Duration) {
	_, rest, _ := strings.Cut(answer.Body.String(), "TARGETDURATION:")
	fmt.Sscanf(rest, "%d", &target)
	return target * time.Second
}

// ffmpeg and mpv give up after 100 reloads with nothing new.
func TestFFmpegsReloadsAtAGatewayOutlastHoursWithoutAnEncoder(t *testing.T) {
	data := second(t, 1, true)
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		for n := range uint64(10) {
			h.Chunk(chunkOf(100+n, data))
		}
		h.State(playout.SourceIdle)
		var away time.Duration
		for range 100 {
			answer := playlistFor(t, g, "Lavf/61.7.100")
			wait := targetOf(answer) / 2
			if wait > max(time.Second, away/10) || wait > time.Second && (answer.Header().Get("Vary") != "User-Agent" || answer.Header().Get("Cache-Control") != noCaching) {
				t.Fatalf("after %v ffmpeg is told to wait %v, with %v", away, wait, answer.Header())
			}
			time.Sleep(wait)
			away += wait
		}
		if away < 10*time.Hour {
			t.Errorf("the reloads last %v", away)
		}
		if target := targetOf(playlistFor(t, g, "Safari")); target != liveTarget {
			t.Errorf("other players get a target of %v", target)
		}
	})
}

func TestAGatewayMarksAGapThatOnlyItHadForVLCAlone(t *testing.T) {
	var origin media.Numbering
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		for place := uint32(1); place <= 31; place++ {
			data := second(t, uint64(place), true, func(c *media.Content) { c.Stretch = 1 })
			if c := signedBy(&origin, 1, place, noon.Add(time.Duration(place)*time.Second), data); place <= 6 || place == 31 {
				h.Chunk(c)
			}
		}
		for userAgent, want := range map[string]bool{"VLC/3.0.21": true, "Safari": false} {
			answer := playlistFor(t, g, userAgent)
			list := answer.Body.String()
			_, _, listed, _, _ := parsePlaylist(list)
			files := g.current.Load().files
			last := files[len(files)-1]
			if len(listed) != 1 || listed[0].discontinuity != int(last.breaks) || answer.Header().Get("Vary") != "User-Agent" ||
				strings.Contains(list, "#EXT-X-DISCONTINUITY\n") != want || bytes.HasPrefix(askGateway(g, "GET", "/"+listed[0].uri).Body.Bytes(), last.initData) != want {
				t.Errorf("%s gets %v and\n%s", userAgent, answer.Header(), list)
			}
		}
	})
}

func TestFFmpegMissesNothingThatCameWhileAGatewayHadItWait(t *testing.T) {
	data := second(t, 1, true)
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		const before = 10
		for n := range uint64(before) {
			h.Chunk(chunkOf(1+n, data))
		}
		h.State(playout.SourceIdle)
		time.Sleep(5 * time.Minute)
		wait := targetOf(playlistFor(t, g, "Lavf")) / 2
		h.State(playout.Live)
		for n := range uint64(wait / time.Second) {
			h.Chunk(chunkOf(1+before+n, data))
			time.Sleep(time.Second)
		}
		if _, first, _, _, _ := parsePlaylist(playlistFor(t, g, "Lavf").Body.String()); first > 1+before {
			t.Errorf("after segment %d, ffmpeg finds a list that begins at %d", before, first)
		}
	})
}
