package rpc

import "time"

const (
	// A path whose round trip has grown by queuedFrom has a queue. One packet takes that long at 400 kbps.
	queuedFrom = 25 * time.Millisecond
	// A path that loses more than one packet in mostRandomLoss is taken for a full line that has no queue.
	mostRandomLoss = 20
)

// Congestion is what a connection has seen while sending.
type Congestion struct {
	Queued     time.Duration // the round trip, less the shortest one
	Sent, Lost uint64        // packets
}

// losesAtRandom reports whether a path loses packets although it is not full. Each connection then slows down by itself, so more of them carry more.
func (c Congestion) losesAtRandom() bool {
	return c.LosesWithQueueUnder(queuedFrom) && c.Lost*mostRandomLoss < c.Sent
}

// LosesWithQueueUnder reports whether a path loses packets although its queue is shorter than that of a full line.
func (c Congestion) LosesWithQueueUnder(full time.Duration) bool {
	return c.Lost > 0 && c.Queued < full
}

// mayBeNarrow reports whether pieces move slowly between this end and a peer, and random loss does not explain that.
func (e *Endpoint) mayBeNarrow(to Contact) bool {
	if !e.Down.isSlow(to, e.Env.Now()) && !e.Up.isSlow(to, e.Env.Now()) {
		return false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	links := e.pool[to]
	return len(links) == 0 || !links[0].open.Load() || !links[0].conn.Congestion().losesAtRandom()
}
