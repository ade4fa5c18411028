package ledger

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

func TestAChildSearchesAgainIfMoreUploadHadEndedTheShortage(t *testing.T) {
	var book Ledger
	a, now := book.Open(), unit.Instant(1e18)
	a.Cost = unit.Mbps
	settleWith := func(slots int) {
		a.Slots, book.Budget = slots, Budget{Rate: unit.Rate(slots) * a.Cost, Most: 10}
		now = now.Add(time.Second)
		book.Settle(now)
	}
	settleWith(1)
	leaf, branch := Lease{MoveTime: tuning.MoveTime}, Lease{MoveTime: tuning.MoveTime}
	a.Grant(now, &leaf, Rank{Claim: Plain, Size: 1}, InBudget, nil)
	a.Grant(now, &branch, Rank{Claim: Plain, Size: 7}, Pressing, &leaf)
	now = now.Add(tuning.MoveTime)
	settleWith(2)
	settleWith(1)
	if leaf.State() != Pressed {
		t.Errorf("the leaf is %v", leaf.State())
	}
}
