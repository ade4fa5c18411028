package local

import (
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/ledger"
	"umbra/internal/tuning"
)

// counterparts returns the two nodes of a peer in a tight tree, which is asked to keep the given share of its whole slots.
func counterparts(upload unit.Rate, share float64) (full, small *Node) {
	full = &Node{Tuning: &tuning.Default, Limits: &ViewerLimits, Rate: 2 * unit.Mbps, Account: new(ledger.Ledger).Open(), Uplink: new(lane.Uplink)}
	full.Conns.NAT, full.Position.Tight = nat.New(identity.ID{}, wire.Open), true
	full.Uplink.Declare(upload)
	small = &Node{Tuning: full.Tuning, Limits: full.Limits, Rate: 300 * unit.Kbps}
	small.Conns.Picture = chunk.Small
	small.Pair(full)
	var m wire.SignedBulletin
	m.Kept.SetShare(wire.StrictIPv4, share)
	full.Allot(&m)
	return full, small
}

func feed(n *Node, children int) {
	for range children {
		n.Account.Grant(1, new(ledger.Lease), ledger.Rank{}, ledger.InBudget, nil)
	}
}

func TestCounterpartsDivideOneUpload(t *testing.T) {
	// 10 Mbps is four whole slots, and a remainder of two small ones.
	for _, test := range []struct {
		name                string
		share               float64
		full, small         int // children
		slots, mostOfEither [2]int
	}{
		{"the small picture gets the remainder", 0, 0, 0, [2]int{4, 2}, [2]int{4, 28}},
		{"and the whole slots that are kept", 0.5, 0, 0, [2]int{2, 15}, [2]int{4, 28}},
		{"but none that a viewer holds", 0.5, 4, 0, [2]int{2, 2}, [2]int{4, 2}},
		{"a slot that small orphans have broken takes no joiner of either picture", 0, 3, 4, [2]int{3, 2}, [2]int{3, 9}},
	} {
		full, small := counterparts(10*unit.Mbps, test.share)
		feed(full, test.full)
		feed(small, test.small)
		slots, most := [2]int{full.Slots(), small.Slots()}, [2]int{full.MostKept(), small.MostKept()}
		if slots != test.slots || most != test.mostOfEither {
			t.Errorf("%s: they have %v slots, and %v for orphans", test.name, slots, most)
		}
	}
}

func originCounterparts(upload unit.Rate) (full, small *Node) {
	full, small = counterparts(upload, 0)
	limits := OriginLimits
	limits.MinSlots = 0
	full.Limits, small.Limits = &OriginLimits, &limits
	full.UpdateAccount()
	small.UpdateAccount()
	return full, small
}

// An orphan that the ledger cannot keep is told to go in the next round. It has then given up its search, and delays its siblings.
func TestAnOriginTakesNoOrphanThatItsLedgerWouldSendAway(t *testing.T) {
	for _, upload := range []unit.Rate{unit.Mbps, 3 * unit.Mbps, 6 * unit.Mbps, 20 * unit.Mbps} {
		for _, fullFirst := range []bool{false, true} {
			second, first := originCounterparts(upload)
			if fullFirst {
				first, second = second, first
			}
			feed(first, first.MostKept())
			feed(second, max(second.MostKept(), second.ForOrphans()))
			if !first.Account.Ledger.Fits() {
				t.Errorf("%v does not feed %d children at %v and %d at %v", upload, first.Account.Booked(), first.Rate, second.Account.Booked(), second.Rate)
			}
		}
	}
}

func TestSmallOrphansLeaveAnOriginsLastFullSlot(t *testing.T) {
	full, small := originCounterparts(6 * unit.Mbps)
	feed(small, small.MostKept())
	if feed(full, 1); !full.Account.Ledger.Fits() {
		t.Errorf("%d small children leave no room for the full picture", small.Account.Booked())
	}
	if _, small = originCounterparts(unit.Mbps); small.MostKept() == 0 {
		t.Error("an origin that cannot send the full picture keeps its upload from the small one")
	}
}

func TestWaitingSecondsLeaveASmallOriginItsUploadForCatchingUp(t *testing.T) {
	for upload, gets := range map[unit.Rate]bool{6 * unit.Mbps: false, 8 * unit.Mbps: true} {
		full, _ := originCounterparts(upload)
		full.Archiving = true
		if feed(full, 2); full.ArchiveSlot() > 0 != gets {
			t.Errorf("at %v, the archive gets %v while slices wait", upload, full.ArchiveSlot())
		}
	}
}
