package sim

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// A collector has a large run's garbage collected between two windows, on all cores. Left to itself, Go would mark the heap
// on a quarter of them while the run goes on. That lasts a third of the time, and meanwhile every pointer that is written costs a cache miss.
type collector struct {
	cycles    uint64 // that had ended at the last look
	allocated uint64 // the bytes ever allocated when the last of those had
}

const (
	// collectAt is the share of the room for garbage that is used. Go never starts by itself below 0.7.
	collectAt = 0.65
	// leastCollected is the heap, in bytes, below which Go's own way costs as little.
	leastCollected = 128 << 20
	// markPoll is how often the run looks whether the heap has been marked.
	markPoll = 200 * time.Microsecond
)

func (c *collector) collectIfDue() {
	live := metric("/gc/heap/live:bytes")
	if live < leastCollected {
		return
	}
	cycles, allocated := endedCycles(), metric("/gc/heap/allocs:bytes")
	if cycles != c.cycles {
		c.cycles, c.allocated = cycles, allocated
	}
	room := float64(metric("/gc/heap/goal:bytes")) - float64(live)
	if room <= 0 || float64(allocated-c.allocated) < collectAt*room {
		return
	}
	go runtime.GC() // it also sweeps, on one core, which need not be waited for
	for endedCycles() == cycles {
		time.Sleep(markPoll)
	}
}

func endedCycles() uint64 { return metric("/gc/cycles/total:gc-cycles") }

// Memory returns the bytes that the program has from the system, and how many of them the last collection found in use.
func Memory() (taken, live uint64) {
	return metric("/memory/classes/total:bytes") - metric("/memory/classes/heap/released:bytes"), metric("/gc/heap/live:bytes")
}

func metric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
