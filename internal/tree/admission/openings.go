package admission

import (
	"cmp"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/permit"
	"umbra/internal/tree/waitlist"
	"umbra/internal/tuning"
)

// waiting sums up the viewers that wait for this node's picture, as far as its counterpart in the small picture's tree knows of them.
func (d *Admitter) waiting(now unit.Instant) (none waitlist.Figures) {
	if list := d.Subtree.Waitlist(now); list != nil {
		return list.Waiting(now)
	}
	return none
}

// OfferOpenings sends spare permits down the small picture's tree, and returns those that are for the node's own viewer.
// The origin offers what it has beyond the reserve. A relay offers what its summary has had no room for, so it calls this after sending that.
// The head of a large branch has more of those than waiters below it, and sends the rest up the small tree.
func (d *Admitter) OfferOpenings(now unit.Instant) []wire.Offer {
	list, pool := d.Subtree.Waitlist(now), &d.Subtree.Pool
	if list == nil || pool.Len() == 0 {
		return nil
	}
	stock := pool.Stock()
	if slices.Max(stock[:]) == 0 {
		return nil
	}
	waiting := list.Waiting(now)
	// The class with the fewest permits chooses first, so that open relays go to those who can reach no others.
	classes := slices.SortedStableFunc(wire.AllClasses.All, func(a, b wire.ReachClass) int { return cmp.Compare(stock[a], stock[b]) })
	var openings []wire.Opening
	offer := func(class wire.ReachClass, count uint32, first bool) {
		for ; count > 0 && len(openings) < tuning.OpeningsPerRound; count-- {
			want := permit.Want{Spared: wire.StrictIPv4.Set() | d.Node.Position.Scarce, Evenly: !first}
			if !first {
				want.Closed = d.closedToWaiters(now, class, &waiting) | d.Node.Bulletins.Newest.Needy
			}
			v, ok := pool.TakeOpening(now, class, want)
			if !ok {
				return
			}
			openings = append(openings, v)
		}
	}
	for _, class := range classes {
		offer(class, waiting[class].First, true)
	}
	for _, class := range classes {
		offer(class, waiting[class].Count-waiting[class].First, false)
	}
	local := len(openings)
	if d.Gate == nil && d.Node.Closed().Has(wire.OverIPv4) && d.Subtree.Totals().Size >= tuning.LiftingSubtree {
		offer(wire.OverIPv4, wire.MaxCount, false)
		list.Lift(now, openings[local:])
	}
	return list.PassOpenings(now, openings[:local])
}

// closedToWaiters returns the classes whose permits may not go to a waiter that brings no room.
func (d *Admitter) closedToWaiters(now unit.Instant, class wire.ReachClass, waiting *waitlist.Figures) wire.ReachClasses {
	switch {
	case d.Hold.On() || d.Node.Bulletins.Newest.Late:
		return wire.AllClasses
	case d.Gate == nil:
		return d.Node.Position.Short &^ d.Node.Bulletins.Newest.Surplus
	}
	return d.Gate.closedToWaiters(now, d.Subtree.Pool.Stock(), waiting[class].Longest)
}
