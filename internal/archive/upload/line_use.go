package upload

import (
	"math"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/store"
	"umbra/internal/base/unit"
)

const (
	// The line's best rate fades over rateMemory, since a live feed may have begun to take it.
	rateMemory = 30 * time.Second
	// Its use is judged over leastUsePeriod, or over two strides of each push if that is longer, since bytes are counted in strides.
	leastUsePeriod = time.Second
	// The rate is taken from at most maxArrived pieces. Those still under way then make it too low by an eighth at most.
	maxArrived = 8 * maxPushes
)

// lineUse tells a line that is narrow from one that slow paths leave idle. It is safe for concurrent use.
type lineUse struct {
	mu      sync.Mutex
	best    unit.Rate // that all pushes have lately carried together; zero until one has ended
	bestAt  time.Time
	arrived []arrival // the latest to have begun comes first

	idle   bool // under half of that was used in the last period
	since  time.Time
	pushed int64 // at the start of this period
}

// arrival is a piece that a keeper has acknowledged.
type arrival struct {
	began, ended time.Time
	bytes        int
}

// carried takes a piece that has just arrived. The rate counts only pieces that were both sent and acknowledged within a span of time,
// so it is never too high. Bytes that have merely left may be in a queue, or lost.
func (l *lineUse) carried(piece arrival) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := piece.ended
	if now.Before(l.bestAt) { // another push has taken the lock first
		now = l.bestAt
	}
	l.arrived = slices.DeleteFunc(l.arrived, func(a arrival) bool { return a.ended.Before(piece.began) && now.Sub(a.ended) > rateMemory })
	place, _ := slices.BinarySearchFunc(l.arrived, piece, func(a, b arrival) int { return b.began.Compare(a.began) })
	l.arrived = slices.Insert(l.arrived, place, piece)
	l.arrived = l.arrived[:min(len(l.arrived), maxArrived)]

	l.best, l.bestAt = max(l.best.Times(math.Exp(-float64(now.Sub(l.bestAt))/float64(rateMemory))), 1), now
	bytes := 0
	for _, a := range l.arrived {
		bytes += a.bytes
		l.best = max(l.best, unit.RateOf(bytes, now.Sub(a.began)))
	}
}

// sample takes the bytes that have been pushed so far, and how many pushes are under way.
func (l *lineUse) sample(now time.Time, pushed int64, pushes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if period := now.Sub(l.since); l.best == 0 || period >= max(leastUsePeriod, l.best.Time(2*pushes*store.StrideBytes)) {
		l.idle, l.since, l.pushed = unit.RateOf(int(pushed-l.pushed), max(period, 1)) < l.best/2, now, pushed
	}
}

func (l *lineUse) state() (best unit.Rate, idle bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.best, l.idle
}

// timed calls send, and learns the line's rate from it.
func (s *Uploader) timed(bytes int, send func() error) error {
	began := s.env.Now()
	err := send()
	if ended := s.env.Now(); err == nil && ended.After(began) {
		s.line.carried(arrival{began, ended, bytes})
	}
	return err
}
