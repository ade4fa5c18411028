package keeper

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
)

// A copy on the origin's computer or in its building is lost with the origin, so it is none of the three. Others cannot tell such a keeper
// by its address if the computer has several. So the keeper itself confirms nothing to anybody. It still stores and serves.

// siteTicks is how often a keeper at a hidden origin's site asks whether that is still so.
const siteTicks = 3

// noteOriginMachine looks at the latest checkpoint, to see which computer the origin runs on.
func (k *Keeper) noteOriginMachine() {
	if all := k.Checkpoints.All(); len(all) > 0 {
		latest := slices.MaxFunc(all, func(a, b catalogue.Checkpoint) int { return cmp.Compare(a.To, b.To) })
		k.OriginMachine.Store(latest.Machine)
	}
}

// hiddenSite is a hidden origin's word that the keeper is at its site, or at the other origin's. It holds while that origin is away.
type hiddenSite struct {
	host    atomic.Pointer[netip.Addr] // nil without such a word
	askedAt time.Duration              // only askAboutSite uses it
}

func (s *hiddenSite) has(addr netip.AddrPort) bool {
	host := s.host.Load()
	return host != nil && *host == addr.Addr()
}

func (k *Keeper) noteAtSite(_ context.Context, _ rpc.Contact, own netip.AddrPort) (rpc.None, error) {
	if k.self.site.host.Swap(new(own.Addr())) == nil {
		k.Log.Warn("this keeper shares an origin's internet connection, so its copies do not count, and it shows its peers that origin's address: run it elsewhere")
	}
	return rpc.None{}, nil
}

// askAboutSite lets the keeper count again once the origin has moved away, as it does after a rehearsal at home.
func (k *Keeper) askAboutSite(ctx context.Context) {
	site := &k.self.site
	told := site.host.Load()
	if told == nil || k.Now()-site.askedAt < k.Ticks(siteTicks) {
		return
	}
	still, _, err := rpc.AskOrigin(ctx, k.Network, k.hedgeDelay(), func(ctx context.Context, origin rpc.Contact) (bool, error) {
		return rpc.StillAtSite.Call(ctx, k.Endpoint, origin, rpc.None{})
	})
	if site.askedAt = k.Now(); err == nil && !still {
		site.host.CompareAndSwap(told, nil)
	}
}

// confirms reports whether others may count on this keeper's copy of a shelf.
func (k *Keeper) confirms(id store.ID) bool {
	me := placement.Keeper{Machine: k.Machine}
	if own := k.Roster.Record(k.Self); own != nil {
		me.Addr = own.Addr
	}
	return !k.Policy(false).BesideOrigin(&me) && !k.self.site.has(me.Addr) && !k.filtered() && k.pledge.Confirms(k.store, id)
}
