package socket

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// MaxQUICWait bounds a write, because closing a connection waits for it.
const MaxQUICWait = time.Second

// ShortBytes is the size of a datagram that holds a call or its answer, and no bulk. At 100 kbps, a turn behind a
// few connections' full datagrams takes a second, and the origin does not count a keeper whose answers are that late.
const ShortBytes = 512

// limiter paces all QUIC connections together. Short datagrams go before the others, and each kind goes in the order of asking.
type limiter struct {
	sent        atomic.Int64
	short, long line

	began time.Time

	mu      sync.Mutex
	budget  Budget
	ampleAt time.Time // when an ample limit was last changed
}

// line is the writers of one kind that wait. The rate drops whenever slices wait and comes back milliseconds later, so the
// first in line works out its wait again each time that the rate rises.
type line struct {
	first  chan struct{} // holds a token while someone is first in line
	raised chan struct{}
	grace  time.Duration // the debt at which its writers may go
}

func newLine(grace time.Duration) line {
	return line{first: make(chan struct{}, 1), raised: make(chan struct{}, 1), grace: grace}
}

func newLimiter() *limiter {
	return &limiter{short: newLine(ackCredit), long: newLine(0), began: time.Now(), budget: NewBudget(0)}
}

func (l *limiter) set(bytesPerSecond float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.budget.burst() >= ampleBurst {
		l.ampleAt = time.Now()
	}
	if l.budget.Set(time.Since(l.began), bytesPerSecond) {
		for _, in := range []line{l.short, l.long} {
			select {
			case in.raised <- struct{}{}:
			default:
			}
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
func (l *limiter) take(in line, cost int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.budget.take(time.Since(l.began), cost, in.grace)
}

func (l *limiter) takeSmall(bytes, cost int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.budget.TakeSmall(time.Since(l.began), bytes, cost)
}

// wait blocks until so many datagrams, of so many bytes in all, may leave. It
// returns false if that took too long.
func (l *limiter) wait(bytes, datagrams int) bool {
	in, cost := l.long, Cost(bytes, datagrams)
	if bytes <= ShortBytes {
		in = l.short
	}
	ok := l.takeSmall(bytes, cost) || len(in.first) == 0 && l.take(in, cost) == 0 || l.queue(in, cost)
	if ok {
		l.sent.Add(int64(cost))
	}
	return ok
}

func (l *limiter) queue(in line, cost int) bool {
	tooLong := time.After(MaxQUICWait)
	select {
	case in.first <- struct{}{}:
		defer func() { <-in.first }()
	case <-tooLong:
		return false
	}
	for wait := l.take(in, cost); wait > 0; wait = l.take(in, cost) {
		select {
		case <-time.After(wait):
		case <-in.raised:
		case <-tooLong:
			return false
		}
	}
	return true
}
