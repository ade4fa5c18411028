package sim

import (
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
)

// memoryShare of the machine's memory is what a run tries to stay within, by collecting garbage more often.
const memoryShare = 0.8

// PrepareHeap readies the process for a run that may need so many bytes.
//
// It asks for them to be on huge pages. A large run touches gigabytes at random, and on small pages
// nearly every touch also misses the TLB. That takes address space only. If the kernel declines, the run is just slower.
func PrepareHeap(bytes int) {
	var info syscall.Sysinfo_t
	if syscall.Sysinfo(&info) != nil {
		return
	}
	limit := int64(memoryShare * float64(uint64(info.Totalram)*uint64(info.Unit)))
	// The advice stays with the addresses, which the heap reuses once they are free.
	_ = syscall.Madvise(make([]byte, min(int64(bytes), limit)), syscall.MADV_HUGEPAGE)
	runtime.GC()
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit)
	}
}
