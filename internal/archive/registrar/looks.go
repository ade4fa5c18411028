package registrar

import (
	"context"
	"fmt"
	"slices"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
)

// A watch that says that nothing is left speaks of the past: it examines a large folder's files in turn, and may be
// resting. So a closing asks each station to examine all of them, and goes only by the words that answer that request.

// lookPatience is how long a closing waits for those answers.
const lookPatience = time.Minute

// awaitLooks returns once each station in touch with either origin has looked afresh, or has said that it owes something anyway.
func (r *Registrar) awaitLooks(ctx context.Context) error {
	request := rpc.LookRequest{Number: unit.Instant(r.Env.Rand().Int64() | 1)}
	r.debts.look.Store(&request)
	for giveUp := r.Now() + lookPatience; ; {
		all := r.debts.all()
		i := slices.IndexFunc(all, func(d debt) bool {
			isStation := d.Station && d.Telescope != ownDebtor && !r.Catalogue.Revoked(d.Telescope)
			return isStation && d.State == rpc.Running && r.hears(d) && d.End != request.Number
		})
		if i < 0 {
			return nil
		}
		if r.Now() >= giveUp {
			return fmt.Errorf("the station of %q has not finished looking through its folders. Stop its watch, which then looks once more, and run this command again", all[i].Telescope)
		}
		r.askOtherToLook(ctx, request)
		if !task.Sleep(ctx, r.Tick/confersPerTick) {
			return ctx.Err()
		}
	}
}

// askOtherToLook passes the request on to the watches that the other origin runs. The next round tries again.
func (r *Registrar) askOtherToLook(ctx context.Context, request rpc.LookRequest) {
	if other, _, _ := r.other(); r.partnerAnswers() {
		ctx, cancel := task.WithTimeout(ctx, partnerTimeout)
		defer cancel()
		rpc.AskToLook.Call(ctx, r.Endpoint, other, request)
	}
}
