package tree_test

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/tree/failover"
)

// The first origin's link does not name its replacement, which hears the backup all the while.
func TestAFirstOriginThatReturnsMeetsItsReplacementAtOnce(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	old, met := &twin{machine: w.add(hasIPv4, 20*streamRate)}, false
	start := func(o *twin, adjust func(*failover.BroadcasterConfig)) {
		cfg := w.nextStart(o)
		cfg.OnSeatTaken = func(bool) { met = true }
		adjust(&cfg)
		o.node = failover.NewBroadcaster(w.now, cfg, signing{o.machine, w})
		o.Node = o.node
	}
	start(w.first, func(cfg *failover.BroadcasterConfig) {
		cfg.Origins, cfg.Replacement = slices.Concat(old.addrs, w.link()), true
	})
	w.run(5 * time.Second)
	start(old, func(cfg *failover.BroadcasterConfig) { cfg.Origins = slices.Concat(old.addrs, w.backup.addrs) })
	if w.run(500 * time.Millisecond); !met {
		t.Error("neither has heard of the other")
	}
}
