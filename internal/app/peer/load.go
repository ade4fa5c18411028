package peer

import (
	"time"

	"umbra/internal/net/lane"
	"umbra/internal/net/transport"
)

const (
	// loadEvery is how often the node is told how busy it has been.
	loadEvery = 250 * time.Millisecond
	// A span of over frozenAfter is left out, because the process was frozen or idle in it.
	frozenAfter = 2 * time.Second
)

// load adds up the time that a peer cannot do without. That is the time that it spends on sending, and all the time in which
// it is behind with its reading. Other turns do not count, because they merge into fewer as the peer gets busier.
type load struct {
	since, countedTo time.Time
	busy             time.Duration
}

// read takes a datagram that has waited in the socket until now.
func (l *load) read(now time.Time, waited time.Duration) {
	if waited > lane.StrainQueue {
		l.count(now.Add(-min(waited, loadEvery)), now)
	}
}

// count adds the part of a span that has not been counted yet.
func (l *load) count(from, to time.Time) {
	l.busy += max(0, min(to.Sub(from), to.Sub(l.countedTo)))
	l.countedTo = to
}

// take returns the sum and the span that it covers once in loadEvery, and otherwise a span of zero.
func (l *load) take(now time.Time) (busy, span time.Duration) {
	busy, span = l.busy, now.Sub(l.since)
	if span < loadEvery {
		return 0, 0
	}
	l.busy, l.since = 0, now
	if span > frozenAfter {
		return 0, 0
	}
	return min(busy, span), span
}

// bottleneck returns the busy time of whatever runs out first: the node, which runs on one core at a time, the busiest worker, or all the cores together.
func bottleneck(node time.Duration, workers transport.Effort, cores int) time.Duration {
	return max(node, workers.Most, (node-workers.Waited+workers.All)/time.Duration(cores))
}
