package play

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
	"umbra/lab/knownbug"
)

func TestGatewaysAgreeThoughTheOriginNeverLeaps(t *testing.T) {
	runs := restarts(t, func(*media.Counter) media.Counter { return media.Counter{} }) // no viewer's word reaches it
	stayed, joined := newestFile(t, awaitedChunks, slices.Concat(runs[:2]...)...), newestFile(t, 0, runs[1]...)
	var seen error
	if stayed.number != joined.number {
		seen = fmt.Errorf("one gateway's segment %d is the other's %d", stayed.number, joined.number)
	}
	knownbug.Open(t, "If an origin's segment numbers fall back and no viewer tells it within ten chunks, gateways that start later number the segments differently.", seen)
}

func TestAGatewayMarksAGapThatOnlyItHad(t *testing.T) {
	var origin media.Numbering
	var list string
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		for place := uint32(1); place <= 31; place++ {
			data := second(t, uint64(place), true, func(c *media.Content) { c.Stretch = 1 })
			if c := signedBy(&origin, 1, place, noon.Add(time.Duration(place)*time.Second), data); place <= 6 || place == 31 {
				h.Chunk(c)
			}
		}
		if synctest.Wait(); len(listedBy(g)) != 1 {
			t.Fatalf("after the gap it lists %v", listedBy(g))
		}
		list = askGateway(g, "GET", "/live.m3u8").Body.String()
	})
	var seen error
	if !strings.Contains(list, "#EXT-X-DISCONTINUITY\n") {
		seen = fmt.Errorf("the playlist is\n%s", list)
	}
	knownbug.Open(t, "A gateway does not mark a gap that only it had, so VLC can wait that long again and stay behind.", seen)
}

func TestAPlayerLeavesALongExposureSoonAfterACut(t *testing.T) {
	const cut = 2
	chunks := []arrival{onTime(0, second(t, 0, true, lasting(0, 20*media.Second)))}
	for n := cut; n < 30; n++ {
		chunks = append(chunks, onTime(n, second(t, uint64(n), true, func(c *media.Content) { c.Break = n == cut })))
		lag, leftOut := watch(t, chunks)
		if leftOut == len(chunks)-1 {
			continue
		}
		var seen error
		if wait := time.Duration(n-cut)*time.Second + lag; wait > playout.MaxLag {
			seen = fmt.Errorf("the next telescope is first shown %v after the cut", wait)
		}
		knownbug.Open(t, "After a cut away from a long exposure, VLC and mpv show that exposure to its end, and nothing says that it is old.", seen)
		return
	}
	t.Fatal("the next telescope is never shown")
}
