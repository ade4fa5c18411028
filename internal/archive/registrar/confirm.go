package registrar

import (
	"context"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// One of two origins never knows by itself that its catalogue is whole, since the other may have archived something a moment ago.
// So it confirms a list only after a reading of the other origin, or of the keepers, that began after the question.

// readingsPerTick bounds those readings, however many readers ask. All who wait share the next one.
const readingsPerTick = 15

// partnersWordTicks is how long two origins that meet may need to check their own disks, and then to answer for each other's.
const partnersWordTicks = 4

// readings has the node times at which the last reading began, and the last that worked.
type readings struct {
	wanted        chan struct{}
	tried, worked atomic.Int64
}

// confirm reports whether the catalogue has all that had been archived when it was called. It waits up to patience for a reading.
func (r *Registrar) confirm(ctx context.Context, patience time.Duration) bool {
	if !r.knowsEarlierRuns() {
		return false
	}
	if !r.checkpointer.isPaired() {
		ctx, cancel := task.WithTimeout(ctx, min(patience, partnerTimeout))
		defer cancel()
		return r.hearsWitness(ctx) && r.knowsEarlierRuns()
	}
	asked := r.Now()
	select {
	case r.readings.wanted <- struct{}{}:
	default:
	}
	for r.readings.tried.Load() < int64(asked) && r.Now()-asked < patience {
		if !task.Sleep(ctx, r.Tick/(10*readingsPerTick)) {
			break
		}
	}
	return r.readings.worked.Load() >= int64(asked)
}

func (r *Registrar) answerConfirm(ctx context.Context, _ rpc.Contact, patience time.Duration) (reply rpc.ConfirmReply, _ error) {
	giveUp := r.Now() + min(patience, rpc.MaxConfirmPatience)
	for patience >= rpc.MaxConfirmPatience && r.mayKnowMoreSoon() && r.Now() < giveUp && task.Sleep(ctx, r.Tick/30) {
	}
	reply.Current = r.confirm(ctx, giveUp-r.Now())
	reply.Uninformed = !reply.Current && (r.mayLackPartnersWork() || r.mayLackOwnWork())
	if reply.Current {
		reply.Heads = r.Catalogue.Heads()
	}
	return reply, nil
}

// mayKnowMoreSoon reports whether the origin has just started or just met the other, and those who can answer for its disk have yet to.
func (r *Registrar) mayKnowMoreSoon() bool {
	r.partner.mu.Lock()
	met := r.partner.metAt
	r.partner.mu.Unlock()
	justMet := r.partnerAnswers() && r.Now() < met+partnersWordTicks*r.Tick
	return r.awaitsKeepers() && r.Now() < recoveryTicks*r.Tick || justMet && r.mayLackOwnWork()
}

// awaitsKeepers reports whether too few of them have answered since a start or a pause.
func (r *Registrar) awaitsKeepers() bool { return !r.HeardKnownPeers() || r.pendingPause() != nil }

// mayLackOwnWork reports whether the origin may be a snapshot, and has not heard those who would have what it archived later.
// A break that its keepers have answered for is no such reason, or each restart would need the operator (journal/readers-prove-or-doubt.md).
func (r *Registrar) mayLackOwnWork() bool {
	nobodyToAsk := r.grantsHeld.Load() || !r.Informed() && !r.KnewPeers() && !r.missedNothing() // the second becomes the first in a few ticks
	return r.awaitsKeepers() || !r.heardWitnessLately() || nobodyToAsk || r.lacksRemembered()
}

// mayLackPartnersWork reports whether neither the other origin has been heard since the start, nor enough keepers to hold an item of its own.
func (r *Registrar) mayLackPartnersWork() bool {
	if !r.checkpointer.isPaired() || r.partnerHasAnswered() {
		return false
	}
	sinceStart := r.Now()
	return areQuorum(placement.Only(r.keepersSince(r.checkpointer.sinceCovered()), func(k *placement.Keeper) bool { return k.Silence >= sinceStart }))
}

// readWhenWanted makes the readings that confirm waits for.
func (r *Registrar) readWhenWanted(ctx context.Context) {
	for ok := true; ok; ok = task.Sleep(ctx, r.Tick/readingsPerTick) {
		_, wanted := task.Recv(ctx, r.readings.wanted)
		began := int64(r.Now())
		if wanted && r.readAllNews(ctx) {
			r.readings.worked.Store(began)
		}
		r.readings.tried.Store(began)
	}
}

// readAllNews takes what the other origin has archived, and reports whether that was all.
func (r *Registrar) readAllNews(ctx context.Context) bool {
	at, report, inTouch := r.other()
	standsBy := r.Mux.Standby.Load()
	if (r.partnerAnswers() || inTouch && standsBy) && !report.Recovering && r.readPartnersNews(ctx, at, report.Run) {
		return true
	}
	return !standsBy && r.caughtUpInTerm() && r.readAllButTwo(ctx, r.keepersSince(r.checkpointer.sinceCovered()))
}

// readPartnersNews fails if another run has answered, since that one may have begun on an empty disk.
func (r *Registrar) readPartnersNews(ctx context.Context, at rpc.Contact, run catalogue.RunID) bool {
	_, all := r.takeNews(ctx, r.Endpoint, at)
	if !all {
		return false
	}
	_, err := r.confer(ctx)
	_, report, _ := r.other()
	return err == nil && report.Run == run
}
