package ingest

// The show can go on after an outage before the pictures of that outage have come, from the queue of an input in reserve.
// So the switcher remembers the times for which the show has no picture, until the archive has taken one.

import (
	"slices"
	"sync"
	"time"

	"umbra/internal/base/bounded"
)

const (
	// leastHole is more than the show lacks when one input stands in for another in time.
	leastHole = 2 * stallAfter
	// maxHoles is how many are remembered.
	maxHoles = 16
)

// A hole is a time for which the show has no picture.
type hole struct {
	from, to time.Time
	// counted says that it is part of Ingest.Lost.
	counted bool
	// beforeStart says that it ends with this run's first picture. It is an outage only for an encoder that was running then.
	beforeStart bool
}

// shares returns how much of a time lies in the hole. It is not positive if none does.
func (h hole) shares(from, to time.Time) time.Duration {
	return min(to.Sub(from), h.to.Sub(h.from), to.Sub(h.from), h.to.Sub(from))
}

// holes is safe for concurrent use.
type holes struct {
	mu   sync.Mutex
	list []hole
}

func (h *holes) add(next hole) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.list = bounded.Push(h.list, next, maxHoles)
}

// fits reports whether a GOP belongs in a hole: most of it, or a second's worth. wanted says that its input is the operator's choice.
// The archive cannot judge a GOP whose date is in doubt. From before the start, only that input's is worth the operator's look.
func (h *holes) fits(g gop, wanted bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	from, to, ranBefore := g[0].made, g.end(), g[0].wasRunning && (wanted || g[0].unread < leastHold)
	return slices.ContainsFunc(h.list, func(open hole) bool {
		return open.shares(from, to) >= min(to.Sub(from)/2, time.Second) && (!open.beforeStart || ranBefore)
	})
}

// fill takes a time out of the holes, once the archive has pictures for it. It returns how much of it had been counted as lost.
func (h *holes) fill(from, to time.Time) (counted time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var left []hole
	for _, old := range h.list {
		shared := old.shares(from, to)
		if shared <= 0 {
			left = append(left, old)
			continue
		}
		if old.counted {
			counted += shared
		}
		before, after := old, old
		before.to, after.from = from, to
		for _, rest := range []hole{before, after} {
			if rest.to.Sub(rest.from) >= leastGain { // less is only the jitter between two seconds' dates
				left = append(left, rest)
			}
		}
	}
	h.list = left
	return counted
}
