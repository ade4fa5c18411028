package play

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
	"umbra/internal/stream/playout"
	"umbra/lab/knownbug"
)

func TestANewTSClientIsNotGivenAPictureFromBeforeAnOutage(t *testing.T) {
	first, next := second(t, 1, true), second(t, 2, true)
	synctest.Test(t, func(t *testing.T) {
		h := New()
		h.Chunk(chunkOf(1, first))
		h.State(playout.Behind)
		if h.cache.view().after(nil) == nil {
			t.Error("a picture that has just come was refused")
		}
		time.Sleep(time.Minute)
		for _, state := range []playout.State{playout.Behind, playout.Live} {
			if h.State(state); h.cache.view().after(nil) != nil {
				t.Errorf("%s: a picture that is a minute old was given", state)
			}
		}
		h.Chunk(chunkOf(2, next))
		if seg := h.cache.view().after(nil); seg == nil || seg.number != 2 {
			t.Errorf("the stream is back, and the client was given %v", seg)
		}
	})
}

// ratesHeard returns the sample rates at which ffmpeg decodes a playlist, in order.
func ratesHeard(t *testing.T, playlist string) string {
	log, _ := mediatest.Command(t, "-loglevel info -i "+playlist+" -vn -af ashowinfo -f null -").CombinedOutput()
	return strings.Join(slices.Compact(regexp.MustCompile(`rate:\d+`).FindAllString(string(log), -1)), " ")
}

func TestFFmpegFollowsAChangeOfSampleRateOverHLS(t *testing.T) {
	s, changes := serve(t), mediatest.Changes(t)
	for seq, data := range [][]byte{changes[0], changes[1], changes[0]} {
		s.Chunk(chunkOf(uint64(seq+1), data))
	}
	s.State(playout.Ended)
	if got := ratesHeard(t, s.url+"/live.m3u8"); got != "rate:48000 rate:44100 rate:48000" {
		t.Errorf("it decoded at %q", got)
	}
	last := s.cache.view().files.last()
	if part := last.partFor("VLC/3.0.21 LibVLC/3.0.21"); !bytes.Equal(part.Audio[0].Data, last.part.Audio[0].Data) {
		t.Error("other players get frames that only ffmpeg takes")
	}
}

// changingSound is a show whose sound goes from 48 kHz to 44.1 kHz and back, with four seconds of each.
func changingSound(t *testing.T) (chunks [][]byte) {
	changes := mediatest.Changes(t)
	for i := range 12 {
		content, _ := media.Parse(changes[i/4%2])
		shift := media.Ticks(i+1)*media.Second - content.Video[0].DTS
		content.Video, content.Audio = media.Shifted(content.Video, shift), media.Shifted(content.Audio, shift)
		content.Break, content.Stretch = i%4 == 0, uint32(1+i/4)
		chunks = append(chunks, mediatest.Chunk(t, content))
	}
	return chunks
}

func TestFFmpegFollowsAChangeOfSampleRateAtAGateway(t *testing.T) {
	h := New()
	g := NewGateway(h)
	go g.Run(t.Context())
	server := httptest.NewServer(g)
	defer server.Close()
	for i, data := range changingSound(t)[3:9] {
		h.Chunk(chunkOf(uint64(1+i), data))
	}
	h.State(playout.Ended)
	for v := g.current.Load(); v.state != playout.Ended; v = g.current.Load() {
		<-v.replaced
	}
	if got := ratesHeard(t, server.URL+"/live.m3u8"); got != "rate:48000 rate:44100 rate:48000" {
		t.Errorf("it decoded at %q", got)
	}
	changed := g.current.Load().files[1]
	if other := askGateway(g, "GET", "/live/"+changed.name); !bytes.Equal(other.Body.Bytes(), changed.data) || other.Header().Get("Vary") == "" {
		t.Errorf("other players get other bytes, or a cache is not told to keep the two apart: %v", other.Header())
	}
	own, request := httptest.NewRecorder(), httptest.NewRequest("GET", "/live/"+changed.name, nil)
	request.Header.Set("User-Agent", "libmpv")
	if g.ServeHTTP(own, request); own.Header().Get("Cache-Control") != noCaching {
		t.Error("a cache may keep the frames that only ffmpeg takes")
	}
}

func TestFFmpegFollowsAChangeOfSampleRateInTheReplay(t *testing.T) {
	chunks := changingSound(t)
	replay := Replay{Load: func(_ context.Context, seq uint64) ([]byte, error) { return chunks[seq], nil }}
	for i := range chunks {
		replay.Entries = append(replay.Entries, Entry{Seq: uint64(i), Time: epoch.Add(time.Duration(i) * time.Second), Keyframe: true, Break: i%4 == 0})
	}
	server := httptest.NewServer(replay)
	defer server.Close()
	if got := ratesHeard(t, server.URL+"/replay.m3u8"); got != "rate:48000 rate:44100 rate:48000" {
		t.Errorf("it decoded at %q", got)
	}
	if strings.Contains(replay.fetch("replay.m3u8"), "?") || replay.fetch("2.m4s?sound="+replay.soundOf(t.Context(), 0)) != replay.fetch("2.m4s") {
		t.Error("frames that only ffmpeg takes go to other players, or go out where nothing has changed")
	}
}

