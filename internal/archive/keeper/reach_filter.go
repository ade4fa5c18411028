package keeper

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
)

// Some routers let in every port of an address that was written to, and nothing else. A probe passes through
// those, and a fetcher does not. A keeper writes to all the others, so it has no stranger to ask, and makes one:
//
//  1. It opens a spare port, and writes from there to one host. If that host gets in and another does not, the router is of this kind.
//  2. Its own port may be forwarded all the same. So it writes nothing to that other host until the router has
//     forgotten it, and then asks it, from a spare port, to call.

// forgetTicks is the five minutes for which a router may remember an address, after the others have had time to stop calling.
const forgetTicks = 100 + membership.SettleTicks

// filterTest belongs to the task that tests reachability.
type filterTest struct {
	addr     netip.AddrPort // which the rest is about
	passed   bool
	filters  bool          // step 1 has found such a router
	stranger rpc.Contact   // of step 2
	since    time.Duration // in node time
}

// witnesses returns a keeper, and another peer at another address. Neither is behind this keeper's router, and
// the first is not at an origin's address. The second is the observer if it can be, since that has just answered.
func (k *Keeper) witnesses(own netip.Addr, observer rpc.Contact) (stranger, known rpc.Contact, found bool) {
	unfit := func(c rpc.Contact) bool { return c.Addr.Addr() == own || c.Addr.Addr().Is4() != own.Is4() }
	keepers := slices.DeleteFunc(k.others(rpc.MaxKeepers), unfit)
	origins := slices.DeleteFunc(slices.Clone(k.Network.Origins()), unfit)
	for _, stranger := range keepers {
		same := func(c rpc.Contact) bool { return c.Addr.Addr() == stranger.Addr.Addr() }
		others := slices.DeleteFunc(slices.Concat([]rpc.Contact{observer}, keepers, origins), func(c rpc.Contact) bool { return same(c) || unfit(c) })
		if len(others) > 0 && !slices.ContainsFunc(origins, same) {
			return stranger, others[0], true
		}
	}
	return stranger, known, false
}

// admitsStrangers is for an address that a probe has reached. If sure is false, it is worth asking again soon.
// A keeper with no two witnesses gets the benefit of the doubt: until it has them, nothing is archived.
func (k *Keeper) admitsStrangers(ctx context.Context, t *filterTest, addr netip.AddrPort, observer rpc.Contact) (admits, sure bool) {
	if t.addr != addr {
		*t = filterTest{addr: addr}
		k.Shun(netip.Addr{})
	}
	if t.passed || k.Socket.Port() == 0 {
		return true, true
	}
	stranger, known, found := k.witnesses(addr.Addr(), observer)
	if !t.filters {
		if !found {
			return true, false
		}
		// Any one probe can be lost, so the finding must repeat.
		for range 2 {
			knownGetsIn, strangerGetsIn, err := k.trySparePort(ctx, known, stranger)
			if err != nil || !knownGetsIn || strangerGetsIn {
				t.passed = err == nil
				return true, t.passed
			}
			if again, other, found := k.witnesses(addr.Addr(), observer); found {
				stranger, known = again, other
			}
		}
		t.filters = true
	} else if found {
		_, t.passed, _ = k.trySparePort(ctx, known, stranger) // a longer fault may have caused the finding
	}
	if k.released() { // it needs every host for its hand-over
		t.stranger = rpc.Contact{}
	} else if present := k.others(rpc.MaxKeepers); !slices.Contains(present, t.stranger) {
		t.stranger, t.since = stranger, k.Now()
	} else if !t.passed && k.Now()-t.since >= forgetTicks*k.Tick {
		k.onSparePort(ctx, func(spare *rpc.Endpoint) error {
			reply, err := rpc.Probe.Call(ctx, spare, t.stranger, addr.Port())
			t.passed = err == nil && reply.Reached && reply.Observed == addr
			return err
		})
	}
	if t.passed {
		t.stranger = rpc.Contact{}
	}
	k.Shun(t.stranger.Addr.Addr())
	return t.passed, t.passed
}

// trySparePort is step 1. If not even the known host gets in, the router is stricter, and so the keeper's own port must be forwarded.
func (k *Keeper) trySparePort(ctx context.Context, known, stranger rpc.Contact) (knownGetsIn, strangerGetsIn bool, err error) {
	err = k.onSparePort(ctx, func(spare *rpc.Endpoint) error {
		first, err := rpc.Probe.Call(ctx, spare, known, 0)
		if knownGetsIn = err == nil && first.Reached; !knownGetsIn {
			return err
		}
		return k.onSparePort(ctx, func(asking *rpc.Endpoint) error {
			second, err := rpc.Probe.Call(ctx, asking, stranger, first.Observed.Port())
			strangerGetsIn = err == nil && second.Reached
			return err
		})
	})
	return knownGetsIn, strangerGetsIn, err
}

// onSparePort gives use an endpoint that answers probes, and may call a host that is shunned.
func (k *Keeper) onSparePort(ctx context.Context, use func(*rpc.Endpoint) error) error {
	spare, closeSpare, err := k.Endpoint.OnNewPort(0)
	if err != nil {
		return err
	}
	defer closeSpare()
	spare.Allowed = k.Network.Allowed
	mux := rpc.NewMux()
	rpc.Held.Handle(mux, func(context.Context, rpc.Contact, []store.ID) (rpc.HeldReply, error) { return rpc.HeldReply{}, nil })
	serve, err := spare.Listen(mux, unit.NewLimiter(connectionsPerSec, connectionsPerSec))
	if err != nil {
		return err
	}
	serving := task.NewGroup(ctx)
	defer serving.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	serving.Go(func() { serve(ctx) })
	return use(spare)
}
