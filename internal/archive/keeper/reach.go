package keeper

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// A keeper has its own test of reachability beside the one in package nat. That one shows that a
// stranger's datagram arrives. This one shows that a stranger can open a QUIC connection and get
// an answer, which is what a fetcher needs, and it works for a keeper that is not watching.

// testReachability learns the keeper's address and whether strangers can reach it, at
// the start, whenever a peer sees another address, and now and then.
func (k *Keeper) testReachability(ctx context.Context) {
	var due time.Duration
	seen := map[bool]netip.AddrPort{} // by whether it is IPv4
	if last := k.Roster.Record(k.Self); last != nil {
		seen[last.Addr.Addr().Is4()] = last.Addr // it may have moved while it was off
	}
	for pause := k.Tick / 60; task.Sleep(ctx, pause); pause = min(2*pause, k.Tick/3) {
		observed := k.Gossip.Observed()
		// A keeper with both kinds of address is seen at either, which is no move.
		if observed == nil || k.Now() < due && observed.Addr == seen[observed.Addr.Addr().Is4()] {
			continue
		}
		before := seen[observed.Addr.Addr().Is4()]
		verdict, by, ok := k.probe(ctx, observed.By, before.IsValid() && before != observed.Addr)
		if !ok {
			k.Sleep(ctx, 0.5)
			continue
		}
		other, otherBy, crowded := k.otherAddr(ctx, verdict.Observed.Addr())
		if !verdict.Reached && other.Port() != 0 && otherBy.Addr.IsValid() { // it is open only in the other family, as on a DS-Lite line
			verdict, by, other = rpc.ProbeReply{Observed: other, Reached: true}, otherBy, netip.AddrPortFrom(verdict.Observed.Addr(), 0)
		}
		var router routerVerdict
		var announced bool
		if verdict.Reached {
			router, announced = k.tryRouterWhileServing(ctx, verdict, other, by)
		}
		changed := k.self.noteReach(verdict, other, router.filtered) || announced
		if seen[observed.Addr.Addr().Is4()], due = observed.Addr, k.Now()+retryTicks*k.Tick; verdict.Reached && !crowded && router == (routerVerdict{}) {
			due = k.Now() + retestTicks*k.Tick
		}
		if changed {
			k.announceNow(ctx)
		}
		if router.guessed {
			k.awaitRetry(ctx, func() bool {
				now := k.Gossip.Observed().Addr
				moved := changed && now != seen[now.Addr().Is4()]
				return moved || len(k.callersFromOutside(verdict.Observed.Addr(), by)) > router.callers
			})
			due = 0
		} else if !changed {
			k.Sleep(ctx, retryTicks) // peers that disagree on the address must not keep it testing
		}
	}
}

// awaitRetry waits for retryTicks, or until there is a reason to test sooner.
func (k *Keeper) awaitRetry(ctx context.Context, sooner func() bool) {
	for until := k.Now() + retryTicks*k.Tick; k.Now() < until && task.Sleep(ctx, k.Tick/3); {
		if sooner() {
			return
		}
	}
}

// tryRouterWhileServing is judgeRouter, which can take some seconds. A keeper that others already know
// announces itself meanwhile, so that fetchers find it if it has moved.
func (k *Keeper) tryRouterWhileServing(ctx context.Context, verdict rpc.ProbeReply, other netip.AddrPort, by rpc.Contact) (router routerVerdict, announced bool) {
	if k.Roster.Record(k.Self) == nil || k.Endpoint.Socket.Port() == 0 {
		return k.judgeRouter(ctx, verdict.Observed, by), false
	}
	trying, tried := context.WithCancel(ctx)
	meanwhile := task.NewGroup(ctx)
	meanwhile.Go(func() {
		if announced = task.Sleep(trying, k.hedgeDelay()) && k.self.noteReach(verdict, other, k.lastFiltered(verdict.Observed)); announced {
			k.announceNow(trying)
		}
	})
	router = k.judgeRouter(ctx, verdict.Observed, by)
	tried()
	meanwhile.Wait()
	return router, announced
}

