package placement

import (
	"cmp"
	"slices"

	"umbra/internal/archive/store"
)

// A new item's first three copies matter more than an old item's fourth. So the end of each pledge is
// kept for copies within the quorum, and further copies are given up when too few keepers have room.

// lastRoom is the part of a pledge that is kept for copies within the quorum.
func lastRoom(k *Keeper) int64 { return min(2*store.MaxBytes, k.Quota/5) }

// NearlyFull reports whether only a keeper's last room is left.
func NearlyFull(k *Keeper) bool { return k.Free <= lastRoom(k) }

// FitsExtra reports whether a keeper can take a copy beyond the quorum without using its last room.
func FitsExtra(k *Keeper, size int64) bool { return k.Free-store.FileBytes(size) > lastRoom(k) }

// extraOnly limits a ChooseFunc to the keepers that can take a copy beyond the quorum.
func extraOnly(draw ChooseFunc) ChooseFunc {
	return func(candidates, taken []*Keeper, size int64) *Keeper {
		// The first draw nearly always suits, which saves a pass over the candidates.
		if k := draw(candidates, taken, size); k == nil || FitsExtra(k, size) {
			return k
		}
		return draw(Only(candidates, func(k *Keeper) bool { return FitsExtra(k, size) }), taken, size)
	}
}

// hostsWithRoom counts the hosts that have more than their last room, up to one more than a quorum.
func hostsWithRoom(present []*Keeper) int {
	return CountHosts(Only(present, func(k *Keeper) bool { return !NearlyFull(k) }), Quorum+1)
}

// nextToMakeRoom returns the one holder that should give up its copy while room is short, or nil. It is
// nearly full, its copy is an extra one, and a quorum of other hosts is present. A steady keeper is chosen only if no other can be.
func (p Policy) nextToMakeRoom(s Shelf) (chosen *Keeper) {
	for _, k := range slices.Backward(p.RepairOrder(s.ID, Only(Only(s.Holders, NearlyFull), s.mayLose))) {
		better := chosen == nil || p.Steady(chosen) && !p.Steady(k)
		if better && count(s.Without(k.Key).Holders, nil, p.Present).wholes >= Quorum {
			chosen = k
		}
	}
	return chosen
}

// maxAskedForRoom keepers are asked to make room for one shelf, in one try.
const maxAskedForRoom = 12

// MayMakeRoom returns the keepers to ask when none has room for a copy within the quorum: those whose
// pledge is large enough, the emptiest first. Only a keeper knows how much its extra copies take.
func MayMakeRoom(candidates []*Keeper, size int64) []*Keeper {
	full := Only(candidates, func(k *Keeper) bool { return k.Open && !fits(k, size) && k.Quota > store.FileBytes(size) })
	slices.SortStableFunc(full, func(a, b *Keeper) int { return cmp.Compare(b.Free, a.Free) })
	return full[:min(len(full), maxAskedForRoom)]
}

// Extras returns the copies and halves that can give way to a copy within the quorum, since a quorum of
// other hosts has them. Those of the shelves with most copies come first.
func (s RepairInput) Extras() (extras []HeldShelf) {
	margins := map[store.ID]int{}
	for _, held := range s.Sound {
		rest := held.Whole.Without(s.Self)
		if v := s.Files.Judge(rest.Holders, rest.Halves...); held.Listed && !s.acknowledged(held) && v.Present >= Quorum {
			extras, margins[held.ID] = append(extras, held), v.Margin()
		}
	}
	slices.SortStableFunc(extras, func(a, b HeldShelf) int { return cmp.Compare(margins[b.ID], margins[a.ID]) })
	return extras
}
