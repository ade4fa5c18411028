//go:build unix

package browser

import (
	"context"
	"syscall"
	"time"
)

// slowPeriod is short beside the times that the tree measures, and long enough for a busy machine to keep to.
const slowPeriod = 16 * time.Millisecond

// Slow lets a browser's group of processes run for only a share of the time, until ctx ends. It then leaves them running.
// That stands in for a slow device, since Chromium's own throttle leaves Workers and the network alone.
func Slow(ctx context.Context, share float64, group int) {
	running := time.Duration(share * float64(slowPeriod))
	for ctx.Err() == nil && syscall.Kill(-group, syscall.SIGSTOP) == nil {
		time.Sleep(slowPeriod - running)
		syscall.Kill(-group, syscall.SIGCONT)
		time.Sleep(running)
	}
}
