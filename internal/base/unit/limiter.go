package unit

import (
	"sync"
	"time"
)

// Limiter is a Bucket with a fixed rate and burst, for use from many goroutines. It counts
// bytes, or events as one byte each. A nil Limiter allows everything.
type Limiter struct {
	rate  Rate
	burst int

	mu     sync.Mutex
	start  time.Time // of the bucket's clock
	bucket Bucket
}

// NewLimiter allows burst units at once, and perSecond on average.
func NewLimiter(perSecond float64, burst int) *Limiter {
	return &Limiter{rate: max(Rate(8*perSecond), 1), burst: burst}
}

// Allow takes one unit if that needs no wait.
func (l *Limiter) Allow(now time.Time) bool {
	_, ok := l.Reserve(now, 1, 0)
	return ok
}

// Reserve takes n units and returns how long to wait before using them. It takes
// nothing if the wait would be over maxWait, or n is over the burst.
func (l *Limiter) Reserve(now time.Time, n int, maxWait time.Duration) (wait time.Duration, ok bool) {
	if l == nil {
		return 0, true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.start.IsZero() {
		l.start = now
	}
	at := Instant(max(now.Sub(l.start), 0))
	wait = max(l.bucket.Backlog(at)-l.rate.Time(l.burst-n), 0)
	if n > l.burst || wait > maxWait {
		return 0, false
	}
	l.bucket.Charge(at, l.rate, n)
	return wait, true
}

// Refund gives back n units that Reserve took, and that were never used.
func (l *Limiter) Refund(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bucket.idleAt = l.bucket.idleAt.Add(-l.rate.Time(n))
}
