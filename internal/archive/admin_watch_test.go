package archive_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/station"
)

func TestAWatchAtTheOriginGoesOnAfterARestart(t *testing.T) {
	s, dir := newSwarm(t, 3), filepath.Join(t.TempDir(), "night")
	must(t, os.Mkdir(dir, 0o700))
	capture := func(name string) {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600))
		must(t, os.Chtimes(filepath.Join(dir, name), time.Time{}, longAgo))
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	archived, ended := make(chan string, 16), make(chan error, 1)
	awaitArchived := func(item string) {
		t.Helper()
		for got := ""; got != item; {
			select {
			case got = <-archived:
			case err := <-ended:
				t.Fatalf("the watch ended before %s was archived: %v", item, err)
			case <-time.After(patience):
				t.Fatalf("%s was not archived", item)
			}
		}
	}
	capture("first")
	job := station.AddJob{Telescope: "east", Paths: []string{dir}, Receipt: filepath.Join(t.TempDir(), "receipt"), Watch: true}
	s.await("the origin takes jobs", func() bool {
		return !errors.Is(archive.CurateAtOrigin(ctx, s.origin.cfg.Dir, archive.Curation{Restore: true}, nil), archive.ErrNoOrigin)
	})
	go func() {
		ended <- archive.AddAtOrigin(ctx, s.origin.cfg.Dir, job, func(e station.AddEvent) {
			if e.Event == "archived" {
				archived <- e.Item
			}
		})
	}()
	awaitArchived("east/night/first")
	s.origin.stop()
	capture("second")
	s.origin.start()
	awaitArchived("east/night/second")
	stop()
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "removed") {
		t.Errorf("the watch must say that it could not look while the origin was away, and gave %v", err)
	}
}
