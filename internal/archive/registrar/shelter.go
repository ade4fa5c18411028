package registrar

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// A chunk that is not archived, and that the origin's disk has not taken, would be lost at a restart.
// So it is put on as many keepers as there are, up to shelterHosts. The next run salvages it from there.
const shelterHosts = placement.Quorum - 1

// unsavedChunks are those that wait only in the spool's memory. The zero value is ready for concurrent use.
type unsavedChunks struct {
	mu     sync.Mutex
	byName map[string]*unsavedChunk
}

type unsavedChunk struct {
	rpc.RecentChunk
	// Only shelter changes these.
	since   time.Duration // when it first saw the chunk, in node time
	holders []*placement.Keeper
}

func (u *unsavedChunks) add(name string, c *unsavedChunk) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byName == nil {
		u.byName = map[string]*unsavedChunk{}
	}
	u.byName[name] = c
}

// keep forgets the chunks that fail a test, and returns the rest.
func (u *unsavedChunks) keep(still func(name string, c *unsavedChunk) bool) map[string]*unsavedChunk {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.byName, func(name string, c *unsavedChunk) bool { return !still(name, c) })
	return maps.Clone(u.byName)
}

// shelter puts unsaved chunks on keepers.
func (s *stream) shelter(ctx context.Context) {
	for task.Sleep(ctx, s.Tick/6) {
		unsaved := s.feed.unsaved.keep(func(name string, c *unsavedChunk) bool {
			return len(c.holders) < shelterHosts && s.spool.onlyInMemory(name)
		})
		if len(unsaved) == 0 {
			continue
		}
		takers, _ := s.View(nil)
		takers = placement.Only(takers, func(k *placement.Keeper) bool { return k.Machine != s.Machine })
		for _, name := range slices.Sorted(maps.Keys(unsaved)) {
			// An ordinary deposit gets a moment first, so that the chunk seldom leaves twice.
			c := unsaved[name]
			if c.since = cmp.Or(c.since, s.Now()); s.Now()-c.since > s.Tick/6 {
				s.shelterChunk(ctx, name, c, takers)
			}
		}
	}
}

func (s *stream) shelterChunk(ctx context.Context, name string, c *unsavedChunk, takers []*placement.Keeper) {
	for len(c.holders) < shelterHosts && ctx.Err() == nil {
		k := s.uploader.Choose(takers, c.holders, int64(c.Size))
		if k == nil {
			return
		}
		item, err := s.spool.read(name)
		if err != nil {
			return
		}
		if _, err := rpc.HoldChunk.Call(ctx, s.Endpoint, rpc.To(k), rpc.WholeChunk{Chunk: c.RecentChunk, Data: item.Data}); err != nil {
			s.uploader.BackOff(k)
		} else {
			c.holders = append(c.holders, k)
		}
	}
}
