package archive_test

import (
	"path/filepath"
	"testing"

	"umbra/internal/archive/station"
)

func TestADryRunListsACopyThatWouldUndoACorrection(t *testing.T) {
	s, receipt := newSwarm(t, 3), filepath.Join(t.TempDir(), "receipt")
	card, corrected := frames(t, map[string][]byte{"a": {1}}), frames(t, map[string][]byte{"a": {2}})
	job := func(paths ...string) station.AddJob {
		return station.AddJob{Telescope: "east", Paths: paths, Receipt: receipt}
	}
	must(t, s.addAs(t.Context(), s.authority(), job(card), ignore))
	must(t, s.addAs(t.Context(), s.authority(), job(corrected), ignore))
	for name, c := range map[string]struct {
		job     station.AddJob
		planned int
	}{"the card": {job(card), 1}, "the correction": {job(corrected), 0}, "both": {job(corrected, card), 0}} {
		planned := 0
		must(t, station.Plan(t.Context(), c.job, func(e station.AddEvent) {
			if e.Event == "planned" {
				planned++
			}
		}))
		if planned != c.planned {
			t.Errorf("of %s, %d files would be added", name, planned)
		}
	}
}
