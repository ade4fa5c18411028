package keeper

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/place"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/seal"
	"umbra/internal/archive/shelf"
	"umbra/internal/archive/spread"
	"umbra/internal/archive/task"
)

const (
	// A holder makes one extra copy of a shelf for each clientsPerCopy clients that
	// it turned away within demandWindow, and at most maxExtraCopies in one round.
	clientsPerCopy, maxExtraCopies = 3, 8
	demandWindow                   = 5 * time.Second
	// maxSpreading shelves are copied at once, out of the maxWanted whose demand is counted.
	maxSpreading, maxWanted = 2, 256
	// An invitation that was accepted is good for invitationLife. At most maxInvitations are open.
	invitationLife, maxInvitations = 10 * time.Second, 16
	// busyPatience is how long a keeper's own fetch waits for busy holders. Its job is then tried again later.
	busyPatience = time.Minute
)

// demand is what a keeper knows of the shelves that too many clients want.
type demand struct {
	mu      sync.Mutex
	wanted  map[shelf.ID]*crowd
	invited map[shelf.ID]time.Duration // until when, in node time
	due     chan shelf.ID              // shelves to copy
}

// crowd is the clients that were turned away from one shelf.
type crowd struct {
	since     time.Duration // when the count began, in node time
	clients   map[seal.Key]bool
	spreading bool
}

func newDemand() *demand {
	return &demand{wanted: map[shelf.ID]*crowd{}, invited: map[shelf.ID]time.Duration{}, due: make(chan shelf.ID, maxWanted)}
}

// count notes a client that was turned away, and reports whether the shelf
// should now be copied. If so, the caller must call finish afterwards.
func (d *demand) count(now time.Duration, id shelf.ID, client seal.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.wanted, func(_ shelf.ID, c *crowd) bool { return !c.spreading && now-c.since > demandWindow })
	c := d.wanted[id]
	if c == nil {
		if len(d.wanted) == maxWanted {
			return false
		}
		c = &crowd{since: now, clients: map[seal.Key]bool{}}
		d.wanted[id] = c
	}
	if len(c.clients) < clientsPerCopy*maxExtraCopies {
		c.clients[client] = true
	}
	if c.spreading || len(c.clients) < clientsPerCopy {
		return false
	}
	c.spreading = true
	return true
}

// copies is how many extra copies the clients counted so far call for.
func (d *demand) copies(id shelf.ID) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.wanted[id].clients) / clientsPerCopy
}

// finish ends a round of copying. Another needs new refusals.
func (d *demand) finish(id shelf.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.wanted, id)
}

// invite records an invitation, unless the shelf has one or too many are open.
func (d *demand) invite(now time.Duration, id shelf.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.invited, func(_ shelf.ID, until time.Duration) bool { return until <= now })
	if _, open := d.invited[id]; open || len(d.invited) == maxInvitations {
		return false
	}
	d.invited[id] = now + invitationLife
	return true
}

func (d *demand) isInvited(now time.Duration, id shelf.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return now < d.invited[id]
}

// turnAway counts a client that got no slot for a piece, and draws other holders for it to try.
func (k *Keeper) turnAway(from rpc.Contact, ref rpc.PieceRef) (contacts []rpc.Contact) {
	if k.store.Has(ref.Shelf) && k.demand.count(k.Now(), ref.Shelf, from.Key) {
		k.demand.due <- ref.Shelf // it has room for every shelf that is counted
	}
	_, holders := k.View([]shelf.Short{ref.Shelf.Short()})
	policy := k.Policy(false)
	others := place.Only(holders[0], func(other *place.Keeper) bool { return other.Key != k.Self && policy.Present(other) })
	for _, other := range k.drawFrom(others, rpc.MaxReferrals) {
		contacts = append(contacts, rpc.To(other))
	}
	return contacts
}

// drawFrom shuffles the keepers, and returns at most so many.
func (k *Keeper) drawFrom(keepers []*place.Keeper, count int) []*place.Keeper {
	k.Env.Rand().Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	return keepers[:min(len(keepers), count)]
}

// meetDemand copies the shelves that are in demand to more keepers. The copies
// are ordinary ones: a keeper that needs their room gives them up as surplus.
func (k *Keeper) meetDemand(ctx context.Context) {
	rounds := task.NewGroup(ctx)
	rounds.SetLimit(maxSpreading)
	defer rounds.Wait()
	for {
		id, ok := task.Recv(ctx, k.demand.due)
		if !ok {
			return
		}
		rounds.Go(func() {
			defer k.demand.finish(id)
			task.Sleep(ctx, demandWindow/10) // a crowd's first refusals do not show its size
			if k.addCopies(ctx, id) == 0 {
				task.Sleep(ctx, demandWindow)
			}
		})
	}
}

// addCopies runs one round for a shelf, and returns the number of new holders.
func (k *Keeper) addCopies(ctx context.Context, id shelf.ID) int {
	s, ok := k.look(id)
	if !ok {
		return 0
	}
	want := k.demand.copies(id)
	// Only a few are asked, because most may have a copy that gossip has not shown yet.
	takers := place.Only(s.present, func(other *place.Keeper) bool {
		return hasSpareRoom(other.Quota, other.Free, s.listed.Size) && !slices.Contains(s.others, other)
	})
	s.present = k.drawFrom(takers, 3*want)
	return len(k.copyTo(ctx, s, spread.Job{Want: want, Avoid: slices.Concat(s.me, s.others), Prepare: func(ctx context.Context, to *place.Keeper) error {
		if err := k.lodger(s.signed)(ctx, to); err != nil {
			return err
		}
		reply, err := rpc.Invite.Call(ctx, k.Endpoint, rpc.To(to), id)
		if err == nil && reply.Held {
			k.Hint(to.Key, id)
			return rpc.ErrBusy
		}
		return err
	}}))
}

// hasSpareRoom reports whether a keeper that took an extra copy would still have
// twice the free room at which it starts to give up surplus. That room is for new items.
func hasSpareRoom(quota, free, size int64) bool {
	return !place.Crowded(&place.Keeper{Quota: quota, Free: (free - shelf.FileBytes(size)) / 2})
}

func (k *Keeper) answerInvite(_ context.Context, from rpc.Contact, id shelf.ID) (rpc.Invited, error) {
	s, listed := k.look(id)
	_, free := k.store.Usage()
	switch {
	case !listed || k.Roster.Record(from.Key) == nil:
		return rpc.Invited{}, rpc.ErrRefused
	case k.store.Has(id):
		return rpc.Invited{Held: true}, nil
	case k.accepting() != nil || !hasSpareRoom(k.pledge.Quota.Load(), free, s.listed.Size):
		return rpc.Invited{}, shelf.ErrFull
	case !k.demand.invite(k.Now(), id):
		return rpc.Invited{}, rpc.ErrBusy
	}
	return rpc.Invited{}, nil
}
