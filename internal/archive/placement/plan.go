package placement

import (
	"slices"
	"time"

	"umbra/internal/archive/store"
)

const (
	// uncoveredCopies of a file are kept present while no steady keeper can cover it.
	uncoveredCopies = FileCopies + Quorum
	// settledUptime marks a keeper that is not just passing through.
	settledUptime = time.Hour
)

// Takers is the keepers that are present, by what they are good for.
type Takers struct {
	all      []*Keeper
	steady   []*Keeper
	sleepers []*Keeper // all that are not steady
	idle     []*Keeper // settled, and with room for copies beyond the usual
}

// Takers sorts the keepers that are present. One sorting serves many shelves.
func (p Policy) Takers(present []*Keeper) Takers {
	all := Only(present, func(k *Keeper) bool { return k.Free > 0 })
	return Takers{
		all:      all,
		steady:   Only(all, p.Steady),
		sleepers: Only(all, func(k *Keeper) bool { return !p.Steady(k) }),
		idle:     Only(all, func(k *Keeper) bool { return k.Uptime >= settledUptime && halfEmpty(k) }),
	}
}

// MayHelp is a quick test that fails for most shelves whose Plan would be empty.
func (t Takers) MayHelp(v Verdict) bool {
	return v.Short > 0 || v.Cover < FullCover && len(t.steady)+len(t.idle) > 0
}

// halfEmpty keepers need not save room.
func halfEmpty(k *Keeper) bool { return k.Free > k.Quota/2 }

// reserve is a steady keeper's last room, which is for shelves with no cover.
func reserve(k *Keeper) int64 { return k.Quota / 25 }

// sparing returns the steady keepers that can take a shelf and keep their reserve.
func (t Takers) sparing(size int64) []*Keeper {
	return Only(t.steady, func(k *Keeper) bool { return k.Free > reserve(k)+size })
}

// ChooseFunc is Choose, with whatever its caller knows besides.
type ChooseFunc func(candidates, taken []*Keeper, size int64) *Keeper

// ChooseFirst is the Draw for asking only whether anything can be done.
func ChooseFirst(candidates, taken []*Keeper, size int64) *Keeper {
	for _, k := range candidates {
		if fits(k, size) && !onHostOf(k, taken) {
			return k
		}
	}
	return nil
}

// Plan is the keepers that should get a copy of a shelf, and a half of it.
type Plan struct {
	Wholes []*Keeper
	Halves []Half
}

// Empty reports whether the shelf needs nothing that the takers can give.
func (p Plan) Empty() bool { return len(p.Wholes)+len(p.Halves) == 0 }

// Plan covers a shelf for the night, and makes up its number of copies.
func (p Policy) Plan(s Shelf, takers Takers, draw ChooseFunc) Plan {
	plan := p.cover(s, takers, draw)
	// Whole copies are spread by a holder, so while all of those sleep only halves are added.
	if !slices.ContainsFunc(s.Holders, p.Present) {
		return Plan{Halves: plan.Halves}
	}
	s.Holders, s.Halves = slices.Concat(s.Holders, plan.Wholes), slices.Concat(s.Halves, plan.Halves)
	v, taken := p.Judge(s.Holders, s.Halves...), p.Taken(s)
	add := func(missing int, from ...[]*Keeper) (added int) {
		for _, candidates := range from {
			for ; added < missing; added++ {
				k := draw(candidates, taken, s.Size)
				if k == nil {
					break
				}
				plan.Wholes, taken = append(plan.Wholes, k), append(taken, k)
			}
		}
		return added
	}
	// Steady keepers' room is the scarce kind.
	v.Present += add(v.Short, takers.sleepers, takers.all)
	if v.Cover == 0 && p.Copies < uncoveredCopies {
		add(uncoveredCopies-v.Present, takers.idle)
	}
	return plan
}

// cover adds a whole copy on a steady keeper while those have ample room, and
// halves once they have not.
func (p Policy) cover(s Shelf, takers Takers, draw ChooseFunc) Plan {
	have := count(s.Holders, s.Halves, p.Steady)
	if have.depth() >= FullCover || len(takers.steady) == 0 {
		return Plan{}
	}
	candidates := func(size int64) []*Keeper {
		if have.depth() == 0 {
			return takers.steady
		}
		return takers.sparing(size)
	}
	taken := p.Taken(s)
	var plan Plan
	if k := draw(candidates(s.Size), taken, s.Size); k != nil {
		plan.Wholes = []*Keeper{k}
		if have.halves == 0 && halfEmpty(k) {
			return plan
		}
	}
	if halves := halve(s, have, candidates(store.HalfSize(s.Size)), taken, draw); halves != nil {
		return Plan{Halves: halves}
	}
	return plan
}

// halve picks keepers for the halves that would give full cover. It returns
// nil unless they would add some.
func halve(s Shelf, have hostCount, candidates, taken []*Keeper, draw ChooseFunc) (halves []Half) {
	if s.Size < store.MinHalvedBytes {
		return nil
	}
	before := have.depth()
	for kind := range store.HalfKinds {
		if have.kinds[kind] || have.depth() >= FullCover {
			continue
		}
		if k := draw(candidates, taken, store.HalfSize(s.Size)); k != nil {
			halves, taken = append(halves, Half{k, kind}), append(slices.Clip(taken), k)
			have.halves++
		}
	}
	if have.depth() == before {
		return nil
	}
	return halves
}

// Taken returns the keepers whose hosts get nothing more of the shelf.
func (p Policy) Taken(s Shelf) []*Keeper { return Only(s.keepers(), p.Expected) }
