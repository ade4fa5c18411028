package membership

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

// Search gives use each entry of this peer's own catalogue with items that match.
func (n *Node) Search(ctx context.Context, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	matcher, err := filter.Matcher()
	if err != nil {
		return catalogue.Coverage{}, err
	}
	checkpoints, heads := n.Checkpoints.All(), n.Catalogue.Heads()
	err = n.Catalogue.Search(nil, matcher, func(s catalogue.Signed, items []catalogue.Item) bool {
		if len(items) > 0 {
			use(s, items)
		}
		return ctx.Err() == nil
	})
	if err == nil && n.Catalogue.LostEntries() {
		err = errors.New("damage has cost this peer's catalogue some entries")
	}
	if err = errors.Join(err, ctx.Err()); err != nil {
		return catalogue.Coverage{}, err
	}
	return archived.Cover(heads, checkpoints), nil
}

// Locate returns present keepers, and the likeliest holders of the sorted shelves.
func (n *Node) Locate(_ context.Context, ids []store.ShortID, sample int) ([]*placement.Keeper, [][]*placement.Keeper, error) {
	present, holders := n.View(ids)
	for i := range holders {
		holders[i] = bestHolders(holders[i])
	}
	return sampleFor(n.Self, present, sample), holders, nil
}

// bestHolders returns the reachable keepers among those that claim a shelf, the most recently heard from
// first.
func bestHolders(claimants []*placement.Keeper) []*placement.Keeper {
	open := placement.Only(claimants, func(k *placement.Keeper) bool { return k.Open })
	slices.SortFunc(open, func(a, b *placement.Keeper) int { return cmp.Compare(a.Silence, b.Silence) })
	return open[:min(len(open), maxListed)]
}

// holdersInside returns the claimants in the origin's building, if the asker is there too. The origin counts none of them as a host, but they serve.
func (n *Node) holdersInside(asker rpc.Contact, claimants []*placement.Keeper) []*placement.Keeper {
	if !n.IsOrigin() || n.Network.Counts(asker.Addr) {
		return nil
	}
	inside := placement.Only(claimants, func(k *placement.Keeper) bool { return n.Network.OnlyInside(k.Addr) })
	return inside[:min(len(inside), maxListed)]
}

// sampleFor gives one asker the same keepers each time, while they have room.
// A station thus reuses its connections, and the origin's to the same keepers.
func sampleFor(asker identity.Key, present []*placement.Keeper, count int) []*placement.Keeper {
	rank := func(k *placement.Keeper) uint64 { return placement.DrawOrder(store.ID(asker).Short(), k) }
	room := func(k *placement.Keeper) int64 { return min(k.Free, store.FileBytes(store.MaxBytes)) }
	slices.SortFunc(present, func(a, b *placement.Keeper) int {
		return cmp.Or(cmp.Compare(room(b), room(a)), cmp.Compare(rank(a), rank(b)))
	})
	return present[:min(count, len(present))]
}
