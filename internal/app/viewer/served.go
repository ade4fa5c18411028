package viewer

import (
	"context"
	"time"

	"umbra/internal/archive/client"
	"umbra/internal/base/wait"
	"umbra/internal/net/identity"
)

// saveServedEvery spares the disk. During a show each list goes further than the last.
const saveServedEvery = time.Second

// rememberServed keeps in the named file how far the peer's lists have gone, so that a restart does not let it serve less.
func (v *viewer) rememberServed(file string) {
	served := v.keeper.Served()
	var record client.ServedRecord
	err := v.Dir.Load(file, &record)
	if err == nil {
		err = served.Restore(identity.Key(v.cfg.Link.Key), record)
	}
	if err != nil {
		v.Log.Warn("how far this peer's lists of the archive went will be learnt anew", "err", err)
	}
	saved := served.Changes()

	v.Go(func(ctx context.Context) error {
		for running := true; running; {
			running = wait.For(ctx, saveServedEvery)
			changes := served.Changes()
			if changes == saved {
				continue
			}
			err := v.Dir.Save(file, served.Record())
			if err != nil {
				v.Health.RaiseFor(unwritable(err), 2*saveServedEvery)
				continue
			}
			saved = changes
		}
		return nil
	})
}
