package play

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
	"umbra/lab/knownbug"
)

// ffmpegPlayer is a version of ffmpeg, and the port from which it asks.
type ffmpegPlayer struct {
	userAgent string
	port      int
}

var ffmpeg6, ffmpeg8 = ffmpegPlayer{"Lavf/60.16.100", 1}, ffmpegPlayer{"Lavf/62.3.100", 2}

// ask asks as the player does, or as a cache does for it.
func (p ffmpegPlayer) ask(server http.Handler, path string, throughCache bool) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", path, nil)
	r.RemoteAddr = fmt.Sprint("192.0.2.1:", p.port)
	if r.Header.Set("User-Agent", p.userAgent); !throughCache {
		r.Header.Set("Range", "bytes=0-")
	}
	server.ServeHTTP(w, r)
	return w
}

func asFFmpeg(server http.Handler, path string, throughCache bool) *httptest.ResponseRecorder {
	return ffmpeg6.ask(server, path, throughCache)
}

// reloadsWhileAway has the encoder stay away for a while, and returns how many of ffmpeg's reloads have nothing new.
func reloadsWhileAway(t *testing.T, atGateway, throughCache bool, away time.Duration) (inVain int) {
	data := second(t, 1, true, func(c *media.Content) { c.Break = true })
	// After a short absence the origin counts one more break. After a long one, the gateway's playlist begins anew.
	next := data
	if away < pacedLag {
		next = second(t, 1, true, func(c *media.Content) { c.Break, c.Stretch = true, 1 })
	}
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		var server http.Handler = g
		if mux := http.NewServeMux(); !atGateway {
			h.Register(mux)
			server = mux
		}
		end := func() (int, string) {
			_, first, listed, _, _ := parsePlaylist(asFFmpeg(server, "/live.m3u8", throughCache).Body.String())
			return first + len(listed), listed[len(listed)-1].uri
		}
		h.Chunk(chunkOf(1, data))
		synctest.Wait()
		time.Sleep(overdue)
		began := time.Now()
		had, last := end()
		if again, _ := end(); again != had || time.Since(began) > 0 {
			t.Error("a player that has a segment to fetch is kept waiting")
		}
		asFFmpeg(server, "/"+last, throughCache)
		time.AfterFunc(2*time.Second, func() { h.State(playout.SourceIdle) })
		time.AfterFunc(away, func() { h.State(playout.Live); h.Chunk(chunkOf(2, next)) })
		for now, _ := end(); now == had; now, _ = end() {
			inVain++
			time.Sleep(liveTarget / 2)
		}
	})
	return inVain
}

// ffmpeg 6.1 quits after two.
func TestNoReloadOfFFmpegsIsInVainWhileTheEncoderIsAway(t *testing.T) {
	for _, atGateway := range []bool{false, true} {
		for _, away := range []time.Duration{3 * time.Second, time.Hour} {
			if inVain := reloadsWhileAway(t, atGateway, false, away); inVain > 0 {
				t.Errorf("in %v, %d had nothing new (at a gateway: %v)", away, inVain, atGateway)
			}
		}
	}
}

func TestFFmpeg6OutlastsARestartOfTheEncoderBehindACache(t *testing.T) {
	var seen error
	if inVain := reloadsWhileAway(t, true, true, 5*time.Second); inVain >= 2 {
		seen = fmt.Errorf("%d reloads had nothing new", inVain)
	}
	knownbug.Open(t, "Behind a cache, ffmpeg 6 quits HLS with 0 when the encoder restarts or the backup takes over.", seen)
}

// ffmpeg prints each comment of a playlist.
func TestAPlaylistThatMayEndFFmpeg6SaysThatTheShowGoesOn(t *testing.T) {
	data := second(t, 1, true, func(c *media.Content) { c.Break = true })
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		says := func() bool {
			synctest.Wait()
			return strings.Contains(asFFmpeg(g, "/live.m3u8", true).Body.String(), "\n# The show has not ended")
		}
		if h.Chunk(chunkOf(1, data)); says() {
			t.Error("it says so while segments come")
		}
		if time.Sleep(overdue); !says() {
			t.Error("it does not say so when the next segment is late")
		}
		if h.State(playout.Ended); says() {
			t.Error("it says so after the end")
		}
	})
}

// One player records, and has the old playlist's end at once. The other reads at playing speed, and fetches it seconds later.
func TestAnotherPlayerDoesNotMakeFFmpeg6QuitAtATakeover(t *testing.T) {
	chunks := takenOver(t)
	for _, paced := range []ffmpegPlayer{ffmpeg8, {ffmpeg6.userAgent, 3}} {
		withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
			for _, c := range chunks[:playlistLength] {
				h.Chunk(c)
			}
			synctest.Wait()
			old := g.current.Load().files
			for i, f := range old {
				asFFmpeg(g, "/live/"+f.name, false)
				time.AfterFunc(time.Duration(max(0, i-playlistLength+3))*time.Second, func() { paced.ask(g, "/live/"+f.name, false) })
			}
			h.Chunk(chunks[playlistLength])
			inVain := 0
			for time.Sleep(overdue); strings.Contains(asFFmpeg(g, "/live.m3u8", false).Body.String(), old[0].name); time.Sleep(liveTarget / 2) {
				inVain++
			}
			if inVain > 0 {
				t.Errorf("beside %s, %d reloads had nothing new", paced.userAgent, inVain)
			}
		})
	}
}

func TestAPlayerThatHasLeftDoesNotMakeOneLikeItQuit(t *testing.T) {
	data := second(t, 1, true)
	for _, player := range []ffmpegPlayer{ffmpeg6, {"libmpv", 1}} {
		withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
			for seq := range uint64(playlistLength) {
				h.Chunk(chunkOf(1+seq, data))
			}
			synctest.Wait()
			old := g.current.Load().files
			for _, f := range append(old[:1:1], old...) { // the other took a still picture
				player.ask(g, "/live/"+f.name, false)
			}
			time.AfterFunc(4*time.Second, func() { h.Chunk(chunkOf(1+playlistLength, data)) })
			time.Sleep(overdue)
			if list := player.ask(g, "/live.m3u8", false).Body.String(); strings.HasSuffix(strings.TrimSpace(list), old[len(old)-1].name) {
				t.Errorf("a reload by %s has nothing new", player.userAgent)
			}
		})
	}
}
