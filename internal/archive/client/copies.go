package client

import (
	"context"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

// maxCounting keepers are asked at once. It is high because each one that is offline takes seconds to time
// out.
const maxCounting = 128

// CopyCount maps each shelf to the keepers that have just confirmed that they hold it.
type CopyCount map[store.ID][]*placement.Keeper

// Count asks every keeper that claims a shelf of the items whether it has it.
// With deep, each reads its whole copy before it answers.
func (f *Fetcher) Count(ctx context.Context, items []catalogue.Item, deep bool) (CopyCount, error) {
	locations, err := f.Locations(ctx, items)
	if err != nil {
		return nil, err
	}
	asks, listed := map[rpc.Contact][]store.ID{}, map[store.ID]bool{}
	for _, it := range items {
		for _, s := range it.Entry.Shelves {
			if !listed[s.ID] {
				listed[s.ID] = true
				for _, c := range locations.contacts(s) {
					asks[c] = append(asks[c], s.ID)
				}
			}
		}
	}
	census := CopyCount{}
	var mu sync.Mutex
	group := task.NewGroup(ctx)
	group.SetLimit(maxCounting)
	for contact, ids := range asks {
		group.Try(func() error {
			keeper := &placement.Keeper{Key: contact.Key, Addr: contact.Addr}
			for batch := range slices.Chunk(ids, rpc.MaxShelves) {
				reply, err := rpc.Held.CallWhenFree(ctx, f.Endpoint, contact, batch, busyTimeout)
				if err != nil || len(reply.Shelves) != len(batch) {
					break
				}
				keeper.Machine = reply.Machine
				for i, id := range batch {
					if reply.Shelves[i] && (!deep || f.scrubbed(ctx, contact, id)) {
						mu.Lock()
						census[id] = append(census[id], keeper)
						mu.Unlock()
					}
				}
			}
			return nil
		})
	}
	group.Wait()
	for _, keepers := range census {
		slices.SortFunc(keepers, func(a, b *placement.Keeper) int { return a.Addr.Compare(b.Addr) })
	}
	return census, ctx.Err()
}

func (f *Fetcher) scrubbed(ctx context.Context, keeper rpc.Contact, id store.ID) bool {
	_, err := rpc.Scrub.CallWhenFree(ctx, f.Endpoint, keeper, id, busyTimeout)
	return err == nil
}

// Copies returns the number of hosts that hold the item's least replicated shelf, and the keepers that
// hold any of its shelves.
func (c CopyCount) Copies(item catalogue.Item) (hosts int, holders []*placement.Keeper) {
	for i, s := range item.Entry.Shelves {
		if count := len(placement.Distinct(c[s.ID])); i == 0 || count < hosts {
			hosts = count
		}
		for _, k := range c[s.ID] {
			if !slices.Contains(holders, k) {
				holders = append(holders, k)
			}
		}
	}
	return hosts, holders
}
