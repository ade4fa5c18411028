package placement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"umbra/internal/archive/store"
)

// RepairOrder orders the online holders of a shelf. The first repairs it, and each later one steps in if
// that has not happened. So the holders need not agree on the order.
func (p Policy) RepairOrder(id store.ShortID, holders []*Keeper) []*Keeper {
	turns := Only(holders, p.Present)
	slices.SortFunc(turns, func(a, b *Keeper) int { return cmp.Compare(DrawOrder(id, a), DrawOrder(id, b)) })
	return turns
}

// DrawOrder gives each keeper a pseudo-random rank, which is different for each id and the same on every peer.
func DrawOrder(id store.ShortID, k *Keeper) uint64 {
	return (binary.BigEndian.Uint64(k.Key[:]) ^ uint64(id)) * 0x9e3779b97f4a7c15
}

// HalfRepairer returns the keeper of a half that replaces lost halves while all holders of the whole shelf
// are offline, or nil.
func (p Policy) HalfRepairer(s Shelf) *Keeper {
	if turns := p.halfRepairers(s); len(turns) > 0 {
		return turns[0]
	}
	return nil
}

// Restorer returns the keeper of a half who is to make a whole copy again,
// because all the holders have been given up, or nil.
func (p Policy) Restorer(s Shelf) *Keeper {
	if slices.ContainsFunc(s.Holders, p.Expected) {
		return nil
	}
	return chooseFirst(p.halfRepairers(s), nil, s.Size)
}

// RestoreTaker returns a keeper that is to make a whole copy again because none of those with a half has the room,
// or nil. HalfRepairer asks it.
func (p Policy) RestoreTaker(s Shelf, takers Takers, draw ChooseFunc) *Keeper {
	if slices.ContainsFunc(s.Holders, p.Expected) || p.HalfRepairer(s) == nil || p.Restorer(s) != nil {
		return nil
	}
	return draw(takers.all, nil, s.Size)
}

// halfRepairers is empty unless the halves, and only they, can give the shelf now.
func (p Policy) halfRepairers(s Shelf) []*Keeper {
	if slices.ContainsFunc(s.Holders, p.Present) || count(nil, s.Halves, p.Present).depth() == 0 {
		return nil
	}
	return p.RepairOrder(s.ID, s.HalfKeepers())
}
