package placement

import (
	"slices"

	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

// Crowded reports whether a keeper is so full that it should give up surplus copies. A small pledge is
// crowded sooner, so that it keeps room for whole shelves.
func Crowded(k *Keeper) bool { return k.Free <= max(k.Quota/8, lastRoom(k)) }

// Roomy reports whether a keeper may take a copy that a steady keeper gives up. It must have room to
// spare, and must be one that switches off at night but has shown that it comes back.
func (p Policy) Roomy(k *Keeper) bool {
	return k.Free > reserve(k) && k.Tenure >= SteadyUptime && !p.Steady(k)
}

// MayDrop reports whether a keeper should give up what it has of a shelf, and
// what must be added first. A shelf with over twice its number of copies, as a
// popular one has, can lose many at once. Any other loses one at a time.
func (p Policy) MayDrop(k *Keeper, s Shelf, takers Takers, draw ChooseFunc) (plan Plan, may bool) {
	if keep := 2 * p.Copies; len(s.Holders) > keep && Crowded(k) && s.mayLose(k) {
		turns := p.RepairOrder(s.ID, s.Holders)
		if slices.Index(turns, k) >= keep {
			if v := p.Judge(turns[:keep], s.Halves...); v.Short == 0 && (v.Cover >= fullCover || !p.Steady(k)) {
				return Plan{}, true
			}
		}
	}
	if chosen, plan := p.NextToDrop(s, takers, draw); chosen == k {
		return plan, true
	}
	return Plan{}, false
}

// TakesHalf reports whether a keeper should make a half that another asks for.
// self is empty if the keeper does not count. It must add cover for the night,
// or take over from the asker. No half is made that over three keepers claim.
func (p Policy) TakesHalf(self []*Keeper, asker identity.Key, kind store.HalfKind, halves []Half) bool {
	var twins []*Keeper
	for _, h := range halves {
		if h.Kind == kind && (p.Present(h.Keeper) || p.Steady(h.Keeper)) {
			twins = append(twins, h.Keeper)
		}
	}
	if slices.ContainsFunc(twins, func(k *Keeper) bool { return k.Key == asker }) {
		return len(self) > 0 && len(twins) <= Quorum
	}
	return slices.ContainsFunc(self, p.Steady) && !slices.ContainsFunc(twins, p.Steady)
}

// NextToDrop returns the one keeper that may give up its copy or half of a shelf, or nil, and what must be
// added elsewhere first. That keeper is crowded, or has a duplicate half. Something is added only to
// relieve a steady keeper, because other shelves need its room.
func (p Policy) NextToDrop(s Shelf, takers Takers, draw ChooseFunc) (*Keeper, Plan) {
	if k := p.duplicateHalf(s); k != nil {
		return k, Plan{}
	}
	if len(s.Holders) < p.Copies && len(s.Halves) <= int(store.HalfKinds) && !slices.ContainsFunc(s.Holders, p.Steady) {
		return nil, Plan{} // the shelf has nothing to spare
	}
	for _, k := range slices.Backward(p.RepairOrder(s.ID, Only(Only(s.keepers(), Crowded), s.mayLose))) {
		if plan, ok := p.doWithout(k, s, takers, draw); ok {
			return k, plan
		}
	}
	return nil, Plan{}
}

// duplicateHalf returns a keeper whose half a steady keeper has too, or nil. It adds no
// cover, and keeps its host from taking the half that would.
func (p Policy) duplicateHalf(s Shelf) *Keeper {
	for _, h := range s.Halves {
		better := func(other Half) bool {
			return other.Kind == h.Kind && other.Key != h.Key && p.Present(other.Keeper) && p.Steady(other.Keeper) &&
				(!p.Steady(h.Keeper) || DrawOrder(s.ID, other.Keeper) < DrawOrder(s.ID, h.Keeper))
		}
		if slices.ContainsFunc(s.Halves, better) && p.Present(h.Keeper) && !slices.Contains(s.Holders, h.Keeper) {
			return h.Keeper
		}
	}
	return nil
}

// doWithout plans for a shelf to lose one of its keepers, if it can.
func (p Policy) doWithout(k *Keeper, s Shelf, takers Takers, draw ChooseFunc) (plan Plan, ok bool) {
	rest := s.Without(k.Key)
	if len(rest.Holders) == len(s.Holders) { // it has only a half
		v := p.Judge(rest.Holders, rest.Halves...)
		return plan, v.Short == 0 && v.Cover >= fullCover
	}
	// Only copies that can be proved now make it safe to drop one.
	present := count(rest.Holders, rest.Halves, p.Present)
	if !p.Steady(k) || present.wholes < p.Copies-2 {
		return plan, present.wholes >= p.wanted(present)
	}

	steady, taken := count(rest.Holders, rest.Halves, p.Steady), p.Taken(s)
	if steady.depth() < fullCover {
		plan.Halves = halve(rest, steady, takers.sparing(store.HalfSize(s.Size)), taken, draw)
		steady.halves += len(plan.Halves)
		present.halves += len(plan.Halves)
	}
	least := fullCover
	if k.Free < reserve(k)/2+s.Size {
		least = 1 // its last room must stay for shelves that have no cover
	}
	missing := p.wanted(present) - present.wholes
	if steady.depth() < least || missing != 1 {
		return plan, steady.depth() >= least && missing <= 0
	}
	successor := draw(Only(takers.sleepers, p.Roomy), taken, s.Size)
	plan.Wholes = []*Keeper{successor}
	return plan, successor != nil
}
