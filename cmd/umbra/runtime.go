package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// maxCores is as many as moving files can use. Each further one only adds
	// caches, and threads that spin during collections.
	maxCores = 8

	// A viewer's heap is mostly slices, which hold no pointers, so collecting
	// more often than the default 100% costs next to nothing. Above largeHeap,
	// which a keeper that moves files has, it collects more often still.
	usualGCPercent, leastGCPercent, mostGCPercent = 50, 25, 200
	largeHeap                                     = 5 << 20
	// The GC percentage rises while collections are less than frequentGC apart, as
	// at hundreds of Mbps, and falls again once they are more than rareGC apart.
	frequentGC, rareGC = 40 * time.Millisecond, 100 * time.Millisecond
)

func limitCores() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxCores {
		runtime.GOMAXPROCS(maxCores)
	}
}

// keepHeapSmall collects garbage more often than the default, as long as that costs little processor time.
func keepHeapSmall() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(usualGCPercent)
		paceCollections(usualGCPercent)
	}
}

// paceCollections adjusts the GC percentage after each collection.
func paceCollections(percent int) {
	runtime.AddCleanup(new(*byte), func(since time.Time) {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(live)
		next := nextGCPercent(percent, time.Since(since), live[0].Value.Uint64())
		if next != percent { // setting it stops the world
			debug.SetGCPercent(next)
		}
		paceCollections(next)
	}, time.Now())
}

func nextGCPercent(percent int, interval time.Duration, liveBytes uint64) int {
	switch {
	case interval < frequentGC:
		return min(percent+10, mostGCPercent)
	case interval < rareGC:
		return percent
	case liveBytes > largeHeap:
		return max(percent/2, leastGCPercent)
	}
	return max(percent/2, usualGCPercent)
}
