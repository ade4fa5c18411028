package director

// An end or a reopening that only this computer has is lost with it. The other origin, or this one on a new disk, would then go on as before.

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

// acknowledgeWithin is how long such a control waits for another computer, beyond tellWithin. The console waits for 8 s in all.
const acknowledgeWithin = 3 * time.Second

var errUnacknowledged = fmt.Errorf("the change is in effect here, but %w on any other computer, since neither a keeper nor a second origin answers. "+
	"Leave this origin running until one does, or press the same button at the other origin", httpapi.ErrNotSaved)

var unacknowledged = health.Warning{
	Code: "end-only-here", Severity: health.Degraded,
	Text:   "You ended or reopened the show, and that is not saved on any other computer yet. It would be lost with this one.",
	Advice: "Leave this origin running, and start a keeper or the other origin.",
}

var errOtherUntold = fmt.Errorf("the change is in effect here, but %w at the other origin, which has not confirmed it. "+
	"If that one is running, its viewers may go on as before: press the same button there", httpapi.ErrNotSaved)

// checkAcknowledged returns an error unless every origin has the last end or reopening. It also warns for as long as that is on this computer alone.
func (d *Director) checkAcknowledged(ctx context.Context) error {
	end := d.Decisions().Get(decision.End)
	err := d.awaitAcknowledgement(ctx)
	if onlyHere := err == errUnacknowledged; onlyHere || end == d.Decisions().Get(decision.End) { // a later one has a check of its own
		d.onlyHere.Store(onlyHere)
		d.cfg.Health.RaiseIf(onlyHere, unacknowledged)
	}
	return err
}

// keepChecking ends that warning when it can.
func (d *Director) keepChecking(ctx context.Context) {
	for wait.For(ctx, time.Second) {
		if d.onlyHere.Load() {
			d.checkAcknowledged(ctx)
		}
	}
}

// awaitAcknowledgement returns nil once the other origin has the last end or reopening. With no other origin, one keeper is enough, if the broadcast has any.
func (d *Director) awaitAcknowledgement(ctx context.Context) error {
	set, archive := d.Decisions(), d.parts.Archive
	if set.Get(decision.Backup).Value == "" && !archive.KnowsKeepers() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, acknowledgeWithin)
	defer cancel()
	var byKeeper atomic.Bool
	go func() { byKeeper.Store(archive.AwaitKeeper(ctx, catalogue.SettingOf(set.Get(decision.End)))) }()
	for {
		var byOther, otherMay, hasOther bool
		d.parts.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
			byOther, otherMay, hasOther = !node.EndUntold(), node.Untold(now), node.ExpectsPartner()
		})
		switch {
		case byOther:
			return nil
		case ctx.Err() == nil && (otherMay || archive.KnowsKeepers() && (hasOther || !byKeeper.Load())):
			wait.For(ctx, 10*time.Millisecond)
		case !byKeeper.Load():
			return errUnacknowledged
		case hasOther:
			return errOtherUntold
		default:
			return nil
		}
	}
}
