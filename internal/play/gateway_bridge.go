package play

// During a bridge the tree carries only the small picture. A gateway's segments must be the same everywhere,
// so it cannot put those seconds into its full playlist. It fetches the full ones from the origin instead.

import (
	"context"
	"time"

	"umbra/internal/stream/chunk"
)

const (
	// fetchPatience is how long a gateway waits for each such second before it skips the rest.
	fetchPatience = 4 * time.Second
	// It skips them too when it lacks over mostFetched, since players would be left that far behind.
	mostFetched = 8
)

// Fetch asks the origin for the chunk that follows last, and returns it verified.
type Fetch func(ctx context.Context, last uint64) (*chunk.Chunk, error)

// NoteBridged tells the gateway that a second has come over a bridge. It does not block.
func (g *Gateway) NoteBridged(seq uint64) {
	if chunk.EpochOf(seq) != chunk.EpochOf(g.bridged.Load()) {
		g.firstBridged.Store(seq)
	}
	g.bridged.Store(seq)
	select {
	case g.crossed <- struct{}{}:
	default:
	}
}

// fetchBridged adds the seconds of a bridge that have crossed it so far, or all that lie before a chunk with which the full picture resumes.
func (g *Gateway) fetchBridged(ctx context.Context, resumes *chunk.Chunk) {
	upTo := g.bridged.Load()
	if resumes != nil {
		if g.played == nil || g.played.Seq > upTo { // the last bridge was before this gap
			return
		}
		upTo = resumes.Seq - 1
	}
	for last := g.played; g.Fetch != nil && last != nil; last = g.played {
		after := last.Seq
		if first := g.firstBridged.Load(); chunk.EpochOf(first) > chunk.EpochOf(after) { // a run that took over has begun with a bridge
			after = max(first-1, chunk.Number(chunk.EpochOf(first), chunk.PlaceOf(after)))
		}
		if after >= upTo || upTo-after > mostFetched {
			return
		}
		patient, cancel := context.WithTimeout(ctx, fetchPatience)
		c, err := g.Fetch(patient, after)
		if cancel(); err != nil {
			g.played = nil
			return
		}
		c.Proof, g.fetched = last.Proof, c.Seq+1 // it came in no slices, and only they state the rate
		g.update(ctx, g.current.Load().state, c)
	}
}
