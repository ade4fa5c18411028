package unit

import (
	"math/rand/v2"
	"time"
)

// Jitter returns a random time between half of d and all of it.
func Jitter(r *rand.Rand, d time.Duration) time.Duration {
	return d/2 + time.Duration(r.Int64N(int64(d/2)+1))
}

// Backoff is the pause before a retry, which grows with each one. Set it to zero to start again.
type Backoff time.Duration

// Next lengthens the pause within the given bounds, and returns it with jitter.
func (b *Backoff) Next(r *rand.Rand, least, most time.Duration) time.Duration {
	*b = Backoff(min(max(time.Duration(*b)*7/4, least), most))
	return Jitter(r, time.Duration(*b))
}
