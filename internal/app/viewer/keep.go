package viewer

import (
	"context"
	"errors"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/archive"
	"umbra/internal/base/wait"
)

// retrySave is the pause after a write to the data folder has failed.
const retrySave = 5 * time.Second

// lastWord is how long a keeper runs on after --retire is done, so that an open page, which asks every second, can say so.
const lastWord = 2 * time.Second

var errNotRetired = errors.New("stopped before everything was handed over: keep the data folder, and run the same command again to go on")

// startKeeping sets up the viewer's part in the archive. exit ends the process.
func (v *viewer) startKeeping(exit func()) {
	cfg, chosen := v.ArchiveConfig(), v.settings.read()
	cfg.KeepBytes, cfg.CheckDir = chosen.Keep, (&daemon.ArchiveDrive{Dir: v.Dir}).Check
	v.keeper = archive.NewPeer(cfg)
	v.keeper.WholeShow = v.cfg.Relay
	v.Archive = v.keeper
	if chosen.Retiring {
		v.keeper.Retire()
	}
	v.Go(v.watchDrive)
	v.Go(func(ctx context.Context) error {
		// An acknowledgement names the keeper by its key, so the key must be on disk before the first is sent.
		for err := v.SaveKey(); err != nil; err = v.SaveKey() {
			v.Health.RaiseFor(unwritable(err), 2*retrySave)
			if !wait.For(ctx, retrySave) {
				return nil
			}
		}
		return v.keeper.Run(ctx)
	})
	v.Go(func(ctx context.Context) error {
		select {
		case <-v.keeper.Retired():
			v.Log.Info("retired: other keepers now hold all that this one kept",
				"advice", "To keep again, lend disk on its page, or give --keep another size.")
			if v.cfg.Retire {
				// Saved, so that a service on this folder does not start to keep again.
				err := v.change(retirement, func() {})
				wait.For(ctx, lastWord)
				exit()
				return err
			}
		case <-ctx.Done():
			if v.cfg.Retire && v.settings.read().Retiring {
				return errNotRetired
			}
		}
		return nil
	})
}

func (v *viewer) setKeep(body struct{ Size string }) error {
	size, err := ParseKeep(body.Size)
	if err != nil {
		return err
	}
	if size == 0 {
		return v.retire(struct{}{}) // so that a restart goes on handing over
	}
	if err := v.checkPledgeFits(size); err != nil {
		return err
	}
	return v.change(pledge(size), func() { v.keeper.SetKeep(size) })
}

func (v *viewer) retire(struct{}) error {
	if c := v.settings.read(); c.Keep == 0 && !c.Retiring {
		return errors.New("this peer keeps nothing")
	}
	return v.change(retirement, v.keeper.Retire)
}
