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
func (g *Gossip) resolveRivals(ctx context.Context) {
	checks := task.NewGroup(ctx)
	defer checks.Wait()
	var running atomic.Int32
	for g.node.Sleep(ctx, 1.0/3) {
		for _, group := range g.node.Roster.Rivals(g.node.Now(), g.node.Ticks(absentTicks), g.node.Ticks(2), maxRivalChecks-int(running.Load())) {
			running.Add(1)
			checks.Go(func() {
				defer running.Add(-1)
				g.checkRivals(ctx, group)
			})
		}
	}
}

func (g *Gossip) checkRivals(ctx context.Context, rivals []*Record) {
	called, failures := g.node.Now(), make([]error, len(rivals))
	calls := task.NewGroup(ctx)
	for i, rec := range rivals {
		if rec.Key != g.node.Self {
			calls.Go(func() { _, failures[i] = rpc.Held.Call(ctx, g.node.Endpoint, rpc.To(&rec.Keeper), nil) })
		}
	}
	calls.Wait()
	for i, rec := range rivals {
		if errors.Is(failures[i], rpc.ErrUnreachable) && slices.Contains(failures, nil) {
			g.node.Log.Debug("a keeper has given way to another on its host; its copies no longer count", "peer", rec.Key)
			g.node.Roster.Displace(called, rec.Key)
		}
	}
}