// probe asks other peers to connect to this keeper. One success is enough, and IPv4 is preferred because
// not every fetcher has IPv6. The roster's addresses may all be out of date, so the observer, which has
// just answered, is asked too. It is asked first if it saw this keeper's address change, and otherwise
// only if nobody else has answered.
func (k *Keeper) probe(ctx context.Context, observer rpc.Contact, moved bool) (verdict rpc.ProbeReply, by rpc.Contact, answered bool) {
	probers := k.others(proberCount)
	if len(probers) < proberCount {
		probers = append(probers, k.Network.Origins()...)
	}
	if moved {
		probers = slices.DeleteFunc(probers, func(c rpc.Contact) bool { return c.Key == observer.Key })
		probers = slices.Insert(probers, 0, observer)
	}
	lastResort := !slices.Contains(probers, observer)
	if lastResort {
		probers = append(probers, observer)
	}
	var mu sync.Mutex
	task.Hedge(ctx, k.hedgeDelay(), probers, func(ctx context.Context, prober rpc.Contact) bool {
		mu.Lock()
		needless := verdict.Reached && !prober.Addr.Addr().Is4() || answered && lastResort && prober == observer
		mu.Unlock()
		if needless {
			return false
		}
		reply, err := probeBothPorts(k.Endpoint.Socket.Port(), func(port uint16) (rpc.ProbeReply, error) {
			return rpc.Probe.Call(ctx, k.Endpoint, prober, port)
		})
		if err != nil || !k.mayBeAt(reply.Observed) {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		if !verdict.Reached || reply.Reached && !verdict.Observed.Addr().Is4() {
			verdict, by, answered = reply, prober, true
		}
		return verdict.Reached && verdict.Observed.Addr().Is4()
	})
	return verdict, by, answered
}

// otherAddr asks peers where they see this keeper in the address family that it is not known by, and whether it is open there.
// by is the one that answered. If none does, it gives the last record's, unless the keeper has moved. crowded says that none did because they were busy.
func (k *Keeper) otherAddr(ctx context.Context, known netip.Addr) (other netip.AddrPort, by rpc.Contact, crowded bool) {
	if last := k.Roster.Record(k.Self); last != nil && (last.Addr.Addr() == known || last.OtherAddr.Addr() == known) {
		other = last.InOtherFamily(known)
	}
	peers := k.Network.Origins()
	present, _ := k.View(nil)
	for _, p := range present {
		if p.Key != k.Self && p.Open {
			peers = append(peers, rpc.Contact{Key: p.Key, Addr: p.InOtherFamily(known)})
		}
	}
	peers = slices.DeleteFunc(peers, func(c rpc.Contact) bool { return c.Addr.Port() == 0 || c.Addr.Addr().Is4() == known.Is4() })
	peers = slices.DeleteFunc(peers[:min(len(peers), proberCount)], func(c rpc.Contact) bool { return !k.Endpoint.HasRoute(c.Addr) })
	var mu sync.Mutex
	var answered, busy bool
	task.Hedge(ctx, k.hedgeDelay(), peers, func(ctx context.Context, peer rpc.Contact) bool {
		reply, err := rpc.Probe.Call(ctx, k.Endpoint, peer, 0)
		mu.Lock()
		defer mu.Unlock()
		if busy = busy || errors.Is(err, rpc.ErrBusy); err != nil || !k.mayBeAt(reply.Observed) || reply.Observed.Addr().Is4() == known.Is4() {
			return false
		}
		if other, by, answered = reply.Observed, peer, true; !reply.Reached {
			other = netip.AddrPortFrom(other.Addr(), 0)
		}
		return true
	})
	return other, by, busy && !answered
}

func (k *Keeper) mayBeAt(addr netip.AddrPort) bool {
	return k.Network.Allowed(addr) && addr.Addr().Zone() == ""
}

// probeBothPorts tests the port that others see, and then the keeper's own. Its owner may have forwarded that at a router which gives others to what goes out.
func probeBothPorts(own uint16, probe func(port uint16) (rpc.ProbeReply, error)) (rpc.ProbeReply, error) {
	seen, err := probe(0)
	if err != nil || seen.Reached || own == 0 || seen.Observed.Port() == own {
		return seen, err
	}
	if forwarded, err := probe(own); err == nil && forwarded.Reached {
		return forwarded, nil
	}
	return seen, nil
}

// hedgeDelay is how long to wait for a peer, which may be dead, before asking the next as well.
func (k *Keeper) hedgeDelay() time.Duration { return k.Tick / 4 }
