package registrar

import (
	"context"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/disk"
	"umbra/internal/base/task"
)

// A run that a lost disk has forgotten may have archived files on new keepers, while all the earlier ones were off. No number of
// those can rule that out. So a restored origin confirms no list until it has read a peer that has been up ever since the last
// checkpoint, or its operator has vouched for it. It archives and serves meanwhile.
//
// unwatchedFile is an empty file that exists until then.
const unwatchedFile = "unwatched"

// recallUnwatched must come before the run's first checkpoint.
func (r *Registrar) recallUnwatched() error {
	r.unwatched.Store(r.lostDisk || hasMark(r.FS, unwatchedFile))
	if !r.lostDisk {
		return nil
	}
	return disk.WriteFile(r.FS, unwatchedFile, nil)
}

func (r *Registrar) endUnwatched() {
	was := r.unwatched.Swap(false)
	if was && r.DiskHasAll() {
		r.FS.Remove(unwatchedFile) // if this fails, the next start asks again
	}
}

// RestoredUnwatched reports whether the origin has heard its earlier keepers, and none of them can answer for the time before its restore.
func (r *Registrar) RestoredUnwatched() bool {
	return r.unwatched.Load() && !r.mayHaveOldDisk() && !r.Freshness.Closed()
}

// seekWatcher works until the doubt has ended.
func (r *Registrar) seekWatcher(ctx context.Context) {
	for tries := 0; r.unwatched.Load() && ctx.Err() == nil; {
		switch {
		case r.recovering.Load():
			task.Sleep(ctx, r.Tick/30)
		case r.readWatcher(ctx):
			r.endUnwatched()
			r.checkpointer.sign()
		default:
			tries++
			task.Sleep(ctx, min(time.Duration(tries)*r.Tick/12, recoveryTicks*r.Tick)) // there may be none, and the origin needs its upload
		}
	}
}

// readWatcher reports whether it has read a peer that would have heard of any new keeper, and then enough of the keepers.
func (r *Registrar) readWatcher(ctx context.Context) bool {
	at, report, inTouch := r.other()
	partnerRead := inTouch && r.standing().Read == report.Run
	partnerSure := partnerRead && slices.ContainsFunc(r.Checkpoints.All(), func(c catalogue.Checkpoint) bool { return c.Run == report.Run && !c.Unwatched })
	if partnerSure && report.Sole {
		return true // this origin is its first backup, and has forgotten nothing
	}
	last := r.lastWatched()
	since := last + r.Tick // as in countStayed
	if !partnerSure {
		since = min(since, 0) // only a wrong clock can date that checkpoint after this start
	}
	watched := partnerRead && r.hasGossipedSince(ctx, at, since)
	if !watched {
		present, _ := r.View(nil)
		stayed := r.stayedSince(ctx, present, since)
		watched = len(stayed) > 0 && r.Gossip.Exchange(ctx, rpc.To(stayed[0])) == nil
	}
	return watched && r.readAllButTwo(ctx, r.keepersSince(r.Now()-last))
}

// lastWatched returns the node time up to which some run without this doubt knew all that was archived.
func (r *Registrar) lastWatched() time.Duration {
	var to int64
	for _, c := range r.Checkpoints.All() {
		if !c.Unwatched && c.To >= c.From {
			to = max(to, c.To)
		}
	}
	return r.Now() - max(0, r.Env.Wall().Sub(time.Unix(0, to)))
}
