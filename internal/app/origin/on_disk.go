package origin

import (
	"context"
	"time"
)

// onDisk makes a task of work that may hang with the disk. It delays the origin's exit by a second at most.
func onDisk(work func(context.Context)) func(context.Context) error {
	return func(ctx context.Context) error {
		done := make(chan struct{})
		go func() {
			defer close(done)
			work(ctx)
		}()
		<-ctx.Done()
		select {
		case <-done:
		case <-time.After(time.Second):
		}
		return nil
	}
}
