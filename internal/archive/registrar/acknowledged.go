package registrar

import (
	"context"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
)

// KnowsKeepers reports whether the origin knows of a keeper on another computer, even one that is off.
func (r *Registrar) KnowsKeepers() bool { return len(r.keepersElsewhere()) > 0 }

func (r *Registrar) keepersElsewhere() []*placement.Keeper {
	return placement.Only(r.lastHeard(), func(k *placement.Keeper) bool { return k.Machine != r.Machine })
}

// TellAnyKeeper reports whether a keeper on another computer has all the records that this run has signed. It returns at the first that has.
func (r *Registrar) TellAnyKeeper(ctx context.Context) bool {
	r.signing.Lock()
	next := r.next[1]
	r.signing.Unlock()
	last, _ := r.Catalogue.At(catalogue.Position{Run: next.Run, Index: next.Index - 1})
	tell := func(ctx context.Context, k *placement.Keeper) bool {
		return len(r.sendEntry(ctx, []*placement.Keeper{k}, last)) > 0
	}
	return last != nil && len(r.callUntil(ctx, r.keepersElsewhere(), tell, func(told, _ []*placement.Keeper) bool { return len(told) > 0 })) > 0
}
