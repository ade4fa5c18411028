package sim

import (
	"unsafe"

	"umbra/internal/tree"
)

// A large run waits on memory for most of its time: each host has left every
// cache since it last ran. But the order in which hosts will run is known, so
// their memory is asked for in advance, one level of pointers at a time.
const prefetchAhead = 3

// prefetchHosts fetches for the hosts that follow the i'th of those running.
func (sh *shard) prefetchHosts(running []int32, i int) {
	valid := func(i int) bool { return i >= 0 && i < len(running) }
	if valid(i + 3) {
		prefetch(sh.hosts[running[i+3]])
		prefetchAll(sh.mailboxes[running[i+3]].letters)
	}
	if valid(i + 2) {
		prefetch(sh.hosts[running[i+2]].oneSeat[0])
		for _, l := range sh.mailboxes[running[i+2]].letters {
			prefetch(l.event)
		}
	}
	if valid(i + 1) {
		if p := sh.hosts[running[i+1]].oneSeat[0]; p != nil {
			viewer, _ := p.node.(*tree.Viewer)
			prefetch(viewer)
		}
	}
}

func prefetch[T any](v *T) {
	if v != nil {
		prefetchLines(unsafe.Pointer(v), unsafe.Sizeof(*v))
	}
}

func prefetchAll[T any](list []T) {
	if len(list) > 0 {
		prefetchLines(unsafe.Pointer(&list[0]), uintptr(len(list))*unsafe.Sizeof(list[0]))
	}
}
