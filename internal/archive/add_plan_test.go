package archive_test

import (
	"path/filepath"
	"strings"
	"testing"

	"umbra/internal/archive/station"
	"umbra/internal/net/identity"
)

func TestADryRunListsACopyThatWouldUndoACorrection(t *testing.T) {
	s, receipt := newSwarm(t, 3), filepath.Join(t.TempDir(), "receipt")
	card, corrected := frames(t, map[string][]byte{"a": {1}}), frames(t, map[string][]byte{"a": {2}})
	job := func(paths ...string) station.AddJob {
		return station.AddJob{Telescope: "east", Paths: paths, Receipt: receipt}
	}
	must(t, s.addAs(t.Context(), s.authority(), job(card), ignore))
	must(t, s.addAs(t.Context(), s.authority(), job(corrected), ignore))
	revert := job(card)
	if station.Plan(t.Context(), revert, identity.Key(s.link.Key), ignore) == nil {
		t.Error("a dry run passes a copy that would fail")
	}
	revert.Revert = true
	for name, c := range map[string]struct {
		job     station.AddJob
		planned int
	}{"the card": {revert, 1}, "the correction": {job(corrected), 0}, "both": {job(corrected, card), 0}} {
		planned := 0
		must(t, station.Plan(t.Context(), c.job, identity.Key(s.link.Key), func(e station.AddEvent) {
			if e.Event == "planned" {
				planned++
			}
		}))
		if planned != c.planned {
			t.Errorf("of %s, %d files would be added", name, planned)
		}
	}
}

func TestADryRunRefusesAnotherBroadcastsReceipt(t *testing.T) {
	rehearsal := newAdder(t)
	job := station.AddJob{Telescope: "east", Paths: []string{frames(t, map[string][]byte{"a": {1}})}, Receipt: rehearsal.receipt}
	must(t, rehearsal.addAs(t.Context(), rehearsal.authority(), job, ignore))
	if err := station.Plan(t.Context(), job, identity.Key{1}, ignore); err == nil || !strings.Contains(err.Error(), "another broadcast") {
		t.Errorf("it gives %v", err)
	}
}
