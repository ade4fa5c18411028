package keeper

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

// Some routers let in every port of an address that the keeper has written to, and nobody else. The test of reach passes there,
// since the keeper has written to all who could make it. So the keeper tries its router with spare ports, which have written to one peer or to none.

// busyTicks is how long a peer is asked again if it has too many tests in hand.
const busyTicks = 3

// routerVerdict is zero for a router that lets strangers in.
type routerVerdict struct {
	filtered bool
	guessed  bool // no peer could tell, so it is soon tried again
	callers  int  // how many there were, if it is a guess and any of them answered
}

// judgeRouter finds out whether the router in front of an address that has passed the test of reach may still keep strangers out.
// by is the peer that made that test.
func (k *Keeper) judgeRouter(ctx context.Context, own netip.AddrPort, by rpc.Contact) routerVerdict {
	me := placement.Keeper{Addr: own, Machine: k.Machine}
	if k.Endpoint.Socket.Port() == 0 || !k.Network.Counts(own) || k.Policy(false).BesideOrigin(&me) || k.self.provenAt(k.Node, own) {
		return routerVerdict{} // there is no router, or its kind makes no difference
	}
	callers := k.callersFromOutside(own.Addr(), by)
	filters, err := firstVerdict(ctx, k.hedgeDelay(), callers, func(ctx context.Context, caller rpc.Contact, answered func()) (bool, error) {
		filters, err := k.tryRouter(ctx, own, caller, slices.DeleteFunc(slices.Clone(callers), func(c rpc.Contact) bool { return c == caller }), answered)
		if err != nil && ctx.Err() == nil {
			k.Log.Debug("the router could not be tried", "peer", caller.Key, "err", err)
		}
		return filters, err
	})
	switch {
	case errors.Is(err, errNoSecondCaller): // a record that lacks the mark may be an earlier release's, which made no test
		return routerVerdict{filtered: k.self.routerPassedAt != own, guessed: true, callers: len(callers)}
	case errors.Is(err, rpc.ErrUnreachable): // none of them counts, so it asks again at once
		return routerVerdict{filtered: k.lastFiltered(own), guessed: true}
	case err != nil:
		return routerVerdict{filtered: k.lastFiltered(own), guessed: true, callers: len(callers)}
	case filters:
		k.self.routerPassedAt = netip.AddrPort{}
		return routerVerdict{filtered: true}
	}
	k.self.routerPassedAt = own
	return routerVerdict{}
}

// firstVerdict tries the router with whichever caller answers. A try takes seconds behind a router that filters, so
// the next caller is held back while one that has called answered is at work. The error is ErrUnreachable if all were silent.
func firstVerdict(ctx context.Context, delay time.Duration, callers []rpc.Contact,
	try func(ctx context.Context, caller rpc.Contact, answered func()) (filters bool, err error)) (filters bool, err error) {
	var mu sync.Mutex
	var atWork int
	var decided bool
	held := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return atWork > 0
	}
	err = rpc.ErrUnreachable
	task.Hedge(ctx, delay, callers, func(ctx context.Context, caller rpc.Contact) bool {
		for held() && task.Sleep(ctx, delay) {
		}
		if ctx.Err() != nil {
			return false
		}
		working := 0
		found, failure := try(ctx, caller, func() {
			mu.Lock()
			defer mu.Unlock()
			atWork, working = atWork+1, 1
		})
		mu.Lock()
		defer mu.Unlock()
		if !decided && !errors.Is(failure, rpc.ErrUnreachable) {
			filters, err, decided = found, failure, failure == nil || errors.Is(failure, errNoSecondCaller)
		}
		if !decided {
			atWork -= working
		}
		return decided
	})
	return filters, err
}

// lastFiltered is the answer that stands until an address's router has been tried. A new address is not trusted.
func (k *Keeper) lastFiltered(own netip.AddrPort) bool {
	last := k.Roster.Record(k.Self)
	return last == nil || last.Addr != own || !last.Open || last.Filtered
}

// filtered reports whether the keeper's record says that it is none of the copies. It then takes nothing and confirms nothing, and still serves.
func (k *Keeper) filtered() bool {
	own := k.Roster.Record(k.Self)
	return own != nil && own.Filtered
}

