package viewer

import (
	"context"
	"sync"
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
	var saving sync.Mutex
	saved := served.Changes()
	served.Save = func() {
		saving.Lock()
		defer saving.Unlock()
		changes := served.Changes()
		if changes == saved {
			return
		}
		if err := v.Dir.Save(file, served.Record()); err != nil {
			v.Health.RaiseFor(unwritable(err), 2*saveServedEvery)
			return
		}
		saved = changes
	}

	v.Go(func(ctx context.Context) error {
		for running := true; running; served.Save() {
			running = wait.For(ctx, saveServedEvery)
		}
		return nil
	})
}
