//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/app/launch"
	"umbra/lab/knownbug"
)

// It needs rsync, a minute and 5 GB of disk.
func TestAddAndGetTakeAtMostThreeTimesRsyncsProcessorTime(t *testing.T) {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("set UMBRA_LARGE_TESTS to run it")
	}
	dir := t.TempDir()
	program, frames := filepath.Join(dir, "program"), filepath.Join(dir, "frames")
	load := workload{name: "1 GB", files: 1, least: 1e9, most: 1e9}
	if err := errors.Join(launch.Build(t.Context(), program, ""), load.write(frames)); err != nil {
		t.Fatal(err)
	}
	umbra, rsync := &trial{workload: load, frames: frames}, &trial{workload: load, frames: frames}
	if err := errors.Join(
		umbra.in(t.Context(), filepath.Join(dir, "umbra"), program, (*trial).umbra),
		rsync.in(t.Context(), filepath.Join(dir, "rsync"), "rsync", (*trial).rsync),
	); err != nil {
		t.Fatal(err)
	}
	overThreeTimes := func(step, rsyncStep string) error {
		if ours, theirs := umbra.spent[step], rsync.spent[rsyncStep]; ours > 3*theirs {
			return fmt.Errorf("%s took %v, and rsync %v", step, ours, theirs)
		}
		return nil
	}
	knownbug.Open(t, "On a fast line, `add` and its keepers take over three times the processor time that rsync takes for three copies.", overThreeTimes("umbra add", "rsync add x3"))
	knownbug.Open(t, "On a fast line, `get` and its keepers take over three times rsync's processor time.", overThreeTimes("umbra get", "rsync get"))
}
