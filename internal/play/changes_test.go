package play

import (
	"bytes"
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

func TestFFmpegFollowsAChangeOfSampleRateAtAGateway(t *testing.T) {
	h := New()
	g := NewGateway(h)
	go g.Run(t.Context())
	server := httptest.NewServer(g)
	defer server.Close()
	for i, data := range mediatest.Changes(t)[:2] {
		content, _ := media.Parse(data)
		content.Break, content.Stretch = true, uint32(1+i)
		h.Chunk(chunkOf(uint64(1+i), mediatest.Chunk(t, content)))
	}
	h.State(playout.Ended)
	for v := g.current.Load(); v.state != playout.Ended; v = g.current.Load() {
		<-v.replaced
	}
	var seen error
	if got := ratesHeard(t, server.URL+"/live.m3u8"); got == "rate:48000" && len(listedBy(g)) == 2 {
		seen = errors.New("it decoded all as 48 kHz")
	}
	knownbug.Open(t, "After a change of the sound's sample rate, ffmpeg and mpv play a gateway or the replay at the wrong pitch.", seen)
}

// A player that plays all that it is given, in real time, stands in for mpv and VLC.
func TestAPlayerIsBackAtLiveAfterAStall(t *testing.T) {
	h := New()
	h.State(playout.Live)
	var shownUntil time.Duration
	var last *segment
	const seconds, stallFrom, stallUntil = 25, 5, 15
	for n := range uint64(seconds) {
		came := time.Duration(n+1) * time.Second
		if n >= stallFrom {
			came = max(came, stallUntil*time.Second)
		}
		h.Chunk(chunkOf(1+n, second(t, n, true)))
		if seg := h.cache.view().after(last); seg != nil {
			last, shownUntil = seg, max(shownUntil, came)+seg.Length().Duration()
		}
	}
	var seen error
	if lag := shownUntil - seconds*time.Second; lag > playout.MaxLag {
		seen = fmt.Errorf("10 s after the stall it is %v from live", lag)
	}
	knownbug.Open(t, "VLC and mpv keep a stall as delay, and nothing tells their user.", seen)
}

func TestAnHLSPlayerCanWaitForTheShow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := New()
		h.State(playout.SourceIdle)
		var seen error
		if code := ask(h, "/live.m3u8").Code; code != http.StatusOK {
			seen = fmt.Errorf("before the first picture the playlist answers %d, at which players quit", code)
		}
		knownbug.Open(t, "Over HLS, players give up if there is no picture within 15 s of opening, and ffmpeg and mpv after an outage of five minutes.", seen)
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

func TestTheLastExposureBeforeACutEndsWithIt(t *testing.T) {
	var splicer media.Splicer
	add := func(seq uint64, edits ...func(*media.Content)) media.Ticks {
		content, err := media.Parse(second(t, 0, true, edits...))
		if err != nil {
			t.Fatal(err)
		}
		return splicer.Add(seq, content).Video[0].DTS
	}
	exposure := add(1, lasting(0, 20*media.Second))
	cut := add(2, lasting(2*media.Second, media.Second), func(c *media.Content) { c.Break = true })
	var seen error
	if shown := (cut - exposure).Duration(); shown > 3*time.Second {
		seen = fmt.Errorf("a picture that was on air for 2 s lasts %v", shown)
	}
	knownbug.Open(t, "A cut away from a camera with long exposures delays players by up to one exposure.", seen)
}
