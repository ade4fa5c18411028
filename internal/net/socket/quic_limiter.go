package socket

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// MaxQUICWait bounds a write, because closing a connection waits for it.
const MaxQUICWait = time.Second

// limiter paces all QUIC connections together, in the order that they ask. The
// rate drops whenever slices wait and comes back milliseconds later, so the
// first writer in line works out its wait again each time that the rate rises.
type limiter struct {
	sent   atomic.Int64
	line   chan struct{} // holds a token while someone is first in line
	raised chan struct{}

	began time.Time

	mu      sync.Mutex
	budget  Budget
	ampleAt time.Time // when an ample limit was last changed
}

func newLimiter() *limiter {
	return &limiter{line: make(chan struct{}, 1), raised: make(chan struct{}, 1), began: time.Now(), budget: NewBudget(0)}
}

func (l *limiter) set(bytesPerSecond float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.budget.burst() >= ampleBurst {
		l.ampleAt = time.Now()
	}
	if l.budget.Set(time.Since(l.began), bytesPerSecond) {
		select {
		case l.raised <- struct{}{}:
		default:
		}
	}
}

// burstBytes is the most that should leave back to back, if that is more than one datagram.
func (l *limiter) burstBytes() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int(min(l.budget.burst(), math.MaxInt32))
}

func (l *limiter) ample() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.budget.burst() >= ampleBurst || time.Since(l.ampleAt) < ampleDip
}

// take returns how much longer cost must wait, or zero once it is charged.
func (l *limiter) take(cost int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.budget.Take(time.Since(l.began), cost)
}

func (l *limiter) takeSmall(bytes, cost int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.budget.TakeSmall(time.Since(l.began), bytes, cost)
}

// wait blocks until so many datagrams, of so many bytes in all, may leave. It
// returns false if that took too long.
func (l *limiter) wait(bytes, datagrams int) bool {
	cost := Cost(bytes, datagrams)
	ok := l.takeSmall(bytes, cost) || len(l.line) == 0 && l.take(cost) == 0 || l.queue(cost)
	if ok {
		l.sent.Add(int64(cost))
	}
	return ok
}

func (l *limiter) queue(cost int) bool {
	tooLong := time.After(MaxQUICWait)
	select {
	case l.line <- struct{}{}:
		defer func() { <-l.line }()
	case <-tooLong:
		return false
	}
	for wait := l.take(cost); wait > 0; wait = l.take(cost) {
		select {
		case <-time.After(wait):
		case <-l.raised:
		case <-tooLong:
			return false
		}
	}
	return true
}
