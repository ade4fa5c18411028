package daemon

import (
	"time"

	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/tree"
)

// Hooks are where a test build changes what a process does. Each may be nil,
// and the released program sets none.
type Hooks struct {
	// ClockOffset is added to the wall clock.
	ClockOffset func() time.Duration
	// Filter makes what stands between a viewer's node and its transport.
	Filter func(tree.ViewerConfig, tree.Env) peer.Filter
	// Conduct stands between a keeper and its shelves.
	Conduct archive.Conduct
	// Serve is called once the daemon has its Peer and Web, before either runs.
	Serve func(*Daemon)
}

// Wall turns a reading of time.Now into the wall clock's time.
func (h *Hooks) Wall(t time.Time) time.Time {
	if h.ClockOffset == nil {
		return t
	}
	return t.Add(h.ClockOffset())
}
