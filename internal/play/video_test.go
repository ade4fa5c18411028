package play

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/app/demo/clip"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// second is the clip's second n as a chunk. If keyframe is false it only claims to be none, so
// that it still decodes alone.
func second(t testing.TB, n uint64, keyframe bool, change ...func(*media.Content)) []byte {
	t.Helper()
	all, err := clip.Seconds()
	if err != nil {
		t.Fatal(err)
	}
	c := all[n]
	if !keyframe {
		c.Settings, c.Video[0].IDR = nil, false
	}
	for _, f := range change {
		f(&c)
	}
	return mediatest.Chunk(t, c)
}

func (s *server) play(seqs ...uint64) {
	for _, seq := range seqs {
		s.Chunk(chunkOf(seq, second(s.t, seq, true)))
	}
}

func picturesOf(t *testing.T, seqs ...uint64) (hashes []string) {
	for _, seq := range seqs {
		hashes = append(hashes, mediatest.Pictures(t, second(t, seq, true))...)
	}
	return hashes
}

// firstNumber is the media sequence number of a playlist that begins with chunk seq.
func firstNumber(seq uint64) uint64 {
	return media.SequencesPerSecond * uint64(media.FirstStretch(epoch.Add(time.Duration(seq)*time.Second)))
}

func TestPlaylist(t *testing.T) {
	s := serve(t)
	s.Chunk(chunkOf(4, second(t, 4, false))) // nothing starts here
	s.play(5)
	s.Gap(6, 7)
	s.Chunk(chunkOf(8, second(t, 8, false))) // nor resumes
	s.play(9)
	s.Chunk(chunkOf(10, second(t, 10, false)))
	s.Chunk(chunkOf(11, second(t, 11, true, func(c *media.Content) {
		c.Break, c.Settings.Audio = true, media.Audio{Rate: 44100, Channels: 1}
	})))
	want := `#EXTM3U
#EXT-X-VERSION:7
#EXT-X-TARGETDURATION:2
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES
#EXT-X-START:TIME-OFFSET=1.050
#EXT-X-MEDIA-SEQUENCE:99950412
#EXT-X-DISCONTINUITY-SEQUENCE:49975206
#EXT-X-MAP:URI="live/page/99950412.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-08-02T10:00:05.000Z
#EXTINF:1.00000,
live/page/99950412.m4s
#EXT-X-DISCONTINUITY
#EXT-X-PROGRAM-DATE-TIME:2027-08-02T10:00:09.000Z
#EXTINF:1.00000,
live/page/99950413.m4s
#EXT-X-PROGRAM-DATE-TIME:2027-08-02T10:00:10.000Z
#EXTINF:1.00000,
live/page/99950414.m4s
#EXT-X-DISCONTINUITY
#EXT-X-MAP:URI="live/page/99950415.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-08-02T10:00:11.000Z
#EXTINF:1.00000,
live/page/99950415.m4s
`
	if got := string(s.get("/live.m3u8?player=page", http.StatusOK)); got != want {
		t.Errorf("playlist:\n%s", got)
	}
	if bytes.Equal(s.get("/live/99950412.mp4", http.StatusOK), s.get("/live/99950415.mp4", http.StatusOK)) {
		t.Error("the settings did not change")
	}
	for _, file := range []string{"99950411.m4s", "99950413.mp4", "99950416.m4s", "99950412.ts", "x.m4s", "-1.m4s"} {
		s.get("/live/"+file, http.StatusNotFound)
	}

	// A discontinuity that leaves the list is counted.
	s.play(12, 13, 14, 15)
	if got := string(s.get("/live.m3u8", http.StatusOK)); !strings.Contains(got, "SEQUENCE:99950413\n#EXT-X-DISCONTINUITY-SEQUENCE:49975207\n#EXT-X-MAP") {
		t.Errorf("playlist:\n%s", got)
	}
}

func TestPlaylistReachesBackToARareKeyframe(t *testing.T) {
	s := serve(t)
	var first uint64
	for seq := range uint64(40) {
		s.Chunk(chunkOf(seq, second(t, seq, seq%8 == 0 && seq < 25)))
		listed := s.cache.view().files.window()
		if listed[0].number < first || listed.fromEnd(0) > longestPlaylist {
			t.Fatalf("after chunk %d the list is %d from %d", seq, len(listed), listed[0].number)
		}
		first = listed[0].number
		// The page starts at a keyframe with one segment after it, and other players at one with six.
		for forPage, after := range map[bool]uint64{true: 1, false: 6} {
			if start := listed.start(forPage); seq >= after && seq < 39 && (start < 0 || listed[start].number-firstNumber(0) != min(24, (seq-after)/8*8)) {
				t.Fatalf("after chunk %d the start is item %d from %d", seq, start, first)
			}
		}
	}
}

func TestPlaylistWaitsForANewSegment(t *testing.T) {
	s := serve(t)
	for seq, path := range []string{"/live.m3u8", fmt.Sprint("/live.m3u8?_HLS_msn=", firstNumber(0)+1), "/live.m3u8"} {
		if seq == 2 {
			s.State("source-idle")
		}
		c := chunkOf(uint64(seq), second(t, uint64(seq), true))
		time.AfterFunc(100*time.Millisecond, func() { s.Chunk(c) })
		if got := s.get(path, http.StatusOK); bytes.Count(got, []byte(".m4s")) != seq+1 {
			t.Errorf("%s gave:\n%s", path, got)
		}
	}
}

