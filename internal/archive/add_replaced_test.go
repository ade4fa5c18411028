package archive_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"umbra/internal/archive/station"
)

func TestAnOldCopyDoesNotUndoACorrection(t *testing.T) {
	a := newAdder(t)
	card, mended := a.write(t.TempDir(), "wrong", longAgo), a.write(t.TempDir(), "right", longAgo)
	a.run(card)
	adder{a.swarm, filepath.Join(t.TempDir(), "receipt")}.run(mended)
	copied := a.write(t.TempDir(), "wrong", longAgo.AddDate(1, 0, 0))
	for place, add := range a.watchers() {
		for what, job := range map[string]station.AddJob{
			"the first command":        {Paths: []string{card}, Receipt: a.receipt},
			"a copy with another time": {Paths: []string{copied}, Receipt: filepath.Join(t.TempDir(), "receipt")},
		} {
			var failed []string
			job.Telescope = "east"
			err := add(t.Context(), job, func(e station.AddEvent) {
				if e.Event == "failed" && strings.Contains(e.Error, "--revert") {
					failed = append(failed, e.Item)
				}
			})
			if err == nil || !slices.Equal(failed, []string{frame}) {
				t.Errorf("at %s, %s gives %v, and %q failed", place, what, err, failed)
			}
			a.expectVersions("right", "wrong")
		}
	}

	// A new file in the same batch is archived all the same.
	flat := filepath.Join(card, "flat.fits")
	must(t, os.WriteFile(flat, []byte("flat"), 0o600))
	must(t, os.Chtimes(flat, longAgo, longAgo))
	if a.addAs(t.Context(), a.authority(), station.AddJob{Paths: []string{card}, Receipt: a.receipt}, ignore) == nil {
		t.Error("the job succeeded without its frame")
	}
	a.expectVersions("flat", "right", "wrong")
	a.revert(card)
	a.expectVersions("flat", "wrong", "right")
}
