package play

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

func ask(h *Hub, path string) *httptest.ResponseRecorder {
	mux, w := http.NewServeMux(), httptest.NewRecorder()
	h.Register(mux)
	mux.ServeHTTP(w, httptest.NewRequest("GET", path, nil))
	return w
}

// listedSegment is all that a playlist says of one segment. None of it may change.
type listedSegment struct {
	uri, initURI, date string
	discontinuity      int
	length             float64
}

// playlistChecker holds each reload of a live playlist against RFC 8216, and against the reloads before it.
type playlistChecker struct {
	t             *testing.T
	target, first int
	discontinuity int // of the last segment
	seen          map[int]listedSegment
	clock         float64         // the length of all segments seen
	neededUntil   map[int]float64 // on that clock
}

func parsePlaylist(text string) (target, first int, listed []listedSegment, total, start float64) {
	var next listedSegment
	start = math.NaN()
	for _, line := range strings.Fields(strings.Replace(text, lateComment, "", 1)) {
		switch tag, value, _ := strings.Cut(line, ":"); tag {
		case "#EXT-X-TARGETDURATION":
			target, _ = strconv.Atoi(value)
		case "#EXT-X-MEDIA-SEQUENCE":
			first, _ = strconv.Atoi(value)
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			next.discontinuity, _ = strconv.Atoi(value)
		case "#EXT-X-DISCONTINUITY":
			next.discontinuity++
		case "#EXT-X-START":
			fmt.Sscanf(value, "TIME-OFFSET=%f", &start)
		case "#EXT-X-MAP":
			fmt.Sscanf(value, "URI=%q", &next.initURI)
		case "#EXT-X-PROGRAM-DATE-TIME":
			next.date = value
		case "#EXTINF":
			fmt.Sscanf(value, "%f,", &next.length)
		default:
			if next.uri = line; line[0] != '#' {
				listed, total = append(listed, next), total+next.length
			}
		}
	}
	return target, first, listed, total, start
}

func (c *playlistChecker) check(h *Hub, isFull bool) {
	text := ask(h, "/live.m3u8").Body.String()
	require := func(ok bool, rule string) {
		if !ok {
			c.t.Fatalf("%s:\n%s", rule, text)
		}
	}
	target, first, listed, total, start := parsePlaylist(text)
	next := listed[len(listed)-1]
	require(target >= 2 && (c.target == 0 || target == c.target), "the target duration must be constant, and allow for a late chunk")
	require(first >= c.first && next.discontinuity >= c.discontinuity, "sequence numbers must not fall")
	require(!isFull || total >= float64(3*target)-0.001 && len(listed) >= 6, "a playlist must have six segments and three target durations")
	require(math.IsNaN(start) || total-start >= float64(3*target)-0.001, "the start must be three target durations from the end")
	c.target, c.first, c.discontinuity = target, first, next.discontinuity
	for i, seg := range listed {
		require(int(math.Round(seg.length)) <= target, "a segment must fit the target duration")
		before, known := c.seen[first+i]
		require(!known || before == seg, "a segment must not change")
		if !known {
			c.seen[first+i], c.clock = seg, c.clock+seg.length
			require(i == 0 || listed[i-1].initURI == seg.initURI || listed[i-1].discontinuity < seg.discontinuity, "new settings need a discontinuity")
		}
	}
	for i, seg := range listed {
		c.neededUntil[first+i] = max(c.neededUntil[first+i], c.clock+seg.length+total)
	}
	for number, until := range c.neededUntil {
		if seg := c.seen[number]; until < c.clock {
			delete(c.neededUntil, number)
		} else {
			require(ask(h, "/"+seg.uri).Code == http.StatusOK && ask(h, "/"+seg.initURI).Code == http.StatusOK, seg.uri+" must still be served")
		}
	}
}

// lasting makes a chunk one picture that starts at a time and has a length.
func lasting(start, length media.Ticks) func(*media.Content) {
	return func(c *media.Content) {
		c.Video = c.Video[:1]
		c.Video[0].DTS, c.Video[0].Length = start, length
	}
}

