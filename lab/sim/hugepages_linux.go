package sim

import (
	"runtime"
	"syscall"
)

// PreferHugePages asks for the next so many bytes of the process's heap to be on
// huge pages. A large run touches gigabytes at random, and on small pages nearly
// every touch also misses the TLB. It takes address space only, and at most half
// as much as the machine has memory. If the kernel declines, the run is just slower.
func PreferHugePages(bytes int) {
	var info syscall.Sysinfo_t
	if syscall.Sysinfo(&info) != nil {
		return
	}
	// The advice stays with the addresses, which the heap reuses once they are free.
	_ = syscall.Madvise(make([]byte, min(uint64(bytes), uint64(info.Totalram)*uint64(info.Unit)/2)), syscall.MADV_HUGEPAGE)
	runtime.GC()
}
