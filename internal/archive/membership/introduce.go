package membership

import (
	"context"
	"slices"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
)

// introductionsPerSec bounds both those that a peer passes on and those that it acts on.
const introductionsPerSec = 20

// greetTimeout keeps requests about dead keepers from holding every slot. A later greeting would come too late for the client's dial.
const greetTimeout = 2500 * time.Millisecond

// serveIntroductions lets clients reach a keeper whose router admits only the addresses that it has written to.
func (n *server) serveIntroductions() {
	passed := unit.NewLimiter(introductionsPerSec, 4*introductionsPerSec)
	rpc.Introduce.Handle(n.Mux, func(ctx context.Context, from rpc.Contact, keeper rpc.Introduction) (rpc.KnockFirst, error) {
		if !passed.Allow(n.Env.Now()) {
			return false, rpc.ErrBusy
		}
		present, _ := n.View(nil)
		i := slices.IndexFunc(present, func(k *placement.Keeper) bool { return k.Addr == keeper.Addr && k.Key != n.Self })
		if i < 0 {
			return false, rpc.ErrRefused
		}
		ctx, cancel := task.WithTimeout(ctx, greetTimeout)
		defer cancel()
		return rpc.Greet.Call(ctx, n.Endpoint, rpc.To(present[i]), rpc.Introduction{Addr: from.Addr, Knocked: keeper.Knocked})
	})
	greeted := unit.NewLimiter(introductionsPerSec, 4*introductionsPerSec)
	rpc.Greet.Handle(n.Mux, func(_ context.Context, from rpc.Contact, client rpc.Introduction) (rpc.KnockFirst, error) {
		switch {
		case from.Key != n.Endpoint.Broadcast && n.Roster.Record(from.Key) == nil:
			return false, rpc.ErrRefused
		case !greeted.Allow(n.Env.Now()):
			return false, rpc.ErrBusy
		case !client.Knocked && n.WantsKnock != nil && n.WantsKnock(client.Addr.Addr()):
			return true, nil
		}
		return false, n.Endpoint.Punch(client.Addr)
	})
}
