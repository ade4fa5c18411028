package slicer

import (
	"testing"
	"time"
)

// An overloaded computer freezes again before the origin has read the backlog of the first freeze.
// A chunk that is dated too late lets viewers call themselves live when they are not.
func TestNoChunkIsDatedLaterThanItWasMadeAfterRepeatedFreezes(t *testing.T) {
	const ms = time.Millisecond
	for _, freezes := range [][]time.Duration{{1900 * ms}, {1900 * ms, 800 * ms}, {2100 * ms, 800 * ms}, {900 * ms, 900 * ms, 900 * ms}, {5000 * ms, 500 * ms, 500 * ms}} {
		r := start(began, 1, usedNumber{}).feedSeconds(3)
		made := r.now
		for _, freeze := range freezes {
			r.now = r.now.Add(freeze)
			r.wait(50 * ms)
		}
		for range 10 {
			r.wait(max(0, made.Sub(r.now)))
			shown := len(r.chunks)
			r.feed(1000, max(0, made.Add(time.Second).Sub(r.now)))
			if late := r.chunks[len(r.chunks)-1].Time.Sub(made); len(r.chunks) > shown && late > delayedAfter {
				t.Errorf("after freezes of %v, a chunk is dated %v too late", freezes, late)
			}
			made = made.Add(time.Second)
		}
		if len(r.chunks) < 3+2 {
			t.Errorf("after freezes of %v, the stream did not go on", freezes)
		}
	}
}
