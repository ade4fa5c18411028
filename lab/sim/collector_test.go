package sim

import (
	"runtime"
	"runtime/debug"
	"testing"
)

// If Go came to start its collections earlier, a large run would only get slower, and nothing else would show it.
func TestTheRunCollectsBeforeGoWould(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	const piece, forced = 256 << 10, "/gc/cycles/forced:gc-cycles"
	heap := make([][]byte, leastCollected/piece+1)
	before := metric(forced)
	var garbage collector
	for i := 0; metric(forced) == before; i++ {
		if i > 100*len(heap) {
			t.Fatal("Go started every collection by itself")
		}
		heap[i%len(heap)] = make([]byte, piece)
		garbage.collectIfDue()
	}
	runtime.KeepAlive(heap) // nothing reads it, so the compiler would otherwise keep none of it
}
