package main

import (
	"testing"
	"time"
)

func TestTheHeapHasRoomOnlyWhileCollectionsAreHurried(t *testing.T) {
	percent := usualGCPercent
	for _, phase := range []struct {
		name     string
		interval time.Duration
		live     uint64
		want     int
	}{
		{"moving files unshaped", frequentGC / 2, 2 * largeHeap, mostGCPercent},
		{"going on with room enough", frequentGC, 2 * largeHeap, mostGCPercent},
		{"moving files over a home line", 2 * rareGC, 2 * largeHeap, leastGCPercent},
		{"only watching", time.Second, largeHeap / 2, usualGCPercent},
	} {
		for range 20 {
			percent = nextGCPercent(percent, phase.interval, phase.live)
		}
		if percent != phase.want {
			t.Errorf("%s: %d%%, not %d%%", phase.name, percent, phase.want)
		}
	}
}
