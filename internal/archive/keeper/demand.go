package keeper

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

const (
	// A holder that has to refuse a client makes extra copies of the shelf, if at least minCrowd clients
	// have asked for it within demandWindow. It makes only one for every clientsPerCopy clients, because
	// the other holders see the same clients and also make copies.
	minCrowd, clientsPerCopy = 4, 6
	demandWindow             = 15 * time.Second
	maxExtraCopies           = 24 // in one round
	// A round of copying first waits countingTime, so that more of the clients are counted. A round that
	// made no copy is followed by roundPause.
	countingTime, roundPause = 500 * time.Millisecond, 5 * time.Second
	// reservedSlots of the 16 for fetchers stay empty while a round's pieces leave, so that the copies come first.
	reservedSlots = 12
	// maxCopying shelves are copied at once, out of the maxWanted whose demand is counted.
	maxCopying, maxWanted = 2, 256
	// An invitation that was accepted is good for invitationLife. At most maxInvitations are open.
	invitationLife, maxInvitations = 10 * time.Second, 16
)

// demand is what a keeper knows of the shelves that too many clients want.
type demand struct {
	reserving atomic.Bool // a round holds reservedSlots

	mu      sync.Mutex
	wanted  map[store.ID]*crowd
	invited map[store.ID]time.Duration // until when, in node time
	due     chan store.ID              // shelves to copy
}

// crowd is the clients that asked for one shelf.
type crowd struct {
	since   time.Duration // when the count began, in node time
	clients map[identity.Key]bool
	copying bool
}

func newDemand() *demand {
	return &demand{wanted: map[store.ID]*crowd{}, invited: map[store.ID]time.Duration{}, due: make(chan store.ID, maxWanted)}
}

// count notes a client that asked for a shelf.
func (d *demand) count(now time.Duration, id store.ID, client identity.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	stale := func(_ store.ID, c *crowd) bool { return !c.copying && now-c.since > demandWindow }
	c := d.wanted[id]
	if c == nil || stale(id, c) {
		if maps.DeleteFunc(d.wanted, stale); len(d.wanted) == maxWanted {
			// A client that reads many shelves must not keep a crowd from being counted.
			maps.DeleteFunc(d.wanted, func(_ store.ID, c *crowd) bool { return len(c.clients) < minCrowd })
		}
		if len(d.wanted) == maxWanted {
			return
		}
		c = &crowd{since: now, clients: map[identity.Key]bool{}}
		d.wanted[id] = c
	}
	if len(c.clients) < clientsPerCopy*maxExtraCopies {
		c.clients[client] = true
	}
}

// overloaded queues a round of copying for a shelf that has a crowd, unless one is under way.
func (d *demand) overloaded(id store.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if c := d.wanted[id]; c != nil && !c.copying && len(c.clients) >= minCrowd {
		c.copying = true
		d.due <- id // it has room for every shelf that is counted
	}
}

// copies is how many extra copies the clients counted so far call for.
func (d *demand) copies(id store.ID) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return (len(d.wanted[id].clients) + clientsPerCopy - 1) / clientsPerCopy
}

// finish ends a round of copying. Another needs new refusals.
func (d *demand) finish(id store.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.wanted, id)
}

// invite records an invitation, unless the shelf has one or too many are open.
func (d *demand) invite(now time.Duration, id store.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.invited, func(_ store.ID, until time.Duration) bool { return until <= now })
	if _, open := d.invited[id]; open || len(d.invited) == maxInvitations {
		return false
	}
	d.invited[id] = now + invitationLife
	return true
}

func (d *demand) isInvited(now time.Duration, id store.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return now < d.invited[id]
}

// referElsewhere counts a client that was refused a piece, and picks other holders for it to try.
func (k *server) referElsewhere(from rpc.Contact, ref rpc.PieceRef) (contacts []rpc.Contact) {
	if k.store.Has(ref.Shelf) {
		k.demand.count(k.Now(), ref.Shelf, from.Key)
		k.demand.overloaded(ref.Shelf)
	}
	others := k.otherHolders(ref.Shelf)
	for _, other := range task.Sample(k.Env, others, rpc.MaxReferrals) {
		contacts = append(contacts, rpc.To(other))
	}
	return contacts
}

