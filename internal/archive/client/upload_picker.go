package client

import (
	"errors"
	"maps"
	"sync"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// picker adds to place.Choose what one source knows from its own transfers.
type picker struct {
	env  task.Env
	rest time.Duration

	mu      *sync.Mutex
	engaged map[identity.Key]int      // shelves on their way to it
	benched map[rpc.Contact]time.Time // until when; a keeper that has moved starts afresh
}

func newPicker(env task.Env, rest time.Duration) picker {
	return picker{env, rest, new(sync.Mutex), map[identity.Key]int{}, map[rpc.Contact]time.Time{}}
}

// Draw is place.Choose without the keepers that failed lately, and with each
// keeper's upload shared among the shelves that are on their way to it.
func (p picker) Draw(candidates, taken []*placement.Keeper, size int64) *placement.Keeper {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.env.Now()
	maps.DeleteFunc(p.benched, func(_ rpc.Contact, until time.Time) bool { return !now.Before(until) })
	return placement.Choose(candidates, taken, size, p.env.Rand(), func(k *placement.Keeper) float64 {
		if _, benched := p.benched[rpc.To(k)]; benched {
			return 0
		}
		return 1 / float64(1+p.engaged[k.Key])
	})
}

// Bench passes a keeper over for a while.
func (p picker) Bench(k *placement.Keeper) { p.bench(k, p.rest) }

func (p picker) bench(k *placement.Keeper, d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.benched[rpc.To(k)] = p.env.Now().Add(d)
}

func (p picker) resting(k *placement.Keeper) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.env.Now().Before(p.benched[rpc.To(k)])
}

func (p picker) engage(k *placement.Keeper) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.engaged[k.Key]++
}

func (p picker) release(k *placement.Keeper, failure error) {
	if errors.Is(failure, rpc.ErrBusy) {
		p.bench(k, p.rest/10)
	} else if failure != nil {
		p.Bench(k)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.engaged[k.Key]--; p.engaged[k.Key] == 0 {
		delete(p.engaged, k.Key)
	}
}
