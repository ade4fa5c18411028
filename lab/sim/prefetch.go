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
		prefetchAll(h.footprint)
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
		sh.hosts[running[i+1]].prefetchProcess(now)
	}
}

// surveyEvery is how often a viewer's footprint is found afresh.
const surveyEvery = 1500 * time.Millisecond

func (h *host) prefetchProcess(now time.Duration) {
	for _, e := range h.footprint {
		prefetchLines(e.from, e.bytes)
	}
	if p := h.seats[0]; p != nil && now-h.surveyedAt > surveyEvery && !p.isOrigin {
		h.footprint, h.surveyedAt = h.footprint.of(p), now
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
