package viewer

// The Archive page's replay takes its seconds from other viewers and the servers if it can, and the node then passes them on.

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"umbra/internal/archive"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/play/past"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/pictures"
	"umbra/internal/tree/timeshift"
)

// Peers have peersAwaited to give a second. If they do not, only the keepers are asked for peersRest.
const peersAwaited, peersRest = 2 * time.Second, 10 * time.Second

// replayHandler serves /archive/replay/. Viewers meet at the link's servers, so with none there are only the keepers.
func (v *viewer) replayHandler() http.Handler {
	if len(v.Link.Entries) == 0 {
		return v.keeper.Handler()
	}
	var failedAt atomic.Pointer[time.Time]
	return archive.WithNearby(v.keeper.Handler(), func(ctx context.Context, wanted, before chunk.Moment) *chunk.Chunk {
		v.past.Start()
		for _, store := range [...]*past.Store{v.past, v.fetcher.beside} {
			if c, err := store.Read(chunk.Full, wanted.Seq); err == nil {
				return c
			}
		}
		if at := failedAt.Load(); at != nil && time.Since(*at) < peersRest {
			return nil
		}
		if before.Seq == 0 {
			before.Time = wanted.Time
		}
		limited, cancel := context.WithTimeout(ctx, peersAwaited)
		defer cancel()
		got := v.fetcher.ask(limited, func(node *pictures.Viewer, now unit.Instant) {
			node.Full.Past().Want(now, timeshift.Wish{PastPlace: wire.PastPlace{Moment: before}, Full: true, Wide: true})
		})
		if got.Chunk == nil && ctx.Err() == nil {
			failedAt.Store(new(time.Now()))
		}
		return got.Chunk
	})
}
