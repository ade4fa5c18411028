package sim

import (
	"fmt"
	"strings"
	"testing"

	"umbra/lab/check"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

func offAirWithSmall(schedule uint64) *scenario.Scenario {
	return scenario.WithSmall(scenario.RandomOffAir(schedule))
}

func TestABriefEndStaysOutOfTheReplayAfterARollback(t *testing.T) {
	if seen := firstShowing(t, offAirWithSmall, 70245, 40, breachOf(check.OffAir)); seen != nil {
		t.Error(seen)
	}
}

// Part of the audience is cut off for 7.3 s around the reopening, and may say "ended" for that long.
func TestViewersHearOfAReopeningAtAFrozenOrigin(t *testing.T) {
	seen := firstShowing(t, offAirWithSmall, 70905, 40, func(r *report.Report) any {
		for _, v := range r.Violations {
			var stood float64
			_, rest, _ := strings.Cut(v.Evidence, `"ended" stood for `)
			if _, err := fmt.Sscan(rest, &stood); v.Kind == check.StaleReport && (err != nil || stood > 7.3) {
				return v
			}
		}
		return nil
	})
	if seen != nil {
		t.Error(seen)
	}
}
