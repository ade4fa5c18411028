package sim

import (
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
)

// memoryShare of the machine's memory is what a run tries to stay within, by collecting garbage more often.
const memoryShare = 0.8

// Garbage may fill garbageShare of the machine's memory before it is collected, within bounds that are percentages of the live heap.
const (
	garbageShare              = 0.125
	leastGarbage, mostGarbage = 35, 300
)

// PrepareHeap readies the process for a run that may keep so many bytes in use.
//
// It asks for them to be on huge pages. A large run touches gigabytes at random, and on small pages
// nearly every touch also misses the TLB. That takes address space only. If the kernel declines, the run is just slower.
func PrepareHeap(bytes int) {
	var info syscall.Sysinfo_t
	if syscall.Sysinfo(&info) != nil {
		return
	}
	memory := float64(uint64(info.Totalram) * uint64(info.Unit))
	limit, garbage := int64(memoryShare*memory), min(max(int64(100*garbageShare*memory/float64(bytes)), leastGarbage), mostGarbage)
	adviseHugePages(min(int64(bytes)*(100+garbage)/100, limit))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(int(float64(garbage) / collectAt))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit)
	}
}

// adviseHugePages allocates so many bytes, and frees them. The advice stays with the addresses, which the heap reuses.
//
// Go writes zeroes over the whole of an allocation that has one used page, as the first may. So it is made in pieces.
func adviseHugePages(bytes int64) {
	const pieceBytes = 32 << 20
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = syscall.Madvise(pieces[i], syscall.MADV_HUGEPAGE)
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
}
