package downstream

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/waitlist"
	"umbra/internal/tuning"
)

// This file is for a node in the small picture's tree, whose subtree holds viewers that wait for the full picture.

// Waitlist returns the subtree that this node's free slots can be offered to, or nil.
func (st *Subtree) Waitlist(now unit.Instant) *Subtree {
	if st.counterpart == nil || st.node.Small() || !st.source.Flowing(now) {
		return nil
	}
	return st.counterpart
}

// SetOwnWait says how the node's own viewer waits. Nil says that it does not.
func (st *Subtree) SetOwnWait(now unit.Instant, own *waitlist.Figures) { st.ownWait.Told(now, own, 1) }

// branches yields the node's own viewer with a nil child, and then each child.
func (st *Subtree) branches(yield func(*child, *waitlist.Branch) bool) {
	st.branchesOf(st.children.list, yield)
}

func (st *Subtree) branchesOf(children group, yield func(*child, *waitlist.Branch) bool) {
	if !yield(nil, &st.ownWait) {
		return
	}
	for _, ch := range children {
		if ch.counts() && ch.waiters != nil && !yield(ch, ch.waiters) {
			return
		}
	}
}

// noteWaiters takes those in a child's summary.
func (ch *child) noteWaiters(now unit.Instant, s *wire.Summary) {
	if ch.waiters == nil && s.Waiting != nil {
		ch.waiters = new(waitlist.Branch)
	}
	if ch.waiters != nil {
		ch.waiters.Told(now, s.Waiting, s.Size)
	}
}

// Waiting sums up the subtree's waiters, less those that an opening is on its way to.
func (st *Subtree) Waiting(now unit.Instant) (sum waitlist.Figures) {
	for _, b := range st.branches {
		b.Waiting(now, &sum)
	}
	return sum
}

// waitingToTell returns Summary.Waiting.
func (st *Subtree) waitingToTell(now unit.Instant) *waitlist.Figures {
	if !st.node.Small() {
		return nil
	}
	if sum := st.Waiting(now); sum != (waitlist.Figures{}) {
		return new(sum)
	}
	return nil
}

// PassOpenings sends each towards the waiter whose turn it is, and returns the offers that are for the node's own viewer.
func (st *Subtree) PassOpenings(now unit.Instant, openings []wire.Opening) (own []wire.Offer) {
	type parcel struct {
		to   *child
		list []wire.Opening
	}
	var parcels []parcel
	for _, v := range openings {
		if v.For >= wire.ReachClassCount {
			continue
		}
		among := st.children.forOpening(now)
		branches := func(yield func(*child, *waitlist.Branch) bool) { st.branchesOf(among, yield) }
		ch, found := waitlist.Choose(now, branches, &v, st.node.Rand)
		i := slices.IndexFunc(parcels, func(p parcel) bool { return p.to == ch && len(p.list) < wire.MaxOpenings })
		switch {
		case !found:
		case ch == nil:
			own = append(own, v.Offer)
		case i < 0:
			parcels = append(parcels, parcel{ch, []wire.Opening{v}})
		default:
			parcels[i].list = append(parcels[i].list, v)
		}
	}
	for _, p := range parcels {
		st.node.Conns.Send(now, p.to.link.Conn, &wire.Openings{List: p.list})
	}
	return own
}

// Lift sends openings to the parent, because too few wait here.
func (st *Subtree) Lift(now unit.Instant, openings []wire.Opening) {
	for list := range slices.Chunk(openings, wire.MaxOpenings) {
		st.SendUp(now, &wire.Openings{List: list})
	}
}

// onLifted takes openings that a child has no waiters for. They go up until they reach a branch with so many that some have waited long.
func (st *Subtree) onLifted(now unit.Instant, from *link, m *wire.Openings) {
	if !st.node.Small() || from.child == nil || !from.lifts.Take(now, 8*tuning.LiftRate, len(m.List), time.Second) {
		return
	}
	if st.SendUp != nil && st.Waiting(now)[wire.OverIPv4].Count < tuning.WaitersToChoose {
		st.SendUp(now, m)
		return
	}
	own := st.PassOpenings(now, m.List)
	if len(own) > 0 {
		st.TakeOwn(now, own)
	}
}
