package keeper

import (
	"context"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/stream/chunk"
)

const (
	// recentChunks covers an origin that asks late, after a slow handshake.
	recentChunks = 6
	// The last chunks of earlier runs, up to maxEarlier, stay for earlierTime. The
	// origin may have stopped before it could archive or save them.
	maxEarlier, earlierTime = 4 * recentChunks, 15 * time.Minute
	// chunkTimeout is how far behind live a keeper may be and still help.
	chunkTimeout = 4 * time.Second
	// A keeper says that it is viewing until the stream has failed it for this long.
	viewingTimeout = 15 * time.Second
)

// recent holds the last chunks that the tree brought.
type recent struct {
	mu      sync.Mutex
	ring    [recentChunks]*chunk.Chunk
	count   int
	earlier []*chunk.Chunk
	expires time.Time // of earlier
	last    time.Time
	arrived chan struct{} // closed at the next chunk; nil if nobody waits
}

func (r *recent) add(now time.Time, c *chunk.Chunk) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.After(r.expires) {
		r.earlier = nil
	}
	if old := r.ring[r.count%recentChunks]; old != nil && old.Run != c.Run {
		r.earlier = append(slices.Delete(r.earlier, 0, max(0, len(r.earlier)+1-maxEarlier)), old)
		r.expires = now.Add(earlierTime)
	}
	r.ring[r.count%recentChunks] = c
	r.count, r.last = r.count+1, now
	if r.arrived != nil {
		close(r.arrived)
		r.arrived = nil
	}
}

// receiving reports whether chunks are arriving. A keeper that has only just started is assumed to be
// receiving.
func (r *recent) receiving(now time.Time, uptime time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return uptime < viewingTimeout || now.Sub(r.last) < viewingTimeout
}

// await returns a chunk once it has come, or nil if it will not in time.
func (r *recent) await(ctx context.Context, ref rpc.ChunkRef) *chunk.Chunk {
	ctx, cancel := task.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	for {
		c, arrived := r.find(ref)
		if arrived == nil {
			return c
		}
		if _, ok := task.Recv(ctx, arrived); !ok {
			return nil
		}
	}
}

// find returns a channel to wait on only if the chunk may still come.
func (r *recent) find(ref rpc.ChunkRef) (*chunk.Chunk, chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	passed := false
	for _, c := range r.ring {
		if c != nil && c.Run == ref.Run && c.Seq == ref.Seq {
			return c, nil
		}
		passed = passed || c != nil && c.Seq >= ref.Seq
	}
	if passed {
		return nil, nil
	}
	if r.arrived == nil {
		r.arrived = make(chan struct{})
	}
	return nil, r.arrived
}

// all returns every chunk that is in memory.
func (r *recent) all() []*chunk.Chunk {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Concat(r.earlier, r.ring[:min(r.count, recentChunks)])
}
