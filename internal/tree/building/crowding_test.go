package building

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

// keptOnSmall returns how long, up to ten minutes, a directory that goes on calling the line full keeps a screen from the full picture.
func keptOnSmall(queued func(sinceStart time.Duration) bool) time.Duration {
	r := newScreenRig()
	r.getsSmall(func(now unit.Instant) Reception {
		return Reception{Wanted: true, Flowing: true, Healthy: true, Parent: id(9), Strained: queued(now.Sub(start))}
	})
	for barred := true; barred && r.now.Sub(start) < 10*time.Minute; barred = r.Guide(chunk.Full).Barred {
		r.hearOfCrowding(r.now, &wire.Doors{Screens: 300, Squeeze: wire.AllSqueezed, Squeezed: 300})
		r.lookAt = r.now
		r.step()
	}
	return r.now.Sub(start)
}

func TestACalmLineOverrulesTheDirectory(t *testing.T) {
	if wait := keptOnSmall(func(time.Duration) bool { return false }); wait < tuning.CalmAfter || wait > 13*time.Second {
		t.Errorf("a screen that meets no queue waits %v", wait)
	}
	if wait := keptOnSmall(func(at time.Duration) bool { return at%(3*time.Second) < time.Second }); wait < 10*time.Minute {
		t.Errorf("a screen that keeps meeting queues waits only %v", wait)
	}
}
