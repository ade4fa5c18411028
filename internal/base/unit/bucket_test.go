package unit

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestRates(t *testing.T) {
	if r := RateOf(250_000, time.Second); r != 2*Mbps || r.Time(25_000) != 100*time.Millisecond || r.Bytes(time.Hour) != 900e6 || r.Times(1.5).InMbps() != 3 {
		t.Errorf("2 Mbps is %v", r)
	}
}

func TestABucketSavesUpNoMoreThanItsBurst(t *testing.T) {
	const rate, burst, size = Mbps, 100 * time.Millisecond, 1000
	rapid.Check(t, func(t *rapid.T) {
		var b Bucket
		start := Instant(time.Hour)
		now, taken := start, 0
		for _, wait := range rapid.SliceOfN(rapid.IntRange(0, 7), 100, 1000).Draw(t, "ms between tries") {
			if now = now.Add(time.Duration(wait) * time.Millisecond); b.Take(now, rate, size, burst) {
				taken += size
			}
		}
		if most := rate.Bytes(now.Sub(start)+burst) + size; taken > most || taken < min(100*size, most-2*size) {
			t.Fatalf("took %d bytes, where the rate allows %d", taken, most)
		}
	})
}
