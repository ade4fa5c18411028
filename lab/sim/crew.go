package sim

import (
	"sync"
	"sync/atomic"
	"time"
)

// crew has the workers play each window. A window can be over in less time than
// waking a thread takes, so a worker spins for a moment before it sleeps. A round
// waits for the shards and not for the workers: one that a busy machine has put
// aside loses its shards to the others, and holds nobody up.
type crew struct {
	round    atomic.Int64 // rises with each window; negative once the run is over
	_        [56]byte     // so that spinning on one counter does not slow the other
	unplayed atomic.Int64 // shards, in this round
	mu       sync.Mutex
	changed  sync.Cond // round has risen, or unplayed has reached zero
}

const spinFor = 100 * time.Microsecond

// hire starts every worker but the first, which is the caller.
func (e *engine) hire() (dismiss func()) {
	e.changed.L = &e.mu
	var hired sync.WaitGroup
	for _, w := range e.workers[1:] {
		hired.Go(func() {
			for round := int64(0); round >= 0; {
				e.await(func() bool { return e.round.Load() != round })
				round = e.round.Load()
				e.work(w, round)
			}
		})
	}
	return func() {
		e.round.Store(-1)
		e.announce()
		hired.Wait()
	}
}

// playWindow moves the hub's time on from now by one window.
func (e *engine) playWindow(now time.Duration) {
	e.now, e.turn = now, e.turn^1
	e.unplayed.Store(int64(len(e.shards)))
	round := e.round.Add(1)
	e.announce()
	e.work(e.workers[0], round)
	e.await(func() bool { return e.unplayed.Load() == 0 })
}

// work plays the worker's own shards, which are in its cache, and then any that are left.
// The first shards have the origin and the servers, which take longest, so each worker begins with one of those.
func (e *engine) work(w *worker, round int64) {
	for i := w.home; i < len(e.shards); i += len(e.workers) {
		e.claimShard(e.shards[i], w, round)
	}
	for _, sh := range e.shards {
		e.claimShard(sh, w, round)
	}
}

// claimShard plays a shard, unless another worker has taken it in this round.
func (e *engine) claimShard(sh *shard, w *worker, round int64) {
	claimed := sh.claimed.Load() == round-1 && sh.claimed.CompareAndSwap(round-1, round)
	if !claimed {
		return
	}
	e.playShard(sh, w)
	left := e.unplayed.Add(-1)
	if left == 0 {
		e.announce()
	}
}

func (c *crew) await(ready func() bool) {
	if ready() {
		return
	}
	for began := time.Now(); time.Since(began) < spinFor; {
		if ready() {
			return
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for !ready() {
		c.changed.Wait()
	}
}

func (c *crew) announce() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changed.Broadcast()
}
