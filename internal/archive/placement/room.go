package placement

import (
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
	var hosts []*Keeper
	for _, k := range present {
		if !NearlyFull(k) && !onHostOf(k, hosts) {
			if hosts = append(hosts, k); len(hosts) > Quorum {
				break
			}
		}
	}
	return len(hosts)
}

// nextToMakeRoom returns the one holder that should give up its copy while room is short, or nil. It is
// nearly full, and a quorum of other hosts is present. A steady keeper is chosen only if no other can be.
func (p Policy) nextToMakeRoom(s Shelf) (chosen *Keeper) {
	for _, k := range slices.Backward(p.RepairOrder(s.ID, Only(s.Holders, NearlyFull))) {
		better := chosen == nil || p.Steady(chosen) && !p.Steady(k)
		if better && count(s.Without(k.Key).Holders, nil, p.Present).wholes >= Quorum {
			chosen = k
		}
	}
	return chosen
}
