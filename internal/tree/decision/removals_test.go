package decision_test

import (
	"fmt"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

// withRemovals returns a set in which so many things of a kind have been removed.
func withRemovals(kind string, count int) decision.Set {
	var removals []decision.Decision
	for i := range count {
		removals = append(removals, decision.Set{}.Next(unit.Instant(3+i), decision.KeyOf(kind, fmt.Sprint(i)), ""))
	}
	return decision.Set{}.Merge(removals...)
}

func TestAnOriginThatMissedManyRemovalsBringsNoneBack(t *testing.T) {
	ship := decision.KeyOf("telescope", "ship")
	away := decision.Set{}.Merge(decision.Set{}.Next(1, ship, "ship"))
	set := withRemovals("telescope", 2*decision.MaxNames).Merge(away.Next(2, ship, ""))
	if set.Merge(away.All()...).Get(ship).Value != "" {
		t.Error("the telescope is back")
	}
}

func TestOnlyNewNamesAreRefusedAtTheLimit(t *testing.T) {
	full, known, fresh := withRemovals("marker", decision.MaxNames), decision.KeyOf("marker", "7"), decision.KeyOf("marker", "new")
	if withRemovals("marker", decision.MaxNames-1).CheckRoom(fresh) != nil || full.CheckRoom(known) != nil || full.CheckRoom(decision.KeyOf("telescope", "new")) != nil {
		t.Error("a name that fits is refused")
	}
	if full.CheckRoom(fresh) == nil {
		t.Error("a name too many is taken")
	}
}
