package sim

import (
	"testing"

	"umbra/lab/report"
	"umbra/lab/scenario"
)

func TestItemsMayStayUnarchivedOnlyWithAnExcuse(t *testing.T) {
	wipe := scenario.Fault{Who: scenario.WhoOrigin, Do: scenario.Wipe, At: scenario.Fixed(20), For: scenario.Fixed(5)}
	for name, c := range map[string]struct {
		second   int
		change   func(*scenario.Scenario, *report.Archive)
		violates bool
	}{
		"no excuse":                   {10, func(*scenario.Scenario, *report.Archive) {}, true},
		"full keepers":                {55, func(_ *scenario.Scenario, a *report.Archive) { a.RoomAtEndMB = 1 }, false},
		"before a lost disk":          {10, func(s *scenario.Scenario, _ *report.Archive) { s.Faults = []scenario.Fault{wipe} }, false},
		"after a lost disk":           {26, func(s *scenario.Scenario, _ *report.Archive) { s.Faults = []scenario.Fault{wipe} }, true},
		"a backlog that shrinks":      {10, func(_ *scenario.Scenario, a *report.Archive) { a.LastLateS = 68 }, false},
		"a new chunk beside that one": {55, func(_ *scenario.Scenario, a *report.Archive) { a.LastLateS = 68 }, true},
	} {
		s := &scenario.Scenario{Origin: scenario.Origin{UploadMbps: 20}}
		r := &report.Report{DurationS: 70, UnarchivedChunks: []int{c.second}, Archive: &report.Archive{Unarchived: 1, RoomAtEndMB: 100}}
		c.change(s, r.Archive)
		if demandArchiving(s, r, 30); (r.ViolationCount > 0) != c.violates {
			t.Errorf("%s: %v", name, r.Violations)
		}
	}
}
