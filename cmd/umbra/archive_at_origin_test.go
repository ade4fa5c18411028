package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
)

func TestACommandWaitsOnlyForAnOriginThatIsStarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := t.TempDir()
		run := func(opensAfter time.Duration) (time.Duration, error) {
			began := time.Now()
			err := onceOriginIsOpen(t.Context(), data, func() error {
				if time.Since(began) >= opensAfter {
					return nil
				}
				return archive.RevokeAtOrigin(t.Context(), data, "east")
			})
			return time.Since(began), err
		}
		failsAtOnce := func(what string) {
			if took, err := run(time.Second); took > 0 || !errors.Is(err, archive.ErrNoOrigin) {
				t.Errorf("in %s: %v after %v", what, err, took)
			}
		}
		dir, err := datadir.Open(data)
		if err != nil {
			t.Fatal(err)
		}
		failsAtOnce("a running keeper's folder")
		if err := os.WriteFile(filepath.Join(data, string(datadir.OriginKey)), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := run(5 * time.Second); err != nil {
			t.Errorf("at an origin that opens its archive after 5 s: %v", err)
		}
		if took, err := run(time.Hour); took > time.Minute || err == nil || errors.Is(err, archive.ErrNoOrigin) {
			t.Errorf("at an origin that cannot open its archive: %v after %v", err, took)
		}
		dir.Close()
		failsAtOnce("a stopped origin's folder")
	})
}
