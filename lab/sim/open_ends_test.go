package sim

import (
	"fmt"
	"strings"
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

func offAirWithSmall(schedule uint64) *scenario.Scenario {
	return scenario.WithSmall(scenario.RandomOffAir(schedule))
}

func TestABriefEndStaysOutOfTheReplayAfterARollback(t *testing.T) {
	if seen := firstShowing(t, offAirWithSmall, 70245, 40, breachOf(check.OffAir), lateAfterFaults...); seen != nil {
		t.Error(seen)
	}
}

// openAtAReopening are the known issues of schedule 70905.
var openAtAReopening = append([]string{check.StaleReport}, lateAfterFaults...)

// Part of the audience is cut off for 7.3 s around the reopening, and says "ended" for no longer than that. The next test demands the usual 3 s.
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
	}, openAtAReopening...)
	if seen != nil {
		t.Error(seen)
	}
}

func TestViewersHearOfAReopeningWithinThreeSeconds(t *testing.T) {
	seen := firstShowing(t, offAirWithSmall, 70905, 200, breachOf(check.StaleReport), openAtAReopening...)
	knownbug.Open(t, "A viewer that is cut off before it has heard of a reopening says \"ended\" until it is back.", seen)
}

// The origin that reopens has lost its disk, and its clock is 45 s slow.
func TestTheReplayHasTheFirstSecondAfterAReopening(t *testing.T) {
	if seen := firstShowing(t, offAirWithSmall, 70905, 50, breachOf(ReplayOmits), openAtAReopening...); seen != nil {
		t.Error(seen)
	}
}
