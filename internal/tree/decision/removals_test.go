package decision_test

import (
	"errors"
	"fmt"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
	"umbra/lab/knownbug"
)

func TestAnOriginThatMissedManyRemovalsBringsNoneBack(t *testing.T) {
	ship := decision.KeyOf("telescope", "ship")
	away := decision.Set{}.Merge(decision.Set{}.Next(1, ship, "ship"))
	set := away.Merge(away.Next(2, ship, ""))
	for i := range 200 {
		set = set.Merge(set.Next(unit.Instant(3+i), decision.KeyOf("telescope", fmt.Sprint(i)), ""))
	}
	var seen error
	if set.Merge(away.All()...).Get(ship).Value != "" {
		seen = errors.New("the telescope is back")
	}
	knownbug.Open(t, "An origin that is away while over 200 telescopes or markers are removed at the other brings the earliest back.", seen)
}
