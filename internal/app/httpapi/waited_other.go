//go:build !linux

package httpapi

import (
	"net"
	"sync"
	"time"
)

const (
	// The process looks at the clock every beatEvery.
	beatEvery = 100 * time.Millisecond
	// A request that is read within drainFor after a freeze may have waited for all of it.
	drainFor = time.Second
)

// pulse has times without their monotonic readings, since those stand still while a computer sleeps.
var pulse struct {
	sync.Mutex
	beatAt, frozeAt, wokeAt time.Time
}

var watchForFreezes = sync.OnceFunc(func() {
	go func() {
		for range time.Tick(beatEvery) {
			waited(nil)
		}
	}()
})

// waited returns how long a request that is read now may have waited while the process was frozen.
func waited(net.Conn) time.Duration {
	pulse.Lock()
	defer pulse.Unlock()
	now := time.Now().Round(0)
	if !pulse.beatAt.IsZero() && now.Sub(pulse.beatAt) > drainFor {
		pulse.frozeAt, pulse.wokeAt = pulse.beatAt, now
	}
	pulse.beatAt = now
	if now.Sub(pulse.wokeAt).Abs() > drainFor {
		return 0
	}
	return now.Sub(pulse.frozeAt)
}

// hasHungUp cannot ask the kernel on these systems.
func hasHungUp(net.Conn) bool { return false }