// withDroppedPictures returns two chunks with 5 s between their pictures.
func withDroppedPictures(t *testing.T) [][]byte {
	chunks := changingSound(t)[1:3]
	after, _ := media.Parse(chunks[1])
	before, _ := media.Parse(chunks[0])
	last := before.Video[len(before.Video)-1]
	after.Video = media.Shifted(after.Video, last.DTS+last.Length+5*media.Second-after.Video[0].DTS)
	chunks[1] = mediatest.Chunk(t, after)
	return chunks
}

func TestTheReplayGivesThePageNoHoleWhereTheEncoderDroppedPictures(t *testing.T) {
	chunks := withDroppedPictures(t)
	replay := Replay{
		Entries: []Entry{{Seq: 1, Time: epoch, Keyframe: true}, {Seq: 2, Time: epoch.Add(6 * time.Second), Keyframe: true}},
		Load:    func(_ context.Context, seq uint64) ([]byte, error) { return chunks[seq-1], nil },
	}
	var first [2]media.Frame
	for i, path := range []string{"/2.m4s", "/2.m4s?browser=next"} {
		w := httptest.NewRecorder()
		replay.ServeHTTP(w, httptest.NewRequest("GET", path, nil))
		content, err := media.Parse(append(media.Head(nil, false), w.Body.Bytes()...))
		if err != nil {
			t.Fatal(err)
		}
		first[i] = content.Video[0]
	}
	if plain, page := first[0], first[1]; plain.DTS-page.DTS != 5*media.Second || plain.DTS+plain.Delay != page.DTS+page.Delay {
		t.Errorf("the page decodes at %d and shows %d later, and others at %d and %d later", page.DTS, page.Delay, plain.DTS, plain.Delay)
	}
}

// VLC places each picture by the lengths of those before it.
func TestVLCIsGivenNoHoleWhereTheEncoderDroppedPictures(t *testing.T) {
	chunks := withDroppedPictures(t)
	replay := Replay{Load: func(_ context.Context, seq uint64) ([]byte, error) { return chunks[seq-1], nil }}
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		for i, data := range chunks {
			h.Chunk(chunkOf(uint64(1+i), data))
			replay.Entries = append(replay.Entries, Entry{Seq: uint64(1 + i), Time: epoch.Add(time.Duration(6*i) * time.Second), Keyframe: true})
		}
		synctest.Wait()
		viewer := http.NewServeMux()
		h.Register(viewer)
		for path, server := range map[string]http.Handler{
			"/2.m4s": replay, "/live/" + g.current.Load().files[1].name: g, fmt.Sprintf("/live/%d.m4s", h.cache.view().files.last().number): viewer,
		} {
			var first [2]media.Frame
			for i, userAgent := range []string{"Safari", "VLC/3.0.21 LibVLC/3.0.21"} {
				w, request := httptest.NewRecorder(), httptest.NewRequest("GET", path, nil)
				request.Header.Set("User-Agent", userAgent)
				server.ServeHTTP(w, request)
				content, err := media.Parse(append(media.Head(nil, false), w.Body.Bytes()...))
				if err != nil {
					t.Fatal(err)
				}
				first[i] = content.Video[0]
			}
			if plain, vlc := first[0], first[1]; plain.DTS-vlc.DTS != 5*media.Second || plain.DTS+plain.Delay != vlc.DTS+vlc.Delay {
				t.Errorf("%s: VLC decodes at %d and shows %d later, and others at %d and %d later", path, vlc.DTS, vlc.Delay, plain.DTS, plain.Delay)
			}
		}
	})
}

func TestAnHLSPlayerCanWaitForTheShowAndThroughAnOutage(t *testing.T) {
	first, next := second(t, 1, true), second(t, 2, true)
	synctest.Test(t, func(t *testing.T) {
		h, mux := New(), http.NewServeMux()
		h.Register(mux)
		for seq, data := range [][]byte{first, next} {
			h.State(playout.SourceIdle)
			time.Sleep(2 * longOutage)
			time.AfterFunc(time.Hour, func() { h.Chunk(chunkOf(uint64(1+seq), data)) })
			w, request := httptest.NewRecorder(), httptest.NewRequest("GET", "/live.m3u8", nil)
			request.Header.Set("User-Agent", "Lavf/61.7.100")
			mux.ServeHTTP(w, request)
			text := w.Body.String()
			if _, _, listed, _, _ := parsePlaylist(text); w.Code != http.StatusOK || len(listed) != 1+seq || !strings.HasPrefix(text, playlistStart) || strings.Count(text, playlistStart) != 1 {
				t.Errorf("the answer is %d, with %q", w.Code, strings.Fields(text))
			}
			if lines := strings.Count(text, "\n"); lines < int(time.Hour/keepWaiting)-5 {
				t.Errorf("in an hour's wait, %d lines came", lines)
			}
		}
	})
}

func TestAGatewaysTargetDurationNeverChanges(t *testing.T) {
	short, long := second(t, 0, true), second(t, 0, true, lasting(media.Second, 12*media.Second))
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		h.Chunk(chunkOf(1, short))
		h.Chunk(chunkOf(2, long))
		synctest.Wait()
		var seen error
		if strings.Contains(askGateway(g, "GET", "/live.m3u8").Body.String(), "TARGETDURATION:12") {
			seen = errors.New("it has grown to 12 s")
		}
		knownbug.Open(t, "With long exposures a gateway's target duration grows, which strict HLS players may refuse.", seen)
	})
}
