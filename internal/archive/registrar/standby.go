package registrar

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// maxCatchUp keepers are read before a station is answered. A revocation starts on a dozen, and gossip takes it to the rest.
const maxCatchUp = 48

// exchangesAtOnce of those start together.
const exchangesAtOnce = 4

// duty is which of two origins this is at present. Both have the broadcast's key, so only the one that acts answers
// as the origin. The other answers only that one, and signs no checkpoint of its own accord. It follows the catalogue
// as a keeper does, and goes on archiving what it signed while it acted.
type duty struct {
	// term counts the times that the origin has begun to act after others may have signed. It has caught up with readTerm.
	term, readTerm atomic.Int64
}

// SetActing says whether the origin acts, or stands by for another. It never blocks.
func (r *Registrar) SetActing(acting bool) {
	if acting && r.Mux.Standby.Load() {
		r.duty.term.Add(1)
		r.Freshness.FallBehind()
	}
	r.Mux.Standby.Store(!acting)
}

// ErrStandingBy refuses the operator's additions at an origin that does not act.
var ErrStandingBy = errors.New("this origin stands by for another: use that one")

// Depositor adds the operator's files at the origin itself. Like a station's files, they are signed only by an origin
// which acts and has caught up. Otherwise the other one could call a list complete that lacks them.
func (r *Registrar) Depositor(timeout time.Duration) *upload.Depositor {
	d := r.depositor(timeout)
	d.ReportDebt = func(_ context.Context, word rpc.Debt) error {
		d.PassOn(r.debts.look.Load())
		return r.hearOwnAdd(word)
	}
	d.Register = func(ctx context.Context, e *catalogue.Entry) (rpc.RegisterReply, error) {
		acting := func() error { return r.checkActing(ErrStandingBy) }
		if err := acting(); err != nil {
			return rpc.RegisterReply{}, err
		}
		if err := r.awaitCatchUp(ctx); err != nil {
			return rpc.RegisterReply{}, err
		}
		if err := r.awaitOpen(ctx); err != nil {
			return rpc.RegisterReply{}, err
		}
		return r.registerFiles(ctx, e, 0, d.Revert, acting)
	}
	return d
}

// awaitCatchUp returns once the origin has read the keepers in reach. Its own disk may be old, and lack a revocation.
func (r *Registrar) awaitCatchUp(ctx context.Context) error {
	for waited := 0; !r.caughtUpInTerm(); waited++ {
		if waited == 30*recoveryTicks || !task.Sleep(ctx, r.Tick/30) {
			return rpc.ErrBusy
		}
	}
	return nil
}

func (r *Registrar) caughtUpInTerm() bool { return r.duty.readTerm.Load() == r.duty.term.Load() }

// catchUp reads the keepers at the start of each term.
func (r *Registrar) catchUp(ctx context.Context) {
	for task.Sleep(ctx, r.Tick/12) {
		if term := r.duty.term.Load(); term != r.duty.readTerm.Load() && r.readKeepers(ctx) {
			r.duty.readTerm.Store(term)
		}
		if r.mayHaveOldDisk() {
			r.parted.oldDiskAt.Store(int64(r.Now()))
		}
		if r.diskCheck.isPending() && r.diskCheckIsDue() && r.caughtUpInTerm() {
			r.checkDisk(ctx)
		}
	}
}

// readKeepers tries each keeper once, those that it learns of on the way too. It reports whether any answered.
func (r *Registrar) readKeepers(ctx context.Context) (answered bool) {
	for tried := map[identity.Key]bool{}; ctx.Err() == nil; {
		keepers, _ := r.Roster.View(r.Now(), nil)
		keepers = placement.Only(keepers, func(k *placement.Keeper) bool { return k.Open && !tried[k.Key] })
		if keepers = task.Sample(r.Env, keepers, maxCatchUp-len(tried)); len(keepers) == 0 {
			break
		}
		for i, err := range r.exchangeWith(ctx, keepers) {
			if errors.Is(err, rpc.ErrBusy) { // it has entries that this origin lacks, and another pull is under way
				task.Sleep(ctx, r.Tick/30)
				continue
			}
			tried[keepers[i].Key], answered = true, answered || err == nil
		}
	}
	if !answered {
		task.Sleep(ctx, r.Tick/3)
	}
	return answered
}

// exchangeWith syncs with the keepers side by side, and returns how each went. An exchange costs about 13 kB,
// so all but the first few start one by one. A restarted origin needs its upload for its returning viewers.
func (r *Registrar) exchangeWith(ctx context.Context, keepers []*placement.Keeper) []error {
	failures, calls := make([]error, len(keepers)), task.NewGroup(ctx)
	for i, k := range keepers {
		r.paceKeepers(ctx, i)
		calls.Go(func() {
			if failures[i] = r.Gossip.Exchange(ctx, rpc.To(k)); failures[i] == nil {
				r.diskCheck.noteRead(k.Key)
			}
		})
	}
	calls.Wait()
	return failures
}

// paceKeepers waits before the call to one of many keepers, by its place among them. It reports whether ctx goes on.
func (r *Registrar) paceKeepers(ctx context.Context, place int) bool {
	return place < exchangesAtOnce || task.Sleep(ctx, r.Tick/14)
}