func TestLivePlaylistKeepsTheRules(t *testing.T) {
	for _, keyframeEvery := range []uint64{1, 2, 8, 25} {
		t.Run(fmt.Sprint("a keyframe every ", keyframeEvery), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(keyframeEvery, 0))
			checker := playlistChecker{t: t, seen: map[int]listedSegment{}}
			var now media.Ticks
			var seq uint64
			for range 2 { // the viewer restarts
				h, sound := New(), media.Audio{}
				h.State("live")
				checker.neededUntil = map[int]float64{}
				seq = max(seq, uint64(now/media.Second)) + 1
				for i := range 100 {
					length, isBreak := media.Second, i == 0
					switch rng.IntN(20) {
					case 0:
						h.Gap(seq, seq+2)
						seq += 3
					case 1: // the encoder restarts
						isBreak, sound = true, media.Audio{Rate: 44100, Channels: uint8(1 + rng.IntN(2))}
					case 2, 3:
						length = media.Second/10 + media.Ticks(rng.IntN(int(media.Second)))
					case 4:
						length = media.Second + media.Ticks(rng.IntN(int(9*media.Second)))
					}
					h.Chunk(chunkOf(seq, second(t, 0, isBreak || seq%keyframeEvery == 0, lasting(now, length), func(c *media.Content) {
						if c.Break = isBreak; c.Settings != nil {
							c.Settings.Audio = sound
						}
					})))
					seq, now = seq+1, now+length
					checker.check(h, i > 50)
				}
			}
		})
	}
}

func TestBlockingReloadStatus(t *testing.T) {
	data := second(t, 5, true)
	synctest.Test(t, func(t *testing.T) {
		h := New()
		h.State("live")
		h.Chunk(chunkOf(5, data))
		want := func(query string, status int, wait time.Duration) {
			began := time.Now()
			if got := ask(h, "/live.m3u8?"+query).Code; got != status || time.Since(began) != wait {
				t.Errorf("%s got %d after %v, want %d after %v", query, got, time.Since(began), status, wait)
			}
		}
		ahead := func(n uint64) string { return fmt.Sprint("_HLS_msn=", firstNumber(5)+n) }
		for _, query := range []string{ahead(3), "_HLS_msn=x", "_HLS_msn=-1", "_HLS_msn=", "_HLS_part=0"} {
			want(query, http.StatusBadRequest, 0)
		}
		want(ahead(2), http.StatusServiceUnavailable, 6*time.Second)
		want(ahead(1)+"&player=page", http.StatusOK, outageWait)
		h.State("behind")
		want("_HLS_msn=1", http.StatusOK, 0)
		want(ahead(0), http.StatusOK, 0)
		want(ahead(1), http.StatusServiceUnavailable, 6*time.Second)
		h.State("ended")
		want(ahead(99), http.StatusOK, 0)
	})
}

func TestFFmpegPlaysLongChunksInParts(t *testing.T) {
	s := serve(t)
	var want []string
	for seq := range uint64(3) {
		data := second(t, seq, true, lasting(media.Ticks(seq)*5*media.Second, 5*media.Second))
		s.Chunk(chunkOf(seq, data))
		want = append(want, mediatest.Pictures(t, data)...)
	}
	s.State("ended")
	got := mediatest.Hashes(string(mediatest.FFmpeg(t, nil, "-i "+s.url+"/live.m3u8 "+mediatest.HashOutput)))
	if len(got) < 2 || !slices.Equal(got, want[len(want)-len(got):]) {
		t.Errorf("ffmpeg showed %v, want the end of %v", got, want)
	}
}

func TestReplayMarksAChangeOfSettingsWithNoPause(t *testing.T) {
	chunks := mediatest.Changes(t)
	replay := Replay{Load: func(_ context.Context, seq uint64) ([]byte, error) { return chunks[seq], nil }}
	for seq := range uint64(len(chunks)) {
		replay.Entries = append(replay.Entries, Entry{Seq: seq, Time: epoch.Add(time.Duration(seq) * time.Second), Keyframe: true, Break: true})
	}
	site := httptest.NewServer(replay)
	defer site.Close()
	s := &server{t: t, url: site.URL}
	list := string(s.get("/replay.m3u8", http.StatusOK))
	for seq := 1; seq < len(chunks); seq++ {
		init := s.get(fmt.Sprintf("/%d.mp4", seq), http.StatusOK)
		if !strings.Contains(list, fmt.Sprintf("#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI=\"%d.mp4\"", seq)) || !bytes.HasPrefix(chunks[seq], init) {
			t.Errorf("chunk %d lacks its discontinuity or its settings:\n%s", seq, list)
		}
	}
}

func TestSequencesStaySmallAndRiseAcrossARestartUnderLongExposures(t *testing.T) {
	const exposure = 8
	var before liveFile
	for start := range uint64(3) {
		h := New()
		for i := start * 4; i < start*4+4; i++ {
			c := chunkOf(i*exposure, second(t, 0, true, lasting(media.Ticks(i*exposure)*media.Second, exposure*media.Second)))
			c.Seq = 1<<40 + i // as after a restore from the key alone
			h.Chunk(c)
		}
		files := h.cache.view().files
		if first := files[0]; first.number <= before.number || first.breaks <= before.breaks || files.last().number >= 1<<31 {
			t.Errorf("start %d has segment %d after %d, and discontinuity %d after %d", start, first.number, before.number, first.breaks, before.breaks)
		}
		before = *files.last()
	}
}
