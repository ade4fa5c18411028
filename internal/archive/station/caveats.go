package station

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// "Archived" means that three hosts have a file. This file has what a job cannot know of those hosts, which its last event says.

const (
	// askProvenFor is how long the end of a job waits for the holders' word on themselves.
	askProvenFor = 2 * time.Second
	// maxAsking of them are asked at once.
	maxAsking = 16
)

// holderSets has the holders of the job's shelves, where fewer than three were known to be proven. It is safe for concurrent use.
type holderSets struct {
	mu   sync.Mutex
	sets map[string][]*placement.Keeper // by all their keys, since many shelves have the same holders
}

func (h *holderSets) note(holders []*placement.Keeper) {
	if placement.ProvenQuorum(holders) {
		return
	}
	var keys []byte
	for _, k := range holders {
		keys = append(keys, k.Key[:]...)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.sets == nil {
		h.sets = map[string][]*placement.Keeper{}
	}
	h.sets[string(keys)] = slices.Clone(holders)
}

// someUnproven reports whether a shelf still has fewer than three proven hosts. It asks the holders, since this station may just have proved them.
func (h *holderSets) someUnproven(ctx context.Context, d *upload.Depositor) bool {
	ctx, cancel := task.WithTimeout(context.WithoutCancel(ctx), askProvenFor) // a watch ends with its context
	defer cancel()
	h.mu.Lock()
	defer h.mu.Unlock()
	asking, _ := task.WithGroup(ctx)
	asking.SetLimit(maxAsking)
	latest := map[identity.Key]*placement.Keeper{}
	var sets [][]*placement.Keeper
	for _, keys := range slices.Sorted(maps.Keys(h.sets)) {
		var set []*placement.Keeper
		for _, k := range h.sets[keys] {
			if latest[k.Key] == nil {
				now := new(*k)
				if latest[k.Key] = now; !k.Proven {
					asking.Try(func() error {
						now.Proven, _ = rpc.AskProven.Call(ctx, d.Uploader.Endpoint(), rpc.To(k), rpc.None{}) // silence proves nothing
						return nil
					})
				}
			}
			set = append(set, latest[k.Key])
		}
		sets = append(sets, set)
	}
	asking.Wait()
	return slices.ContainsFunc(sets, func(set []*placement.Keeper) bool { return !placement.ProvenQuorum(set) })
}
