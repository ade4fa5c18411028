package upload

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

// picker chooses keepers with placement.Choose, and also uses what this peer's own uploads have shown.
type picker struct {
	env     task.Env
	backoff time.Duration

	mu        *sync.Mutex
	uploading map[identity.Key]int      // shelves on their way to it
	backedOff map[rpc.Contact]time.Time // until when; a keeper that has moved starts afresh
	silent    map[rpc.Contact]bool      // those of them that failed only by not answering
}

func newPicker(env task.Env, rest time.Duration) picker {
	return picker{env, rest, new(sync.Mutex), map[identity.Key]int{}, map[rpc.Contact]time.Time{}, map[rpc.Contact]bool{}}
}

// Choose is placement.Choose without the keepers that failed recently. A keeper's upload rate is divided
// among the shelves that are already on their way to it.
func (p picker) Choose(candidates, taken []*placement.Keeper, size int64) *placement.Keeper {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.env.Now()
	maps.DeleteFunc(p.backedOff, func(_ rpc.Contact, until time.Time) bool { return !now.Before(until) })
	maps.DeleteFunc(p.silent, func(c rpc.Contact, _ bool) bool { return p.backedOff[c].IsZero() })
	return placement.Choose(candidates, taken, size, p.env.Rand(), func(k *placement.Keeper) float64 {
		if _, failed := p.backedOff[rpc.To(k)]; failed {
			return 0
		}
		return 1 / float64(1+p.uploading[k.Key])
	})
}

// BackOff keeps a keeper from being chosen for a while.
func (p picker) BackOff(k *placement.Keeper) { p.backOffFor(k, p.backoff) }

func (p picker) backOffFor(k *placement.Keeper, d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.backedOff[rpc.To(k)] = p.env.Now().Add(d)
	delete(p.silent, rpc.To(k))
}

// fallsShort says that a shelf cannot do without the keepers that have failed. Most have only restarted, so their wait is cut short.
func (p picker) fallsShort() {
	p.mu.Lock()
	defer p.mu.Unlock()
	latest := p.env.Now().Add(p.backoff / 10)
	for c, until := range p.backedOff {
		if until.After(latest) {
			p.backedOff[c] = latest
		}
	}
}

// Answered says that a keeper is back. It can be chosen again at once, if it was passed over only for its silence.
func (p picker) Answered(k *placement.Keeper) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.silent[rpc.To(k)] {
		delete(p.backedOff, rpc.To(k))
	}
}

func (p picker) inBackoff(k *placement.Keeper) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.env.Now().Before(p.backedOff[rpc.To(k)])
}

func (p picker) startUpload(k *placement.Keeper) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.uploading[k.Key]++
}

func (p picker) release(k *placement.Keeper, failure error) {
	if errors.Is(failure, rpc.ErrBusy) {
		p.backOffFor(k, p.backoff/10)
	} else if failure != nil {
		p.BackOff(k)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if errors.Is(failure, rpc.ErrUnreachable) {
		p.silent[rpc.To(k)] = true
	}
	if p.uploading[k.Key]--; p.uploading[k.Key] == 0 {
		delete(p.uploading, k.Key)
	}
}
