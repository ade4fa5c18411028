package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

// availabilityTimeout bounds a whole check. It is longer than the wait for one silent keeper.
const availabilityTimeout = rpc.HandshakeTimeout + 3*time.Second

// Availability says for each shelf whether it can be fetched now. A shelf is
// absent if that is not known, for example because its holders were too busy to answer.
type Availability map[store.ID]bool

// Of reports whether all of an item's shelves can be fetched, if that is known.
func (a Availability) Of(item catalogue.Item) (available, known bool) {
	known = true
	for _, s := range ShelvesOf(item) {
		available, checked := a[s.ID]
		if checked && !available {
			return false, true
		}
		known = known && checked
	}
	return known, known
}

// ShelvesOf returns those shelves of the item's entry that hold some of its bytes.
func ShelvesOf(item catalogue.Item) (shelves []catalogue.Shelf) {
	var start int64
	for _, s := range item.Entry.Shelves {
		if max(start, item.Offset) < min(start+s.Size, item.Offset+item.Stored()) {
			shelves = append(shelves, s)
		}
		start += s.Size
	}
	return shelves
}

// CheckAvailability asks one holder of each shelf whether it has it. The other
// holders, and the keepers of halves, are asked only about shelves that this leaves in doubt.
// A narrow endpoint asks nobody, because it needs its upload for the download itself.
func (f *Fetcher) CheckAvailability(ctx context.Context, shelves []catalogue.Shelf) Availability {
	if f.Endpoint.Narrow() {
		return Availability{}
	}
	ctx, cancel := task.WithTimeout(ctx, availabilityTimeout)
	defer cancel()
	c := &availabilityCheck{Fetcher: f, held: map[store.ID]bool{}, open: map[store.ID]int{}}
	for _, s := range shelves {
		c.held[s.ID] = f.Local != nil && f.Local.Has(s.ID)
	}
	locations, err := f.locate(ctx, shelves, true)

	brief, cancelBrief := task.WithTimeout(ctx, hedgeAfter)
	defer cancelBrief()
	c.ask(brief, shelves, c.oneHolderEach(shelves, locations))
	c.ask(ctx, shelves, c.allHolders(shelves, locations))

	result := Availability{}
	for _, s := range shelves {
		unanswered := slices.ContainsFunc(append(store.HalfAliases(s.ID, s.Size), s.ID), func(id store.ID) bool { return c.open[id] > 0 })
		if c.available(s) || err == nil && !unanswered {
			result[s.ID] = c.available(s)
		}
	}
	return result
}

type availabilityCheck struct {
	*Fetcher
	mu   sync.Mutex
	held map[store.ID]bool // shelves and halves that a keeper confirmed
	open map[store.ID]int  // the last round's questions that have no definite answer
}

// questions are the shelves and halves to ask each keeper about.
type questions map[rpc.Contact][]store.ID

// available is true for a whole copy, or for two kinds of half.
func (c *availabilityCheck) available(s catalogue.Shelf) bool {
	halves := slices.DeleteFunc(store.HalfAliases(s.ID, s.Size), func(alias store.ID) bool { return !c.held[alias] })
	return c.held[s.ID] || len(halves) >= 2
}

// oneHolderEach prefers keepers that are asked anyway, so that few are called.
func (c *availabilityCheck) oneHolderEach(shelves []catalogue.Shelf, locations Locations) questions {
	asks := questions{}
	for _, s := range shelves {
		if holders := locations.contacts(s); len(holders) > 0 && !c.available(s) {
			holder := holders[max(0, slices.IndexFunc(holders, func(h rpc.Contact) bool { return asks[h] != nil }))]
			asks[holder] = append(asks[holder], s.ID)
		}
	}
	return asks
}

func (c *availabilityCheck) allHolders(shelves []catalogue.Shelf, locations Locations) questions {
	asks := questions{}
	for _, s := range shelves {
		if c.available(s) {
			continue
		}
		for _, holder := range locations.contacts(s) {
			asks[holder] = append(asks[holder], s.ID)
		}
		for _, alias := range store.HalfAliases(s.ID, s.Size) {
			for _, k := range locations[alias.Short()] {
				asks[rpc.To(k)] = append(asks[rpc.To(k)], alias)
			}
		}
	}
	return asks
}

// ask returns when every keeper has answered or failed, or all the shelves are confirmed.
func (c *availabilityCheck) ask(ctx context.Context, shelves []catalogue.Shelf, asks questions) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clear(c.open)
	for _, ids := range asks {
		for _, id := range ids {
			c.open[id]++
		}
	}
	group := task.NewGroup(ctx)
	group.SetLimit(maxCounting)
	for keeper, ids := range asks {
		group.Try(func() error {
			c.askKeeper(ctx, keeper, ids, func(id store.ID, held bool) {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.open[id]--
				c.held[id] = c.held[id] || held
				for len(shelves) > 0 && c.available(shelves[0]) {
					shelves = shelves[1:]
				}
				if len(shelves) == 0 {
					cancel()
				}
			})
			return nil
		})
	}
	group.Wait()
}

// askKeeper reports each definite answer. A keeper that fails or stays silent
// has none of the shelves, and one that is busy gives no answer.
func (c *availabilityCheck) askKeeper(ctx context.Context, keeper rpc.Contact, ids []store.ID, report func(id store.ID, held bool)) {
	var silent error
	for batch := range slices.Chunk(ids, rpc.MaxShelves) {
		var reply rpc.HeldReply
		if silent == nil {
			call, cancel := task.WithTimeout(ctx, rpc.HandshakeTimeout)
			reply, silent = rpc.Held.Call(call, c.Endpoint, keeper, batch)
			cancel()
		}
		for i, id := range batch {
			err := silent
			// A keeper also serves halves, shelves that it is handing over, and what is sound of damaged ones, but does not confirm them.
			if err == nil && (i >= len(reply.Shelves) || !reply.Shelves[i]) {
				var manifest []byte
				if manifest, err = rpc.Manifest.Call(ctx, c.Endpoint, keeper, id); err == nil && store.Manifest(manifest).ID() == id {
					continue // it is no half, so only a fetch can tell
				}
			}
			if ctx.Err() != nil || errors.Is(err, rpc.ErrBusy) {
				return
			}
			report(id, err == nil)
		}
	}
}
