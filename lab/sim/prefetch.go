package sim

import (
	"time"
	"unsafe"
)

// A large run waits on memory for most of its time: each host has left every
// cache since it last ran. But the order in which hosts will run is known, so
// their memory is asked for in advance, one level of pointers at a time.
const prefetchAhead = 3

// prefetchHosts fetches for the hosts that follow the i'th of those running.
func (sh *shard) prefetchHosts(running []int32, i int, now time.Duration) {
	valid := func(i int) bool { return i >= 0 && i < len(running) }
	if valid(i + 3) {
		prefetch(sh.hosts[running[i+3]])
		prefetchAll(sh.mailboxes[running[i+3]].letters)
	}
	if valid(i + 2) {
		h, box := sh.hosts[running[i+2]], &sh.mailboxes[running[i+2]]
		prefetch(h.oneSeat[0])
		prefetch(h.router.Table())
		var last *event
		for _, l := range box.letters {
			if l.at >= now+box.leg {
				break // it is not played this time
			}
			if l.event != last {
				prefetch(l.event)
			}
			last = l.event
		}
	}
	if valid(i + 1) {
		if p := sh.hosts[running[i+1]].oneSeat[0]; p != nil {
			if p.viewer != nil {
				prefetch(p.viewer.Full)
			}
		}
	}
}

func prefetch[T any](v *T) {
	if v != nil {
		prefetchLines(uintptr(unsafe.Pointer(v)), unsafe.Sizeof(*v))
	}
}

func prefetchAll[T any](list []T) {
	if len(list) > 0 {
		prefetchLines(uintptr(unsafe.Pointer(&list[0])), uintptr(len(list))*unsafe.Sizeof(list[0]))
	}
}
