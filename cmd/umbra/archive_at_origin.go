package main

import (
	"context"
	"errors"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/base/wait"
)

// originOpening is how long a command waits for an origin that runs, and is still reading its archive.
const originOpening, askOriginEvery = 30 * time.Second, 100 * time.Millisecond

// onceOriginIsOpen runs a command's job at the origin in a data folder. An origin serves the stream before it takes jobs.
func onceOriginIsOpen(ctx context.Context, data string, job func() error) error {
	for giveUp := time.Now().Add(originOpening); ; {
		err := job()
		if !errors.Is(err, archive.ErrNoOrigin) || !datadir.HasRunningOrigin(data) {
			return err
		}
		if time.Now().After(giveUp) || !wait.For(ctx, askOriginEvery) {
			return errors.New("the origin runs, but has not opened its archive: see the warnings on its console")
		}
	}
}
