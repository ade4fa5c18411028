package capacity

import (
	"math"

	"umbra/internal/base/unit"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// phonesUsed is the share of phones' slots that count like a computer's. Only leaves can take them, and screens lock.
// TestThePlanAgreesWithTheSimulator holds it to what the tree does.
const phonesUsed = 0.9

// phonesSupply returns the slots of so many phones that relay. No phone feeds another relay, so the computers and phones that could
// pass the full picture on must share the other full slots. It also returns how many of those they leave, for viewers that cannot reach a phone.
func (c Crowd) phonesSupply(phones, computers, otherSlots float64, r rates) (sum supply, left float64) {
	average := c
	average.luck = 0
	branches := average.homesSupply(1, func(upload unit.Rate) supply { return supply{full: float64(min(1, slots(upload, r.full)))} }).full
	all := c.homesSupply(phones, func(upload unit.Rate) supply {
		return r.supplyOf(min(upload, tuning.PhoneCopies*slotCost(r.full)), &local.BrowserLimits)
	})
	left = math.Inf(1)
	if wanted := phones * branches; wanted > 0 {
		free := max(0, usableBesideSmall*otherSlots-computers*branches)
		all.full, left = all.full*min(1, free/wanted), max(0, free-wanted)
	}
	sum.add(phonesUsed, all)
	return sum, left
}