func TestOldSegmentsAreNotOfferedAfterALongAbsence(t *testing.T) {
	s := serve(t)
	s.play(1)
	s.get("/live.m3u8", http.StatusOK)
	for seq := uint64(2); seq < 30; seq++ {
		s.Chunk(chunkOf(seq, second(t, seq, false)))
	}
	s.play(30)
	if got := string(s.get("/live.m3u8", http.StatusOK)); strings.Count(got, ".m4s") != 1 || !strings.Contains(got, "10:00:30") {
		t.Errorf("playlist:\n%s", got)
	}
}

func TestOpaqueChunksAreExplained(t *testing.T) {
	s := serve(t)
	s.Chunk(chunkOf(1, []byte("opaque")))
	if got := s.get("/live.m3u8", http.StatusServiceUnavailable); !bytes.Contains(got, []byte("/played")) {
		t.Errorf("told %q", got)
	}
}

func TestFFmpegPlaysThroughAGapToTheEnd(t *testing.T) {
	s := serve(t)
	s.play(1, 2)
	ts := s.open("/live.ts")
	s.open("/live.ts").Body.Close()
	first := make([]byte, 1)
	io.ReadFull(ts.Body, first)
	s.Gap(3, 5)
	s.play(6, 7)
	s.State("ended")

	rest, err := io.ReadAll(ts.Body)
	if got := mediatest.Pictures(t, append(first, rest...)); err != nil || !slices.Equal(got, picturesOf(t, 2, 6, 7)) {
		t.Errorf("/live.ts gave %d other pictures (%v)", len(got), err)
	}
	got := mediatest.Hashes(string(mediatest.FFmpeg(t, nil, "-i "+s.url+"/live.m3u8 "+mediatest.HashOutput)))
	if !slices.Equal(got, picturesOf(t, 1, 2, 6, 7)) {
		t.Errorf("/live.m3u8 gave %d other pictures", len(got))
	}
}

func TestTSIsNeverSilentForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, w := New(), httptest.NewRecorder()
		go func() {
			for seq := range uint64(61) { // chunks with no picture do not count as activity
				h.Chunk(chunkOf(seq, []byte("opaque")))
				time.Sleep(time.Second)
			}
			h.Close()
		}()
		h.serveTS(w, httptest.NewRequest("GET", "/live.ts", nil))
		if want := 188 * int(time.Minute/keepAlive); w.Body.Len() != want {
			t.Errorf("%d bytes in a minute, want %d", w.Body.Len(), want)
		}
	})
}

func TestASlowTSClientResumesOnAKeyframe(t *testing.T) {
	s := serve(t)
	s.play(1)
	last := s.cache.view().after(nil)
	for seq := uint64(2); seq < 20; seq++ {
		s.Chunk(chunkOf(seq, second(t, seq, seq == 10)))
		s.cache.view()
	}
	if seg := s.cache.view().after(last); seg != nil {
		t.Errorf("it was given segment %d", seg.number)
	}
	s.play(20)
	if seg := s.cache.view().after(last); seg == nil || seg.number != 20 {
		t.Errorf("it was given %v", seg)
	}
}

func TestReplay(t *testing.T) {
	keyframes := map[uint64]bool{2: true, 4: true, 9: true, 30: true}
	replay := Replay{Load: func(_ context.Context, seq uint64) ([]byte, error) {
		if seq == 30 {
			return nil, errors.New("its holders are down")
		}
		return second(t, seq, keyframes[seq]), nil
	}}
	for _, seq := range []uint64{1, 2, 3, 4, 8, 9, 10, 30} {
		replay.Entries = append(replay.Entries, Entry{Seq: seq, Time: epoch.Add(time.Duration(seq) * time.Second), Keyframe: keyframes[seq]})
	}
	site := httptest.NewServer(replay)
	defer site.Close()
	s := &server{t: t, url: site.URL}

	list := string(s.get("/show/replay.m3u8?from=a%22b", http.StatusOK))
	if strings.Count(list, "DISCONTINUITY\n") != 2 || !strings.Contains(list, "\n10.m4s\n") || !strings.HasSuffix(list, "ENDLIST\n") {
		t.Errorf("playlist:\n%s", list)
	}
	if got := s.get("/show/30.m4s", http.StatusBadGateway); !bytes.Contains(got, []byte("holders are down")) {
		t.Errorf("told %q", got)
	}
	for _, file := range []string{"1.m4s", "8.m4s", "5.m4s", "99.m4s", "x"} {
		s.get("/show/"+file, http.StatusNotFound)
	}
	var file []byte
	for _, name := range []string{"2.mp4", "2.m4s", "3.m4s", "4.m4s", "9.m4s", "10.m4s"} {
		if !strings.Contains(list, name) {
			t.Errorf("%s is not listed", name)
		}
		file = append(file, s.get("/show/"+name, http.StatusOK)...)
	}
	if !slices.Equal(mediatest.Pictures(t, file), picturesOf(t, 2, 3, 4, 9, 10)) {
		t.Error("the replay's pictures are not the chunks'")
	}
}

// BenchmarkSecond is the cost of one second of a 2 Mbps stream: once for all screens, and for each.
func BenchmarkSecond(b *testing.B) {
	data := second(b, 1, true, func(c *media.Content) {
		for i := range c.Video {
			c.Video[i].Data = append([]byte{0, 0, 0x20, 0}, bytes.Repeat([]byte{0x41}, 0x2000)...)
		}
	})
	h, seq := New(), uint64(0)
	next := func() *segment {
		seq++
		h.Chunk(chunkOf(seq, data))
		return h.cache.view().after(nil)
	}
	b.Run("first HLS client", func(b *testing.B) {
		for b.Loop() {
			next()
			h.cache.lastFile.part.MP4(1)
		}
	})
	b.Run("each TS client", func(b *testing.B) {
		seg := next()
		ts, _ := media.NewTSWriter(io.Discard)
		for b.Loop() {
			ts.Write(seg.Segment, nil)
		}
	})
}
