package placement

import (
	"slices"
	"time"

	"umbra/internal/archive/store"
)

const (
	// uncoveredCopies of a file are kept online while no steady keeper can take it, in the hope that some
	// stay on at night.
	uncoveredCopies = FileCopies + Quorum
	// settledUptime marks a keeper that is not just passing through.
	settledUptime = time.Hour
)

// Takers is the online keepers that have room, grouped by the kind of copy that they suit.
type Takers struct {
	all      []*Keeper
	steady   []*Keeper
	sleepers []*Keeper // all that are not steady
	idle     []*Keeper // settled, and with room for copies beyond the usual
	spared   []*Keeper // see sparedDuringShow
	withRoom int       // see hostsWithRoom
}

// Takers sorts the keepers that are present. One sorting serves many shelves.
func (p Policy) Takers(present []*Keeper) Takers {
	all := Only(present, func(k *Keeper) bool { return k.Free > 0 })
	return Takers{
		all:      all,
		withRoom: hostsWithRoom(all),
		spared:   sparedDuringShow(present),
		steady:   Only(all, p.Steady),
		sleepers: Only(all, func(k *Keeper) bool { return !p.Steady(k) }),
		idle:     Only(all, func(k *Keeper) bool { return k.Uptime >= settledUptime && halfEmpty(k) }),
	}
}

// MayHelp is a quick test that fails for most shelves whose Plan would be empty.
func (t Takers) MayHelp(v Verdict) bool {
	return v.Short > 0 || v.Cover < fullCover && len(t.steady)+len(t.idle) > 0
}

// halfEmpty reports whether over half of a keeper's pledge is free.
func halfEmpty(k *Keeper) bool { return k.Free > k.Quota/2 }

// reserve is the last 4% of a steady keeper's pledge. It is kept for shelves that no other steady keeper
// has.
func reserve(k *Keeper) int64 { return k.Quota / 25 }

// sparing returns the steady keepers that can take a shelf and keep their reserve.
func (t Takers) sparing(size int64) []*Keeper {
	return Only(t.steady, func(k *Keeper) bool { return k.Free > reserve(k)+size })
}

// ChooseFunc picks a keeper as Choose does, and may also use what the caller knows.
type ChooseFunc func(candidates, taken []*Keeper, size int64) *Keeper

// chooseFirst takes the first keeper that fits. It is for checking cheaply whether any plan exists.
func chooseFirst(candidates, taken []*Keeper, size int64) *Keeper {
	for _, k := range candidates {
		if fits(k, size) && !OnHostOf(k, taken) {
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

// Plan picks the keepers that should get a copy or a half. It first keeps the shelf available at night, on
// steady keepers, and then makes up the number of copies.
func (p Policy) Plan(s Shelf, takers Takers, draw ChooseFunc) Plan {
	extra := extraOnly(draw)
	coverDraw := draw
	// Cover for the night may use a keeper's last room, if a quorum of other hosts keeps theirs.
	if takers.withRoom <= Quorum && count(s.Holders, nil, p.Present).wholes >= Quorum {
		coverDraw = extra
	}
	plan := p.cover(s, takers, coverDraw)
	// Only a holder can send a whole copy, so while all holders are offline only halves are added.
	if !slices.ContainsFunc(s.Holders, p.Present) {
		return Plan{Halves: plan.Halves}
	}
	s.Holders, s.Halves = slices.Concat(s.Holders, plan.Wholes), slices.Concat(s.Halves, plan.Halves)
	v, taken := p.Judge(s.Holders, s.Halves...), p.Avoided(s, takers)
	add := func(missing int, from ...[]*Keeper) (added int) {
		for _, candidates := range from {
			for ; added < missing; added++ {
				k := extra(candidates, taken, s.Size)
				if k == nil && v.Present+added < Quorum {
					k = draw(candidates, taken, s.Size)
				}
				if k == nil {
					break
				}
				plan.Wholes, taken = append(plan.Wholes, k), append(taken, k)
			}
		}
		return added
	}
	// Room on steady keepers is scarce, so prefer the others.
	added := add(v.Short, takers.sleepers, takers.all)
	if v.Present += added; v.Present < Quorum && len(s.Halves) > 0 {
		// A quorum of whole copies comes before giving each part a host of its own.
		taken = slices.Concat(Only(s.Holders, p.Expected), plan.Wholes)
		add(min(v.Short-added, Quorum-v.Present), takers.all)
		return plan
	}
	if v.Cover == 0 && p.Copies < uncoveredCopies {
		add(uncoveredCopies-v.Present, takers.idle)
	}
	return plan
}

// cover adds a whole copy on a steady keeper while those have ample room, and
// halves once they have not.
func (p Policy) cover(s Shelf, takers Takers, draw ChooseFunc) Plan {
	have := count(s.Holders, s.Halves, p.Steady)
	if have.depth() >= fullCover || len(takers.steady) == 0 {
		return Plan{}
	}
	candidates := func(size int64) []*Keeper {
		if have.depth() == 0 {
			return takers.steady
		}
		return takers.sparing(size)
	}
	taken := p.Avoided(s, takers)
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
		if have.kinds[kind] || have.depth() >= fullCover {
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

// Taken returns the keepers that have the shelf or a half of it. Their hosts are given no more of it, unless it lacks a quorum.
func (p Policy) Taken(s Shelf) []*Keeper { return Only(s.keepers(), p.Expected) }

// Avoided returns the keepers whose hosts repair gives nothing of the shelf.
func (p Policy) Avoided(s Shelf, takers Takers) []*Keeper {
	if p.Copies == StreamCopies && len(takers.spared) > 0 && count(s.Holders, nil, p.Present).wholes >= Quorum {
		return append(p.Taken(s), takers.spared...)
	}
	return p.Taken(s)
}
