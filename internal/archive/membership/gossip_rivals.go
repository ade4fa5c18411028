package membership

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// maxRivalChecks groups of rivals are checked at once.
const maxRivalChecks = 8

// resolveRivals finds keepers that have lost their disk and come back under a new key. Anybody can claim
// an address, so only this peer's own calls decide which key is there now.
func (n *Node) resolveRivals(ctx context.Context) {
	checks := task.NewGroup(ctx)
	defer checks.Wait()
	var running atomic.Int32
	for n.Sleep(ctx, 1.0/3) {
		for _, group := range n.Roster.Rivals(n.Now(), n.Ticks(absentTicks), n.Ticks(2), maxRivalChecks-int(running.Load())) {
			running.Add(1)
			checks.Go(func() {
				defer running.Add(-1)
				n.checkRivals(ctx, group)
			})
		}
	}
}

func (n *Node) checkRivals(ctx context.Context, rivals []*Record) {
	called, failures := n.Now(), make([]error, len(rivals))
	calls := task.NewGroup(ctx)
	for i, rec := range rivals {
		if rec.Key != n.Self {
			calls.Go(func() { _, failures[i] = rpc.Held.Call(ctx, n.Endpoint, rpc.To(&rec.Keeper), nil) })
		}
	}
	calls.Wait()
	for i, rec := range rivals {
		if errors.Is(failures[i], rpc.ErrUnreachable) && slices.Contains(failures, nil) {
			n.Log.Debug("a keeper has given way to another on its host; its copies no longer count", "peer", rec.Key)
			n.Roster.Displace(called, rec.Key)
		}
	}
}
