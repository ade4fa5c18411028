package keeper

import (
	"context"
	"errors"
	"net/netip"
	"slices"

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
	callers  int  // how many there were, if it is a guess
}

// judgeRouter finds out whether the router in front of an address that has passed the test of reach may still keep strangers out.
// by is the peer that made that test.
func (k *Keeper) judgeRouter(ctx context.Context, own netip.AddrPort, by rpc.Contact) routerVerdict {
	me := placement.Keeper{Addr: own, Machine: k.Machine}
	if k.Endpoint.Socket.Port() == 0 || !k.Network.Counts(own) || k.Policy(false).BesideOrigin(&me) || k.self.provenAt(k.Node, own) {
		return routerVerdict{} // there is no router, or its kind makes no difference
	}
	callers := k.callersFromOutside(own.Addr(), by)
	for i, caller := range callers {
		filters, err := k.tryRouter(ctx, own, caller, slices.Delete(slices.Clone(callers), i, i+1))
		switch {
		case errors.Is(err, errNoSecondCaller): // a record that lacks the mark may be an earlier release's, which made no test
			return routerVerdict{filtered: k.self.routerPassedAt != own, guessed: true, callers: len(callers)}
		case err != nil:
			k.Log.Debug("the router could not be tried", "peer", caller.Key, "err", err)
		case filters:
			k.self.routerPassedAt = netip.AddrPort{}
			return routerVerdict{filtered: true}
		default:
			k.self.routerPassedAt = own
			return routerVerdict{}
		}
	}
	return routerVerdict{filtered: k.lastFiltered(own), guessed: true, callers: len(callers)}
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
func (k *Keeper) tryRouter(ctx context.Context, own netip.AddrPort, caller rpc.Contact, others []rpc.Contact) (filters bool, err error) {
	used, closeUsed, err := k.listenOnSparePort(ctx)
	if err != nil {
		return false, err
	}
	defer closeUsed()
	back, err := k.calledBack(ctx, used, own, caller, 0)
	if err != nil || !back.Reached {
		return false, err // writing to the caller opens nothing, so the keeper's own port was opened for everybody
	}
	noVerdict := errNoSecondCaller
	for _, other := range others {
		if second, err := k.calledBack(ctx, k.Endpoint, own, other, back.Observed.Port()); err == nil && second.Reached {
			return false, nil // the router is a full cone, or there is none
		} else if err == nil {
			noVerdict = nil
			break
		}
	}
	unused, closeUnused, err := k.listenOnSparePort(ctx)
	if err != nil {
		return false, err
	}
	defer closeUnused()
	if unasked, err := k.calledBack(ctx, k.Endpoint, own, caller, unused.Socket.Port()); err != nil || unasked.Reached {
		return false, err // nothing filters
	}
	return true, noVerdict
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
