package placement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"umbra/internal/archive/store"
)

// Turns orders the present holders of a shelf. The first repairs it, and each
// later one steps in if that has not happened: they need not agree.
func (p Policy) Turns(id store.Short, holders []*Keeper) []*Keeper {
	turns := Only(holders, p.Present)
	slices.SortFunc(turns, func(a, b *Keeper) int { return cmp.Compare(lot(id, a), lot(id, b)) })
	return turns
}

func lot(id store.Short, k *Keeper) uint64 {
	return (binary.BigEndian.Uint64(k.Key[:]) ^ uint64(id)) * 0x9e3779b97f4a7c15
}

// Deputy returns the keeper of a half who sees to a shelf's cover while all its
// holders are off, or nil.
func (p Policy) Deputy(s Shelf) *Keeper {
	if turns := p.deputies(s); len(turns) > 0 {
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
	return First(p.deputies(s), nil, s.Size)
}

// deputies is empty unless the halves, and only they, can give the shelf now.
func (p Policy) deputies(s Shelf) []*Keeper {
	if slices.ContainsFunc(s.Holders, p.Present) || count(nil, s.Halves, p.Present).depth() == 0 {
		return nil
	}
	return p.Turns(s.ID, s.HalfKeepers())
}
