package main

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"umbra/internal/archive/station"
	"umbra/internal/base/wait"
)

const (
	// A command looks for new busy answers every busyCheck, and keeps quiet for busyRepeat after it has reported some.
	busyCheck, busyRepeat = 5 * time.Second, 25 * time.Second

	busyText = "keepers are busy with other clients, so this command is waiting its turn"
)

// reportBusy tells the user, until stop, whenever busyAnswers has risen.
func (f *archiveFlags) reportBusy(ctx context.Context, out io.Writer, busyAnswers func() int64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for before := int64(0); wait.For(ctx, busyCheck); {
			if busyAnswers() == before {
				continue
			}
			if f.json {
				writeJSON(out, station.AddEvent{Event: "waiting", Error: busyText})
			} else {
				fmt.Fprintln(out, "waiting:", busyText)
			}
			before = busyAnswers()
			wait.For(ctx, busyRepeat)
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}
