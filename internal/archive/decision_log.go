package archive

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/registrar"
	"umbra/internal/base/task"
	"umbra/internal/base/wait"
)

const (
	// maxWaitingRecords entries wait for the registrar.
	maxWaitingRecords = 256
	// maxSpreading entries are on their way to keepers at once, so that a silent keeper or origin holds up no later one.
	maxSpreading = 32
	// askKeepersEvery is the pause between the tries of AwaitKeeper.
	askKeepersEvery = 50 * time.Millisecond
)

// DecisionLog is the latest record of each of the operator's decisions, as this origin's catalogue has them.
type DecisionLog struct {
	Settings []catalogue.Setting
	Marks    []catalogue.Mark
	// OldBreaks are outranked records of times off air. One may be from an earlier reopening than the one that stands.
	OldBreaks []catalogue.Setting
	// Synced says that the catalogue has been compared with another peer's since the start.
	Synced bool
	// Recovering says that the disk was lost or restored, and that keepers which are off may have later records.
	Recovering bool
}

// DecisionLog is not open until the origin has read its disk, or some peer if that was lost.
func (o *Origin) DecisionLog() (log DecisionLog, open bool) { return DecisionLogOf(o.registrar.Load()) }

// DecisionLogOf is Origin.DecisionLog for a registrar, which may be nil.
func DecisionLogOf(r *registrar.Registrar) (log DecisionLog, open bool) {
	if r == nil {
		return log, false
	}
	log.Synced, log.Recovering = r.Freshness.Synced(), r.Recovering()
	if log.Recovering && !log.Synced {
		return log, false
	}
	log.Settings, log.Marks, log.OldBreaks = r.Catalogue.Settings(), r.Catalogue.Marks(), r.Catalogue.OldBreaks()
	return log, true
}

type recordQueue struct {
	waiting    chan []catalogue.File
	unfinished atomic.Int64
}

// Record adds decisions to the log, as one entry if they fit. It never blocks.
func (o *Origin) Record(decisions ...catalogue.File) error {
	o.records.unfinished.Add(1)
	select {
	case o.records.waiting <- decisions:
		return nil
	default:
		o.records.unfinished.Add(-1)
		return errors.New("too many decisions are waiting for the archive")
	}
}

// Recording reports whether some decisions are still on their way to the keepers.
func (o *Origin) Recording() bool { return o.records.unfinished.Load() > 0 }

// KnowsKeepers is that of registrar.Registrar.
func (o *Origin) KnowsKeepers() bool {
	r := o.registrar.Load()
	return r != nil && r.KnowsKeepers()
}

// AwaitKeeper reports whether a keeper has a setting that was given to Record, or a later one for its key, before ctx ends.
func (o *Origin) AwaitKeeper(ctx context.Context, want catalogue.Setting) bool {
	isWanted := func(s catalogue.Setting) bool { return s.Key == want.Key && s.Seq >= want.Seq }
	for ok := o.KnowsKeepers(); ok; ok = wait.For(ctx, askKeepersEvery) {
		if r := o.registrar.Load(); slices.ContainsFunc(r.Catalogue.Settings(), isWanted) && r.TellAnyKeeper(ctx) {
			return true
		}
	}
	return false
}

func (o *Origin) signRecords(ctx context.Context, r *registrar.Registrar) {
	spreading := task.NewGroup(ctx)
	defer spreading.Wait()
	spreading.SetLimit(maxSpreading)
	for {
		decisions, ok := task.Recv(ctx, o.records.waiting)
		if !ok {
			return
		}
		spreading.Go(func() {
			defer o.records.unfinished.Add(-1)
			// Keepers that could not be told now have it by gossip later.
			for ok := true; ok; ok = wait.For(ctx, r.Tick) {
				if r.Catalogue.HasClosing() {
					decisions = slices.DeleteFunc(decisions, func(f catalogue.File) bool { return !registrar.OutlastsClosing(f) })
				}
				if err := r.Decide(ctx, decisions...); err == nil || err == registrar.ErrFewTold {
					return
				}
			}
		})
	}
}
