package play

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

func TestAGatewayTakesTheFullSecondsOfABridgeFromTheOrigin(t *testing.T) {
	const firstBridged, resumed, end, smallTrails = 10, 16, 22, 4
	var chunks []*chunk.Chunk
	for seq := range uint64(end) {
		chunks = append(chunks, chunkOf(seq, second(t, seq, seq%2 == 0, func(c *media.Content) { c.Stretch = 700 })))
	}
	for _, served := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			whole, bridged, asked := NewGateway(New()), NewGateway(New()), 0
			bridged.Fetch = func(_ context.Context, last uint64) (*chunk.Chunk, error) {
				if asked++; !served {
					return nil, errors.New("refused")
				}
				return new(*chunks[last+1]), nil
			}
			go whole.Run(t.Context())
			go bridged.Run(t.Context())
			for _, c := range chunks {
				whole.hub.Chunk(c)
				if c.Seq < firstBridged || c.Seq >= resumed {
					bridged.hub.Chunk(c)
				}
				if c.Seq >= firstBridged+smallTrails && c.Seq < resumed+smallTrails {
					bridged.NoteBridged(c.Seq - smallTrails)
				}
				time.Sleep(time.Second)
				synctest.Wait()
				if got := bridged.current.Load().last().seq; served && got+smallTrails < c.Seq || c.Seq >= resumed && got != c.Seq {
					t.Fatalf("at second %d, served %v, the gateway's last is %d", c.Seq, served, got)
				}
			}
			if got, want := listedBy(bridged), listedBy(whole); served && (len(got) == 0 || !maps.Equal(got, want)) {
				t.Errorf("it lists %+v, and one that had no bridge %+v", got, want)
			}
			if !served && asked != 1 {
				t.Errorf("it asked %d times an origin that refuses", asked)
			}
		})
	}
}

// The bridge may begin at a second that this gateway has had from the other origin.
func TestAGatewayTakesTheFullSecondsOfABridgeWithWhichATakeoverBegins(t *testing.T) {
	const takeover, resumed, end = 4, 7, 9
	for _, firstBridged := range []int{takeover, takeover - 1} {
		var first, backup media.Numbering
		var before, after []*chunk.Chunk
		for i := range end {
			data, place, at := second(t, uint64(i), true, func(c *media.Content) { c.Stretch = 1 }), uint32(100+i), noon.Add(time.Duration(i)*time.Second)
			if i < takeover {
				before = append(before, signedBy(&first, 1, place, at, data))
			}
			if i < firstBridged {
				backup.Follow(before[i].Bytes(), place)
			} else {
				after = append(after, signedBy(&backup, 2, place, at, data))
			}
		}
		synctest.Test(t, func(t *testing.T) {
			g := NewGateway(New())
			g.Fetch = func(_ context.Context, last uint64) (*chunk.Chunk, error) {
				return new(*after[last+1-after[0].Seq]), nil
			}
			go g.Run(t.Context())
			for i, c := range slices.Concat(before, after) {
				if i < takeover || chunk.PlaceOf(c.Seq) >= 100+resumed {
					g.hub.Chunk(c)
				} else {
					g.NoteBridged(c.Seq)
				}
				time.Sleep(time.Second)
				synctest.Wait()
			}
			var places []uint32
			for _, f := range g.current.Load().files {
				places = append(places, chunk.PlaceOf(f.seq)-100)
			}
			if !slices.Equal(places, []uint32{0, 1, 2, 3, 4, 5, 6, 7, 8}) {
				t.Errorf("with a bridge from second %d, the gateway has %v", firstBridged, places)
			}
		})
	}
}
