package play

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// cutApart returns the first origin's last chunk, which runs on past a keyframe, and the backup's first two. They begin at that keyframe.
func cutApart(t *testing.T) []*chunk.Chunk {
	var overrun []media.Frame
	taken := second(t, 2, true, func(c *media.Content) { overrun = c.Video[:3] })
	return []*chunk.Chunk{
		chunkOf(chunk.Number(1, 11), second(t, 1, true, func(c *media.Content) { c.Video = append(c.Video, overrun...) })),
		chunkOf(chunk.Number(2, 12), taken),
		chunkOf(chunk.Number(2, 13), second(t, 3, true)),
	}
}

func TestPlayedRepeatsNoPictureAtATakeover(t *testing.T) {
	s, chunks := serve(t), cutApart(t)
	resp := s.open("/played")
	for _, c := range chunks {
		s.Chunk(c)
	}
	s.Close()
	got, _ := io.ReadAll(resp.Body)
	for i, record := range []string{`"chunk","seq":%d,`, `"gap","from":%d,`, `"chunk","seq":%d,`} {
		if want := fmt.Appendf(nil, record, chunks[i].Seq); !bytes.Contains(got, want) {
			t.Errorf("it lacks %s", want)
		}
	}
}

func TestAGatewayRepeatsNoPictureAtATakeover(t *testing.T) {
	chunks := cutApart(t)
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		for _, c := range chunks {
			h.Chunk(c)
		}
		synctest.Wait()
		if files := g.current.Load().files; len(files) != 2 || files[1].seq != chunks[2].Seq {
			t.Errorf("it has %d segments", len(files))
		}
	})
}

// Each second of a still picture or a very short loop looks like the last one before the takeover.
func TestATakeoverDuringPicturesThatRepeatLeavesOutAtMostOneChunk(t *testing.T) {
	still := func(c *media.Content) {
		for i := range c.Video {
			c.Video[i].Data, c.Video[i].IDR = c.Video[0].Data, true
		}
	}
	cutShort := func(c *media.Content) { c.Video = c.Video[:5] }
	for name, c := range map[string]struct {
		last, each []byte
		most       int
	}{
		"a still picture":      {second(t, 1, true, still), second(t, 1, true, still), 0},
		"a loop of one second": {second(t, 1, true, cutShort), second(t, 1, true), 1},
	} {
		var finder overlapFinder
		finder.overlaps(chunkOf(chunk.Number(1, 11), c.last))
		leftOut := 0
		for place := range uint32(10) {
			if finder.overlaps(chunkOf(chunk.Number(2, 12+place), c.each)) {
				leftOut++
			}
		}
		if leftOut > c.most {
			t.Errorf("of %s, %d chunks in 10 are left out", name, leftOut)
		}
	}
}

// The first origin's source stopped just after a keyframe, and the backup has that whole second.
func TestPlayersGoOnInASecondThatTheOtherOriginEndedEarly(t *testing.T) {
	h, pictures := New(), 0
	h.Chunk(chunkOf(chunk.Number(1, 11), second(t, 1, true, func(c *media.Content) { pictures, c.Video = len(c.Video), c.Video[:3] })))
	h.Chunk(chunkOf(chunk.Number(2, 12), second(t, 1, true)))
	got := 0
	for _, seg := range h.tsCache.view().segments {
		got += len(seg.Video)
	}
	if got != pictures {
		t.Errorf("players get %d pictures of a second that has %d", got, pictures)
	}
}
