package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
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
	f.askAll(ctx, census, asks, slices.Concat(slices.Collect(maps.Values(locations))...), deep)
	f.askUnclaimed(ctx, census, asks, listed, deep)
	for _, keepers := range census {
		slices.SortFunc(keepers, func(a, b *placement.Keeper) int { return a.Addr.Compare(b.Addr) })
	}
	return census, ctx.Err()
}

// askUnclaimed asks the other keepers about the shelves that seem to lack a quorum. A keeper with many shelves takes minutes to claim a new one.
func (f *Fetcher) askUnclaimed(ctx context.Context, census CopyCount, asked map[rpc.Contact][]store.ID, shelves map[store.ID]bool, deep bool) {
	maps.DeleteFunc(shelves, func(id store.ID, _ bool) bool { return len(placement.Apart(census[id])) >= placement.Quorum })
	if len(shelves) == 0 || f.Index == nil {
		return
	}
	present, _, _ := f.Index.Locate(ctx, nil, maxCounting) // without them, the count stays as it is
	asks := map[rpc.Contact][]store.ID{}
	for _, k := range present {
		unasked := maps.Clone(shelves)
		for _, id := range asked[rpc.To(k)] {
			delete(unasked, id)
		}
		asks[rpc.To(k)] = slices.Collect(maps.Keys(unasked))
	}
	f.askAll(ctx, census, asks, present, deep)
}

// askAll adds the keepers to the census that confirm the shelves which they are asked about. known has some of their records.
func (f *Fetcher) askAll(ctx context.Context, census CopyCount, asks map[rpc.Contact][]store.ID, known []*placement.Keeper, deep bool) {
	records := map[identity.Key]*placement.Keeper{}
	for _, k := range known {
		records[k.Key] = k
	}
	var mu sync.Mutex
	group := task.NewGroup(ctx)
	group.SetLimit(maxCounting)
	for _, contact := range slices.SortedFunc(maps.Keys(asks), func(a, b rpc.Contact) int { return a.Addr.Compare(b.Addr) }) {
		ids := asks[contact]
		group.Try(func() error {
			keeper := &placement.Keeper{Key: contact.Key, Addr: contact.Addr}
			if known := records[contact.Key]; known != nil {
				keeper.OtherAddr, keeper.Proven = known.InOtherFamily(contact.Addr.Addr()), known.Proven
			}
			way := wayToHolder{holder: contact}
			for batch := range slices.Chunk(ids, rpc.MaxShelves) {
				reply, err := askEitherWay(ctx, f.Endpoint, rpc.Held, rpc.ForwardHeld, &way, batch)
				if err != nil || len(reply.Shelves) != len(batch) {
					break
				}
				keeper.Machine = reply.Machine
				for i, id := range batch {
					if !reply.Shelves[i] {
						continue
					}
					if deep {
						if _, err := askEitherWay(ctx, f.Endpoint, rpc.Scrub, rpc.ForwardScrub, &way, id); isVerdict(err) {
							continue
						} else if err != nil {
							return nil // it has gone, and would be waited for anew with each shelf
						}
					}
					mu.Lock()
					if !slices.ContainsFunc(census[id], func(k *placement.Keeper) bool { return k.Key == keeper.Key }) { // at another address
						census[id] = append(census[id], keeper)
					}
					mu.Unlock()
				}
			}
			return nil
		})
	}
	group.Wait()
}

// askHolder makes a call, and makes it once more if it broke off, since one lost connection does not show that a holder has gone.
func askHolder[Request, Reply any](ctx context.Context, e *rpc.Endpoint, method rpc.Method[Request, Reply], holder rpc.Contact, request Request) (Reply, error) {
	reply, err := method.CallWhenFree(ctx, e, holder, request, busyTimeout)
	if err == nil || isVerdict(err) || errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, rpc.ErrBusy) {
		return reply, err
	}
	return method.CallWhenFree(ctx, e, holder, request, busyTimeout)
}

// isVerdict reports whether an error is a holder's own word on one shelf.
func isVerdict(err error) bool { return rpc.IsAnswer(err) && !errors.Is(err, rpc.ErrUnreachable) }

// Copies returns the number of hosts that hold the item's least replicated shelf, and the keepers that
// hold any of its shelves.
func (c CopyCount) Copies(item catalogue.Item) (hosts int, holders []*placement.Keeper) {
	for i, s := range item.Entry.Shelves {
		if count := len(placement.Apart(c[s.ID])); i == 0 || count < hosts {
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

// Without leaves out the holders at some addresses.
func (c CopyCount) Without(excluded func(netip.AddrPort) bool) CopyCount {
	rest := CopyCount{}
	for id, holders := range c {
		rest[id] = placement.Only(holders, func(k *placement.Keeper) bool { return !excluded(k.Addr) })
	}
	return rest
}

// Proven reports whether each of the item's shelves is on three hosts that strangers are known to reach unaided.
func (c CopyCount) Proven(item catalogue.Item) bool {
	return !slices.ContainsFunc(item.Entry.Shelves, func(s catalogue.Shelf) bool { return !placement.ProvenQuorum(c[s.ID]) })
}

// ConfirmFetchable fails unless each item can be fetched now. For each shelf a holder must have just read a
// sound copy. Failing that the item is fetched, since halves or several damaged copies may still give it.
func (f *Fetcher) ConfirmFetchable(ctx context.Context, items []catalogue.Item) error {
	census, err := f.Count(ctx, items, true)
	if err != nil {
		return err
	}
	for _, it := range items {
		if slices.ContainsFunc(ShelvesOf(it), func(s catalogue.Shelf) bool { return len(census[s.ID]) == 0 }) {
			if err := f.Copy(ctx, io.Discard, it, nil); err != nil {
				return fmt.Errorf("%s cannot be fetched now: %w", it.Path(), err)
			}
		}
	}
	return nil
}
