package sim

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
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

// reopenings has that schedule's reports for seeds 1 to 50. Two tests judge them, and they are played once.
var reopenings = sync.OnceValues(func() ([]*report.Report, error) {
	reports := make([]*report.Report, 50)
	err := RunRandom(context.Background(), reseeding(offAirWithSmall, 70905), 1, len(reports), min(searchWorkers, runtime.GOMAXPROCS(0)), nil, func(o Outcome) {
		reports[o.Report.Seed-1] = o.Report
	})
	return reports, err
})

// firstAtAReopening is firstShowing for so many of those.
func firstAtAReopening(t *testing.T, seeds int, find func(*report.Report) any) error {
	beginSearch(t)
	reports, err := reopenings()
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range reports[:seeds] {
		if seen := showing(t, r, find, openAtAReopening); seen != nil {
			return seen
		}
	}
	return nil
}

// Part of the audience is cut off for 7.3 s around the reopening, and says "ended" for no longer than that. The next test demands the usual 3 s.
func TestViewersHearOfAReopeningAtAFrozenOrigin(t *testing.T) {
	seen := firstAtAReopening(t, 40, func(r *report.Report) any {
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

func TestViewersHearOfAReopeningWithinThreeSeconds(t *testing.T) {
	seen := firstShowing(t, offAirWithSmall, 70905, 200, breachOf(check.StaleReport), openAtAReopening...)
	knownbug.Open(t, "A viewer that is cut off before it has heard of a reopening says \"ended\" until it is back.", seen)
}

// The origin that reopens has lost its disk, and its clock is 45 s slow.
func TestTheReplayHasTheFirstSecondAfterAReopening(t *testing.T) {
	if seen := firstAtAReopening(t, 50, breachOf(ReplayOmits)); seen != nil {
		t.Error(seen)
	}
}