// callersFromOutside returns a few peers that reach an address through its router, each at an address of its own.
// The origins count as one, since any of their servers may make the call for them.
func (k *Keeper) callersFromOutside(own netip.Addr, first rpc.Contact) (callers []rpc.Contact) {
	peers := append([]rpc.Contact{first}, k.Network.Origins()...)
	present, _ := k.View(nil)
	task.Shuffle(k.Env, present)
	for _, p := range present {
		if p.Key != k.Self {
			peers = append(peers, rpc.To(p), rpc.Contact{Key: p.Key, Addr: p.OtherAddr})
		}
	}
	for _, peer := range peers {
		addr := peer.Addr.Addr()
		known := slices.ContainsFunc(callers, func(c rpc.Contact) bool { return c.Addr.Addr() == addr || c.Key == peer.Key })
		if len(callers) <= proberCount && peer.Addr.Port() != 0 && addr.Is4() == own.Is4() && !placement.SameNetwork(addr, own) && !known &&
			k.Endpoint.HasRoute(peer.Addr) { // a spare port knows no NAT64, and its failure would pass for a firewall's
			callers = append(callers, peer)
		}
	}
	return callers
}

var (
	errNoSecondCaller = errors.New("no peer at another address can call")
	errCannotCall     = errors.New("the peer's calls do not reach the keeper's own port either")
)

// tryRouter reports whether the router lets in a caller that a port has written to, and keeps out the others.
// It calls answered once the caller has shown that it is up.
func (k *Keeper) tryRouter(ctx context.Context, own netip.AddrPort, caller rpc.Contact, others []rpc.Contact, answered func()) (filters bool, err error) {
	used, closeUsed, err := k.listenOnSparePort(ctx)
	if err != nil {
		return false, err
	}
	defer closeUsed()
	back, err := k.calledBack(ctx, used, own, caller, 0)
	if err != nil || !back.Reached {
		return false, err // writing to the caller opens nothing, so the keeper's own port was opened for everybody
	}
	answered()
	unused, closeUnused, err := k.listenOnSparePort(ctx)
	if err != nil {
		return false, err
	}
	defer closeUnused()

	// If another peer reaches the used port, the router is a full cone. If the caller reaches the unused one, nothing filters.
	var mu sync.Mutex
	var reached, otherKeptOut bool
	task.Hedge(ctx, k.hedgeDelay(), append(others, caller), func(ctx context.Context, peer rpc.Contact) bool {
		port := back.Observed.Port()
		if peer == caller {
			port = unused.Socket.Port()
		}
		reply, failure := k.calledBack(ctx, k.Endpoint, own, peer, port)
		mu.Lock()
		defer mu.Unlock()
		if reached = reached || failure == nil && reply.Reached; peer == caller {
			err = failure
		} else if failure == nil {
			otherKeptOut = true
		}
		return reached
	})
	switch err = cmp.Or(ctx.Err(), err); {
	case reached:
		return false, nil
	case err != nil:
		return false, err
	case !otherKeptOut:
		return true, errNoSecondCaller
	}
	return true, nil
}

// calledBack has a peer call a port of this keeper, or the one that it is asked from if that is zero.
// A failure shows something only if that peer then reaches the keeper's own port: its firewall or the line may be at fault.
func (k *Keeper) calledBack(ctx context.Context, from *rpc.Endpoint, own netip.AddrPort, caller rpc.Contact, port uint16) (rpc.ProbeReply, error) {
	reply, err := rpc.Probe.CallWhenFree(ctx, from, caller, port, k.Ticks(busyTicks)+2*rpc.HandshakeTimeout)
	spareIsShut := from != k.Endpoint && errors.Is(err, rpc.ErrUnreachable) // a firewall may let only the keeper's own port talk
	if reply.Reached || err != nil && !spareIsShut {
		return reply, err
	}
	check, err := rpc.Probe.CallWhenFree(ctx, k.Endpoint, caller, own.Port(), k.Ticks(busyTicks)+2*rpc.HandshakeTimeout)
	if err == nil && (!check.Reached || check.Observed != own) {
		err = errCannotCall
	}
	return reply, err
}

// listenOnSparePort returns an endpoint that answers only a test of reach, and the function that closes it.
func (k *Keeper) listenOnSparePort(ctx context.Context) (*rpc.Endpoint, func(), error) {
	spare, closeSpare, err := k.Endpoint.OnNewPort(0)
	if err != nil {
		return nil, nil, err
	}
	mux := rpc.NewMux()
	rpc.Held.Handle(mux, func(context.Context, rpc.Contact, []store.ID) (rpc.HeldReply, error) { return rpc.HeldReply{}, nil })
	serve, err := spare.Listen(mux, rpc.NewConnectionRate(connectionsPerSec, 2*connectionsPerSec))
	if err != nil {
		closeSpare()
		return nil, nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	serving := task.NewGroup(ctx)
	serving.Go(func() { serve(ctx) })
	return spare, func() {
		stop()
		serving.Wait()
		closeSpare()
	}, nil
}
