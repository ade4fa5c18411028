package sim

import (
	"fmt"
	"os"
	"testing"

	"umbra/lab/check"
	"umbra/lab/invariant"
	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// seenWhenHidden plays `umbra-lab replay --hidden --backup` with a seed, and returns what find describes.
func seenWhenHidden(t *testing.T, seed uint64, find func(*report.Report) any) error {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("set UMBRA_LARGE_TESTS to run it")
	}
	t.Parallel()
	if found := find(play(t, scenario.WithServers(scenario.WithSmall(scenario.RandomBackup(seed)), true), Options{Workers: 1})); found != nil {
		return fmt.Errorf("%v", found)
	}
	return nil
}

func TestAnItemIsListedWhileOneHolderIsUpBesideHiddenOrigins(t *testing.T) {
	seen := seenWhenHidden(t, 9200070, breachOf(check.FetchFailed))
	knownbug.Open(t, "Just after many keepers have lost their disks and a hidden origin was rolled back, a fetcher's list can lack archived seconds that a keeper still holds.", seen)
}

func TestAHiddenOriginThatStandsByKeepsAskingForTheStream(t *testing.T) {
	seen := seenWhenHidden(t, 9200057, breachOf(invariant.OrphanIdle))
	knownbug.Open(t, "Under faults, an origin that stands by beside servers can for a while ask nobody for the stream.", seen)
}

func TestHiddenOriginsCountPeopleRightUnderFaults(t *testing.T) {
	seen := seenWhenHidden(t, 9200006, wrongCountOfPeople)
	knownbug.Open(t, "Under faults, the console of a hidden origin can count too many people for some seconds.", seen)
}
