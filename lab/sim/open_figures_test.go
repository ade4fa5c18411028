package sim

import (
	"testing"

	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

func TestTheConsolesCountsAreRightWithTwoOrigins(t *testing.T) {
	withSmall := func(schedule uint64) *scenario.Scenario { return scenario.WithSmall(scenario.RandomBackup(schedule)) }
	seen := firstShowing(t, withSmall, 93, 60, wrongCountOfPeople, lateAfterFaults...)
	knownbug.Open(t, "With two origins and several faults, a figure on the console can be wrong or missing for some seconds.", seen)
}
