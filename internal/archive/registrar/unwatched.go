package registrar

import (
	"context"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// A run that the disk has forgotten may have archived files on new keepers, while all the earlier ones were off or cut off. No number of
// those can rule that out. So after any start the origin confirms no list and publishes nothing, until it has one of these:
//
//   - Its BootNote, which rules out such a run on this computer, and a break that was too brief for a run on another one.
//   - The word of the other origin, if that has no such doubt.
//   - The operator's word.
//
// It archives and serves meanwhile.

// Unwatched reports whether the origin has heard its earlier keepers, and nothing answers for the time before its start.
func (r *Registrar) Unwatched() bool {
	return r.unwatched.Load() && !r.mayHaveOldDisk() && !r.Freshness.Closed()
}

// mayLackRevocation reports whether the earlier keepers' word is not enough for the stations either.
func (r *Registrar) mayLackRevocation() bool {
	return r.lacksRemembered() || r.unwatched.Load() && r.hadLongBreak()
}

// beginsUnwatched is false if the BootNote is whole and the break was brief.
func (r *Registrar) beginsUnwatched() bool {
	neverRan := r.missedNothing() && len(r.Checkpoints.All()) == 0 && len(r.Catalogue.Heads()) == 0 // the first start failed
	return !r.Fresh && !neverRan && (!r.missedNothing() || !r.breakWasBrief() || r.hadLongBreak())
}

// AfterBoot reports whether no keeper can end the origin's doubt, because its computer has restarted or is another one.
func (r *Registrar) AfterBoot() bool { return r.Unwatched() && !r.hasAllNoted() }

// AfterBreak reports whether no keeper can end the origin's doubt, because it was stopped or frozen for too long.
func (r *Registrar) AfterBreak() bool { return r.Unwatched() && !r.breakWasBrief() }

// AfterLongBreak reports whether only the operator can end the origin's doubt, or the other origin if that has none.
func (r *Registrar) AfterLongBreak() bool { return r.Unwatched() && r.hadLongBreak() }

// needsOperator reports whether it is no use to wait for the origin's doubt to end.
func (r *Registrar) needsOperator() bool {
	return r.Unwatched() && !(r.memory.atStart().Whole && r.breakWasBrief()) && !r.checkpointer.isPaired()
}

// hadLongBreak reports whether no known run accounts for some stretch of over MinMemory since an origin was last sure.
// A run in that stretch may have forgotten the keepers that this disk knows, and called a revocation sure without them.
// Neither they nor a note can answer for that.
func (r *Registrar) hadLongBreak() bool {
	points := r.Checkpoints.All() // in the order in which they began
	var reached int64
	for _, c := range points {
		if !c.Unwatched {
			reached = max(reached, c.From, c.To)
		}
	}
	for _, c := range points {
		if c.From-reached <= int64(membership.MinMemory) {
			reached = max(reached, c.From, c.To)
		}
	}
	return -r.nodeTime(reached) > membership.MinMemory
}

// settleDoubts ends each doubt when it can, and then has the BootNote say so.
func (r *Registrar) settleDoubts(ctx context.Context) {
	for ok, noted := true, false; ok; ok = task.Sleep(ctx, r.Tick/3) {
		r.noticeOtherRuns()
		noted = noted && !r.unwatched.Load()
		r.seekWatcher(ctx)
		if !noted && r.knowsEarlierRuns() {
			r.remember(r.wholeCatalogue())
			noted = true
		}
	}
}

// seekWatcher works until the doubt has ended.
func (r *Registrar) seekWatcher(ctx context.Context) {
	for tries := 0; r.unwatched.Load() && ctx.Err() == nil; {
		switch {
		case r.recovering.Load() || r.pendingPause() != nil || r.lacksRemembered() || r.hadLongBreak():
			task.Sleep(ctx, r.Tick/30)
		case r.originsHaveAll() || r.readWatcher(ctx):
			r.unwatched.Store(false)
			r.checkpointer.sign()
		default:
			tries++
			again := r.Now() + min(time.Duration(tries)*r.Tick/12, recoveryTicks*r.Tick) // there may be none, and the origin needs its upload
			for r.Now() < again && !r.originsHaveAll() && ctx.Err() == nil {
				task.Sleep(ctx, r.Tick/12)
			}
		}
	}
}

// originsHaveAll reports whether each of two origins has its own history, and this one has read the other. One of them must also answer for the break.
func (r *Registrar) originsHaveAll() bool {
	_, report, inTouch := r.other()
	return r.hasOwnHistory() && inTouch && report.HasOwnHistory && r.standing().Read == report.Run && (r.breakWasBrief() || r.isSure(report.Run))
}

// isSure reports whether a run's latest checkpoint has no such doubt.
func (r *Registrar) isSure(run catalogue.RunID) bool {
	return slices.ContainsFunc(r.Checkpoints.All(), func(c catalogue.Checkpoint) bool { return c.Run == run && !c.Unwatched })
}

// readWatcher reports whether it has read a peer that would have heard of any new keeper, and then enough of the keepers.
func (r *Registrar) readWatcher(ctx context.Context) bool {
	at, report, inTouch := r.other()
	partnerRead := inTouch && r.standing().Read == report.Run
	partnerSure := partnerRead && r.isSure(report.Run)
	if partnerSure && report.Sole {
		return true // this origin is its first backup, and has forgotten nothing
	}
	if !partnerSure && !(r.hasAllNoted() && r.breakWasBrief()) {
		return false // any keeper may have been cut off while the origin ran on, here or elsewhere
	}
	last, dated := r.lastWatched()
	if !partnerSure && !dated {
		return false
	}
	since := last + r.Tick // as in countStayed
	if !partnerSure {
		since = min(since, 0)
	}
	watched := partnerRead && r.hasGossipedSince(ctx, at, since)
	if !watched {
		present, _ := r.View(nil)
		stayed := r.stayedSince(ctx, present, since)
		watched = len(stayed) > 0 && r.Gossip.Exchange(ctx, rpc.To(stayed[0])) == nil
	}
	return watched && (r.missedNothing() || r.readAllButTwo(ctx, r.keepersSince(r.Now()-last)))
}

// lastWatched returns the node time up to which some run without this doubt knew all that was archived.
// It is not dated if that lies after this start. Unless that run is the other origin's, the clock has then been set back.
func (r *Registrar) lastWatched() (at time.Duration, dated bool) {
	var to int64
	for _, c := range r.Checkpoints.All() {
		if !c.Unwatched && c.To >= c.From {
			to = max(to, c.To)
		}
	}
	at = r.nodeTime(to)
	return at, at <= 0
}

// nodeTime converts a time of the past from Unix nanoseconds.
func (r *Registrar) nodeTime(wall int64) time.Duration {
	return r.Now() - max(0, r.Env.Wall().Sub(time.Unix(0, wall)))
}
