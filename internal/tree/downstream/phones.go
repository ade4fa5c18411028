package downstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// This file has what changes for a relay when phones relay. journal/phones-that-relay.md has the measurements.

// lateAnyway reports whether no spare upload would help a late child. Among phones one is always late: it has gone without a word,
// or it has all that its parent has, which as a phone is deep in the tree.
func (cs *Children) lateAnyway(now unit.Instant, ch *child) bool {
	store := cs.node.Store
	gone := now.Sub(ch.link.HeardAt) >= tuning.SlowRound+tuning.CloseEnough
	return cs.phonesBelow && gone || cs.node.IsPhone() && store.Behind(ch.out.Next(store)) <= tuning.PriorityBacklog
}

// timeout returns how much silence ends a child's lease.
func (cs *Children) timeout() time.Duration {
	if cs.node.IsPhone() {
		return tuning.PhoneChildTimeout
	}
	return tuning.ConnTimeout
}

// freeSoon also counts the slots of silent and absent children that will have been given up by the time that a permit has come back with a joiner.
// Only in a crowd that is short of room does a permit take so long.
func (cs *Children) freeSoon(now unit.Instant) int {
	n := cs.node
	if !cs.phonesBelow || n.Small() || n.Position.Short == 0 || n.Position.Audience < tuning.SmallAudience || cs.many() {
		return 0
	}
	going := cs.count(func(ch *child) bool { return ch.suspect() && now.Sub(ch.link.HeardAt) > cs.timeout()-tuning.PermitTrip })
	for _, ch := range cs.away.children {
		if ch.until.Sub(now) < tuning.PermitTrip {
			going++
		}
	}
	return max(0, cs.unused(now)+going-cs.missing(now)-len(cs.away.children))
}
