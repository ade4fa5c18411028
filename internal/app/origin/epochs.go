package origin

import (
	"context"
	"time"

	"umbra/internal/base/wait"
	"umbra/internal/ingest"
)

// encodersFile has the ingest.Epochs. Without it, the queue that an encoder brings after a restart is only dated less surely.
const encodersFile = "encoders.json"

// savedEpochs returns those of the last run.
func (o *origin) savedEpochs() (epochs ingest.Epochs) {
	if err := o.Dir.Load(encodersFile, &epochs); err != nil {
		o.Log.Warn("the encoders' clocks are forgotten", "err", err)
		return nil
	}
	return epochs
}

// keepEpochs saves them whenever they have changed, which is seldom.
func (o *origin) keepEpochs(saved ingest.Epochs) {
	o.Go(onDisk(func(ctx context.Context) {
		for wait.For(ctx, time.Second) {
			if epochs := o.ingest.Epochs(); !epochs.Near(saved) && o.Dir.Save(encodersFile, epochs) == nil {
				saved = epochs
			}
		}
	}))
}
