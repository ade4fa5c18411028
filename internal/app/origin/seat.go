package origin

// The two origins must differ in which is the backup. If the first is replaced by another with --backup, that finds the seat
// taken. It then starts again as the first origin, and keeps the link that it was given. If the old first origin returns
// after that, it takes the backup's seat in the same way.

import (
	"context"
	"errors"

	"umbra/internal/app/director"
	"umbra/internal/archive"
)

// errSeatTaken ends a run that is to start again in the other seat.
var errSeatTaken = errors.New("another origin with the same role is running, so this one has taken the other role: start it again with the same command")

// Run is the origin, until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	if err := director.CheckRate("--stream", cfg.Rate, cfg.Upload); err != nil {
		return err
	}
	for o := (&origin{cfg: cfg}); ; o = o.inOtherSeat() {
		err := o.run(ctx)
		if !errors.Is(err, errSeatTaken) || cfg.Stdin != nil { // that cannot be read twice
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
	}
}

func (o *origin) inOtherSeat() *origin {
	next := &origin{cfg: o.cfg, isBackup: !o.isBackup, reseated: true}
	next.hold.printed.Store(o.hold.printedToken())
	return next
}

// chooseSeat goes by the flag and the record. A copy's record may be the other origin's.
func (o *origin) chooseSeat() {
	replacesFirst := o.record.current().ReplacesFirst
	if !o.reseated {
		o.isBackup = o.cfg.Backup != nil && (!replacesFirst || archive.Restored(o.Dir.Path))
	}
	if now := o.cfg.Backup != nil && !o.isBackup; now != replacesFirst {
		o.record.update(func(s *recordState) { s.ReplacesFirst = now })
	}
}

// watchSeat returns failover.BroadcasterConfig.OnSeatTaken.
func (o *origin) watchSeat() func(tie bool) {
	if o.cfg.Backup == nil && (!o.mayLinkTwo() || o.cfg.Stdin != nil) {
		return nil
	}
	taken := make(chan struct{}, 1)
	o.Go(func(ctx context.Context) error {
		select {
		case <-taken:
			o.Log.Info("another origin with the same role is running, so this one starts again in the other role", "backup", !o.isBackup)
			o.record.update(func(s *recordState) { s.ReplacesFirst = o.isBackup && o.cfg.Backup != nil })
			return errSeatTaken
		case <-ctx.Done():
			return nil
		}
	})
	return func(tie bool) {
		if !tie || o.cfg.Backup != nil {
			signal(taken)
		}
	}
}
