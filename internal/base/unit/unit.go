// Package unit holds the types for instants and rates that the protocol counts in.
package unit

import (
	"math"
	"time"
)

// Instant is a reading of some clock, in nanoseconds. Readings of different
// clocks compare only through a measured offset. Zero means "not yet", so a
// driver's clock must read above zero.
type Instant int64

// Never is later than every deadline.
const Never Instant = math.MaxInt64

// Add returns the instant d after t.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d) }

// Sub returns the time from u to t.
func (t Instant) Sub(u Instant) time.Duration { return time.Duration(t - u) }

// Rate is in bits a second.
type Rate int64

// Common rates.
const (
	Kbps Rate = 1000
	Mbps Rate = 1000 * Kbps
)

// RateOf returns the rate that moves the given bytes in d, which must be positive.
func RateOf(bytes int, d time.Duration) Rate { return Rate(float64(bytes) * 8 / d.Seconds()) }

// Time returns how long the given bytes take at r, which must be positive.
func (r Rate) Time(bytes int) time.Duration { return time.Duration(float64(bytes) * 8e9 / float64(r)) }

// Bytes returns how many bytes r moves in d.
func (r Rate) Bytes(d time.Duration) int { return int(float64(r) * float64(d) / 8e9) }

// Times scales r.
func (r Rate) Times(f float64) Rate { return Rate(float64(r) * f) }

// InMbps returns r in megabits a second.
func (r Rate) InMbps() float64 { return float64(r) / float64(Mbps) }
