package keeper

import (
	"cmp"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
)

// A copy on the origin's computer or in its building is lost with the origin, so it is none of the three. Others cannot tell such a keeper
// by its address if the computer has several. So the keeper itself confirms nothing to anybody. It still stores and serves.

// noteOriginMachine looks at the latest checkpoint, to see which computer the origin runs on.
func (k *Keeper) noteOriginMachine() {
	if all := k.Checkpoints.All(); len(all) > 0 {
		latest := slices.MaxFunc(all, func(a, b catalogue.Checkpoint) int { return cmp.Compare(a.To, b.To) })
		k.OriginMachine.Store(latest.Machine)
	}
}

// confirms reports whether others may count on this keeper's copy of a shelf.
func (k *Keeper) confirms(id store.ID) bool {
	me := placement.Keeper{Machine: k.Machine}
	if own := k.Roster.Record(k.Self); own != nil {
		me.Addr = own.Addr
	}
	return !k.Policy(false).BesideOrigin(&me) && !k.filtered() && k.pledge.Confirms(k.store, id)
}
