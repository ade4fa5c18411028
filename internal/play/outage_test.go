package play

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
)

// readBack is how many segments of 1 s a player reads back.
const readBack = 6

// withGateway runs a test with a gateway that has been told that it is live. status asks for the playlist.
func withGateway(t *testing.T, test func(h *Hub, g *Gateway, status func() int)) {
	synctest.Test(t, func(t *testing.T) {
		h := New()
		g := NewGateway(h)
		go g.Run(t.Context())
		h.State(playout.Live)
		test(h, g, func() int { synctest.Wait(); return askGateway(g, "GET", "/live.m3u8").Code })
	})
}

func TestAGatewayThatJoinsPartWayRefusesUntilItListsAsMuchAsOthers(t *testing.T) {
	data := second(t, 1, true)
	withGateway(t, func(h *Hub, _ *Gateway, status func() int) {
		for n := 1; n <= readBack; n++ {
			h.Chunk(chunkOf(uint64(100+n), data))
			if got := status(); (got == http.StatusOK) != (n == readBack) {
				t.Errorf("with %d segments it answers %d", n, got)
			}
		}
	})
}

func TestAGatewayDoesNotRefuseBetweenLongExposures(t *testing.T) {
	data := second(t, 1, true, lasting(0, 12*media.Second))
	withGateway(t, func(h *Hub, _ *Gateway, status func() int) {
		h.Chunk(chunkOf(1, data))
		time.Sleep(10 * time.Second)
		if h.State(playout.Behind); status() != http.StatusOK {
			t.Error("it refuses before the next picture is due")
		}
		if time.Sleep(5 * time.Second); status() != http.StatusServiceUnavailable {
			t.Error("it answers though the next picture is overdue")
		}
	})
}

func TestEveryPartOfALongExposureIsListed(t *testing.T) {
	for _, seconds := range []media.Ticks{20, 28} {
		h, seen := New(), map[int]bool{}
		h.State(playout.Live)
		h.Chunk(chunkOf(1, second(t, 0, true, lasting(0, media.Second)))) // it comes together with the next
		for i := range media.Ticks(3) {
			h.Chunk(chunkOf(uint64(2+i), second(t, 0, true, lasting((1+i*seconds)*media.Second, seconds*media.Second))))
			_, first, listed, _, _ := parsePlaylist(ask(h, "/live.m3u8").Body.String())
			for n := range listed {
				seen[first+n] = true
			}
		}
		if want := int(1 + 3*seconds/2); len(seen) != want {
			t.Errorf("of %d parts of exposures of %d s, %d were listed", want, seconds, len(seen))
		}
	}
}

func TestAListedSegmentStaysThoughNobodyAsksMeanwhile(t *testing.T) {
	h := New()
	h.State(playout.Live)
	h.Chunk(chunkOf(1, second(t, 1, true)))
	_, _, listed, _, _ := parsePlaylist(ask(h, "/live.m3u8").Body.String())
	for seq := uint64(2); seq <= 30; seq++ {
		if h.Chunk(chunkOf(seq, second(t, seq, true))); seq%15 != 0 {
			continue
		}
		for _, name := range []string{listed[0].uri, listed[0].initURI} {
			if code := ask(h, "/"+name).Code; code != http.StatusOK {
				t.Errorf("after %d s, %s gives %d", seq, name, code)
			}
		}
	}
}

func TestAGatewayThatReturnsBetweenKeyframesRefusesUntilItHasCaughtUp(t *testing.T) {
	key, other := second(t, 1, true), second(t, 1, false)
	withGateway(t, func(h *Hub, _ *Gateway, status func() int) {
		for n := range uint64(10) {
			h.Chunk(chunkOf(100+n, key))
		}
		h.State(playout.Behind)
		time.Sleep(15 * time.Second)
		h.Chunk(chunkOf(125, other))
		h.State(playout.Live)
		for n := range uint64(readBack + 1) {
			if got := status(); (got == http.StatusOK) != (n == readBack) {
				t.Errorf("with %d new segments it answers %d", n, got)
			}
			h.Chunk(chunkOf(126+n, key))
		}
	})
}
