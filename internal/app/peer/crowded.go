package peer

import (
	"runtime"
	"sync/atomic"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/transport"
	"umbra/internal/net/wire"
)

// A peer with many lanes is crowded. Its node still runs on one core at a time, so all other work is kept off that core:
// the socket's reader opens datagrams into inboxes, the alarm runs the node on a steady beat, and transport.Workers seal and send.
// journal/filling-a-server.md has what each of these gains.

const (
	// crowdedTurn gathers enough packets to be worth waking the workers. The pacer makes up for the wait.
	crowdedTurn = 2 * time.Millisecond
	// askTime is how much of a turn goes to questions. A queue of any length can then take no more from the children.
	askTime = crowdedTurn / 8
	// From hugeLanes on, the heap is larger than the processor's table of small pages covers.
	hugeLanes = 512
	// hugePagesEvery is how often the heap's new parts are moved to huge pages.
	hugePagesEvery = 2 * time.Second
)

// crowd is what a Peer keeps for being crowded.
type crowd struct {
	on          atomic.Bool
	asks, other inbox
	collapsing  atomic.Bool

	// These are under the peer's lock.
	workers     *transport.Workers
	unanswered  []transport.Opened // from asks
	collapsedAt time.Time
}

// keep takes a batch for the next turn, if the peer is crowded.
func (c *crowd) keep(e *transport.Endpoint, batch []datagram.Datagram) (kept bool) {
	if !c.on.Load() {
		return false
	}
	for _, d := range batch {
		if wire.IsAsk(d.Data[0]) {
			c.asks.put(e, d)
		} else {
			c.other.put(e, d)
		}
	}
	return true
}

// readKept gives the node what has been kept for it, and counts the time for all but questions as load.
func (p *Peer) readKept(t time.Time, now unit.Instant) {
	c := &p.crowd
	batch := c.other.take()
	if len(c.unanswered) == 0 {
		c.unanswered = c.asks.take()
	}
	if len(batch)+len(c.unanswered) == 0 {
		return
	}
	for i := range batch {
		p.deliver(t, now, &batch[i])
	}
	began := time.Now()
	p.load.count(t, began)
	for ; len(c.unanswered) > 0 && time.Since(began) < askTime; c.unanswered = c.unanswered[1:] {
		if d := &c.unanswered[0]; d.Waited(t) <= datagram.StaleAfter {
			p.take(t, d, 0, 0)
		}
	}
}

// fit suits the peer to its lanes, and returns the busy time of whatever runs out first. The node was busy for so long.
func (c *crowd) fit(now time.Time, lanes int, node time.Duration) (busy time.Duration) {
	cores := runtime.GOMAXPROCS(0)
	busy = bottleneck(node, c.workers.TakeEffort(), cores)
	c.workers.Fit(cores)
	c.on.Store(c.workers.Crowded())
	if lanes >= hugeLanes && now.Sub(c.collapsedAt) >= hugePagesEvery && !c.collapsing.Swap(true) {
		c.collapsedAt = now
		go func() {
			useHugePages()
			c.collapsing.Store(false)
		}()
	}
	return busy
}
