package viewer

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"umbra/internal/app/daemon"
)

func TestRetiringFailsIfItIsStoppedWhileItWaitsForTheDrive(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	options := daemon.Options{Data: filepath.Join(t.TempDir(), "away"), Log: slog.New(slog.DiscardHandler)}
	for retire, want := range map[bool]error{false: nil, true: errNotRetired} {
		if err := Run(stopped, Config{Options: options, WaitForData: true, Retire: retire}); !errors.Is(err, want) {
			t.Errorf("with retire %v, it ended with %v", retire, err)
		}
	}
}
