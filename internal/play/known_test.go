package play

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
	"umbra/lab/knownbug"
)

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

func TestAGatewayThatHearsNobodyKeepsItsPlayersWhileTheOriginIsAway(t *testing.T) {
	var seen error
	data := second(t, 1, true, func(c *media.Content) { c.Break = true })
	withGateway(t, func(h *Hub, _ *Gateway, status func() int) {
		if h.Chunk(chunkOf(1, data)); status() != http.StatusOK {
			t.Fatal("it refuses before the outage")
		}
		time.Sleep(playout.MaxLag)
		if h.State(playout.Behind); status() != http.StatusOK {
			seen = fmt.Errorf("it answers %d", status())
		}
	})
	knownbug.Open(t, "A gateway that hears nobody refuses its playlist, since it cannot tell a stopped show from a fault of its own line.", seen)
}
