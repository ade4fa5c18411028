package origin

import (
	"testing"

	"umbra/internal/base/unit"
)

func TestABackupsTitleFillsInWhereTheFirstOriginWasGivenNone(t *testing.T) {
	first, err := stored{}.start(flags{Rate: 2 * unit.Mbps}, 1e18, true)
	if err != nil {
		t.Fatal(err)
	}
	backup, err := stored{}.start(flags{Rate: 2 * unit.Mbps, Title: "Luxor", StartsMS: 2e12, Backup: true}, 1e18+1, false)
	if err != nil {
		t.Fatal(err)
	}
	if merged := first.Merge(backup.All()...); merged.Get(titleKey).Value != "Luxor" || merged.Get(startsKey).Value == "" {
		t.Errorf("the two have %v", merged.All())
	}
}
