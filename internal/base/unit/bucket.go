package unit

import "time"

// Bucket meters bytes against a rate. It counts as a link would: the zero value
// is idle, and each charge keeps it busy for longer.
type Bucket struct{ idleAt Instant }

// Charge adds bytes sent at rate r, which must be positive.
func (b *Bucket) Charge(now Instant, r Rate, bytes int) {
	b.idleAt = max(b.idleAt, now).Add(r.Time(bytes))
}

// Backlog returns how long the bucket stays busy.
func (b *Bucket) Backlog(now Instant) time.Duration { return max(0, b.idleAt.Sub(now)) }

// Take charges bytes if the backlog is within burst, and reports whether it did.
func (b *Bucket) Take(now Instant, r Rate, bytes int, burst time.Duration) bool {
	ok := b.Backlog(now) <= burst
	if ok {
		b.Charge(now, r, bytes)
	}
	return ok
}
