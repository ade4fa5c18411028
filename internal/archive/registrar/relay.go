package registrar

import (
	"context"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// relay lets a large batch of entries cross the origin's uplink only once. A holder needs the whole log up
// to its entry, and with thousands of small files that is megabytes which gossip has not spread yet. So
// the origin sends new entries to one keeper, and tells the others to get them from there.
type relay struct {
	turn chan struct{} // held while new entries are being sent

	mu    sync.Mutex
	ahead rpc.Contact        // the keeper that has most of the log
	next  catalogue.Position // the first entry that it may lack
}

func (y *relay) replicated(k rpc.Contact, at catalogue.Position) {
	y.mu.Lock()
	defer y.mu.Unlock()
	// Among keepers that are equally far, take the latest, which shares the work among them.
	if at.Index++; at.Run != y.next.Run || at.Index >= y.next.Index {
		y.ahead, y.next = k, at
	}
}

// lead returns the keeper that has most of a run's log, and how many entries.
func (y *relay) lead(run uint64) (rpc.Contact, uint32) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if run != y.next.Run {
		return rpc.Contact{}, 0
	}
	return y.ahead, y.next.Index
}

// unsent reports whether more than a few bytes, up to an entry, are on no keeper yet.
func (r *Registrar) unsent(last catalogue.Position) bool {
	_, sent := r.relay.lead(last.Run)
	size := 0
	r.Catalogue.Read(catalogue.Position{Run: last.Run, Index: sent}, func(s catalogue.Signed) bool {
		if s.Position().Index > last.Index {
			return false
		}
		size += len(s)
		return size <= membership.SmallBatchBytes
	})
	return size > membership.SmallBatchBytes
}

// replicateEntry sends an entry to the holders of all its shelves, once to
// each keeper. It returns, for each shelf, the holders that now have it durably.
func (r *Registrar) replicateEntry(ctx context.Context, holders [][]*placement.Keeper, entry catalogue.Signed) [][]*placement.Keeper {
	var keepers []*placement.Keeper
	hasEntry := map[rpc.Contact]bool{}
	for _, k := range slices.Concat(holders...) {
		if _, seen := hasEntry[rpc.To(k)]; !seen {
			keepers, hasEntry[rpc.To(k)] = append(keepers, k), false
		}
	}
	for _, k := range r.sendEntry(ctx, keepers, entry) {
		hasEntry[rpc.To(k)] = true
	}
	counted := make([][]*placement.Keeper, len(holders))
	for i := range holders {
		counted[i] = placement.Only(holders[i], func(k *placement.Keeper) bool { return hasEntry[rpc.To(k)] })
	}
	return counted
}

// sendEntry returns those of the keepers on which the entry is now durable.
func (r *Registrar) sendEntry(ctx context.Context, keepers []*placement.Keeper, entry catalogue.Signed) []*placement.Keeper {
	at := entry.Position()
	send := func(to rpc.Contact) error {
		return r.Replicate(ctx, to, entry, membership.ReplicationPath{Small: r.ackEndpoint, Ahead: func(has uint32) *rpc.Contact {
			if lead, count := r.relay.lead(at.Run); count > has {
				return &lead
			}
			return nil
		}})
	}
	if r.unsent(at) {
		if !task.Send(ctx, r.relay.turn, struct{}{}) {
			return nil
		}
		// The keeper that is ahead needs no catching up, so it is the quickest.
		lead, count := r.relay.lead(at.Run)
		for _, to := range []rpc.Contact{lead, rpc.To(keepers[0])}[1-min(count, 1):] {
			if r.unsent(at) && send(to) == nil {
				r.relay.replicated(to, at)
			}
		}
		<-r.relay.turn
	}
	group := task.NewGroup(ctx)
	group.SetLimit(maxAsking)
	for i, k := range keepers {
		group.Go(func() {
			if send(rpc.To(k)) == nil {
				r.relay.replicated(rpc.To(k), at)
			} else {
				keepers[i] = nil
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(keepers, func(k *placement.Keeper) bool { return k == nil })
}