// meetDemand copies the shelves that are in demand to more keepers. The copies
// are ordinary ones: a keeper that needs their room gives them up as surplus.
func (k *Keeper) meetDemand(ctx context.Context) {
	rounds := task.NewGroup(ctx)
	rounds.SetLimit(maxCopying)
	defer rounds.Wait()
	for {
		id, ok := task.Recv(ctx, k.demand.due)
		if !ok {
			return
		}
		rounds.Go(func() {
			defer k.demand.finish(id)
			task.Sleep(ctx, countingTime)
			if k.addCopies(ctx, id) == 0 {
				task.Sleep(ctx, roundPause)
			}
		})
	}
}

// addCopies runs one round for a shelf, and returns the number of new holders.
func (k *Keeper) addCopies(ctx context.Context, id store.ID) int {
	s, ok := k.viewShelf(id)
	if !ok {
		return 0
	}
	want := k.demand.copies(id)
	candidates := placement.Only(s.present, func(other *placement.Keeper) bool {
		return hasSpareRoom(other.Quota, other.Free, s.listed.Size) && !slices.Contains(s.others, other)
	})
	// Only a few are asked, because most may have a copy that gossip has not shown yet.
	for s.present = nil; len(s.present) < 2*want; {
		taker := k.uploader.Choose(candidates, s.present, s.listed.Size)
		if taker == nil {
			break
		}
		s.present = append(s.present, taker)
	}

	tasks := task.NewGroup(ctx)
	defer tasks.Wait()
	sending, sent := context.WithCancel(ctx)
	defer sent()
	return len(k.copyTo(ctx, s, upload.Upload{
		Want: want, Avoid: slices.Concat(s.me, s.others),
		Prepare: func(ctx context.Context, to *placement.Keeper) error { return k.invite(ctx, s, to) },
		Begun: func(*placement.Keeper) {
			tasks.Go(func() { k.demand.reserveSlots(sending, k.Mux) })
		},
		Progress: func(bytes int64) {
			if bytes == s.listed.Size {
				sent()
			}
		},
	}))
}

// reserveSlots withholds reservedSlots from fetchers until ctx ends, unless another round already does.
func (d *demand) reserveSlots(ctx context.Context, mux *rpc.Mux) {
	if d.reserving.CompareAndSwap(false, true) {
		defer d.reserving.Store(false)
		rpc.Get.Reserve(ctx, mux, reservedSlots)
	}
}

// invite gives another keeper a shelf's entry, and asks it to take an extra copy.
func (k *Keeper) invite(ctx context.Context, s shelfView, to *placement.Keeper) error {
	if err := k.entrySender(s.signed)(ctx, to); err != nil {
		return err
	}
	reply, err := rpc.Invite.Call(ctx, k.Endpoint, rpc.To(to), s.id)
	if err == nil && reply.Held {
		k.Hint(to.Key, s.id)
		return rpc.ErrBusy // so that it is passed over only briefly
	}
	return err
}

// hasSpareRoom reports whether a keeper that took an extra copy would still have
// twice the free room at which it starts to give up surplus. That room is for new items.
func hasSpareRoom(quota, free, size int64) bool {
	return !placement.Crowded(&placement.Keeper{Quota: quota, Free: (free - store.FileBytes(size)) / 2})
}

func (k *server) answerInvite(_ context.Context, from rpc.Contact, id store.ID) (rpc.InviteReply, error) {
	s, listed := k.viewShelf(id)
	_, free := k.store.Usage()
	switch {
	case !listed || k.Roster.Record(from.Key) == nil:
		return rpc.InviteReply{}, rpc.ErrRefused
	case k.store.Has(id):
		return rpc.InviteReply{Held: true}, nil
	case k.accepting() != nil || !hasSpareRoom(k.pledge.Quota.Load(), free, s.listed.Size):
		return rpc.InviteReply{}, store.ErrFull
	case !k.demand.invite(k.Now(), id):
		return rpc.InviteReply{}, rpc.ErrBusy
	}
	return rpc.InviteReply{}, nil
}
