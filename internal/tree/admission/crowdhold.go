package admission

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// CrowdHold is the Hold of a crowd. Somebody there is always looking for a place, and the reserve serves those. After a large failure it does
// not, and joiners that bring no room are then kept off the relays which the viewers in need can reach. The zero value is ready.
type CrowdHold struct {
	classes  [wire.ReachClassCount]crowdClass
	judgedAt unit.Instant
}

type crowdClass struct {
	words float64 // from viewers in need, forgotten over tuning.NeedyMemory
	hold  Hold
}

// Told takes the word of a viewer that has found no place.
func (h *CrowdHold) Told(needy wire.ReachClasses) {
	for class := range needy.All {
		h.classes[class].words++
	}
}

// Judge returns the classes for which joiners wait, given how many words that takes.
func (h *CrowdHold) Judge(now unit.Instant, words float64) (needy wire.ReachClasses) {
	kept := max(0, 1-now.Sub(h.judgedAt).Seconds()/tuning.NeedyMemory.Seconds())
	h.judgedAt = now
	for class := range wire.ReachClassCount {
		c := &h.classes[class]
		if c.words >= words || c.hold.On() && c.words >= words/2 {
			c.hold.Told(now)
		}
		c.words = min(c.words*kept, 2*words)
		if c.hold.Judge(now, true, 0); c.hold.On() && words > 0 {
			needy |= class.Set()
		}
	}
	return needy
}
