package local

import (
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/ledger"
	"umbra/internal/tuning"
)

func TestNodesOnOneLedgerOfferOnlyWhatTheOtherLeaves(t *testing.T) {
	var shared ledger.Ledger
	node := func(rate unit.Rate) *Node {
		n := &Node{Tuning: &tuning.Default, Limits: &ViewerLimits, Rate: rate, Account: shared.Open()}
		n.Conns.NAT = nat.New(identity.ID{}, wire.Open)
		n.Uplink.Declare(6 * unit.Mbps)
		n.UpdateAccount()
		return n
	}
	full, small := node(2*unit.Mbps), node(300*unit.Kbps)
	full.Account.Grant(1, new(ledger.Lease), ledger.Rank{}, ledger.InBudget, nil)
	for range 5 {
		small.Account.Grant(1, new(ledger.Lease), ledger.Rank{}, ledger.InBudget, nil)
	}
	// Alone they would have 2 and 17.
	if full.SafeSlots() != 1 || small.SafeSlots() != 10 {
		t.Errorf("they have %d and %d slots", full.SafeSlots(), small.SafeSlots())
	}
}
