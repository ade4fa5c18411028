package play

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"umbra/lab/knownbug"
)

// RFC 8216, 6.2.2, lets a playlist's first number rise only by the segments that have left it.
func TestAGatewaysNumbersDoNotLeapAtANewRun(t *testing.T) {
	chunks := takenOver(t)
	var seen error
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		numbers := slices.Sorted(maps.Keys(followedBy(t, h, g, chunks)))
		time.Sleep(time.Minute)
		numbers = append(numbers, slices.Sorted(maps.Keys(listedBy(g)))...)
		if len(numbers) > 0 && slices.Max(numbers)-slices.Min(numbers) >= len(chunks) {
			seen = fmt.Errorf("%d segments have the numbers %v", len(chunks), numbers)
		}
	})
	knownbug.Open(t, "The numbers in a gateway's `/live.m3u8` leap at a restart or a takeover, so a strict HLS player can stand still there.", seen)
}
