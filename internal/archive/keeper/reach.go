package keeper

import (
	"context"
	"net/netip"
	"slices"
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
		observed := k.Observed()
		// A keeper with both kinds of address is seen at either, which is no move.
		if observed == nil || k.Now() < due && observed.Addr == seen[observed.Addr.Addr().Is4()] {
			continue
		}
		before := seen[observed.Addr.Addr().Is4()]
		verdict, ok := k.probe(ctx, observed.By, before.IsValid() && before != observed.Addr)
		if !ok {
			k.Sleep(ctx, 0.5)
			continue
		}
		k.self.mu.Lock()
		changed := k.self.addr != verdict.Observed || k.self.open != verdict.Reached
		k.self.addr, k.self.open, k.self.tested = verdict.Observed, verdict.Reached, true
		k.self.mu.Unlock()
		if seen[observed.Addr.Addr().Is4()], due = observed.Addr, k.Now()+retryTicks*k.Tick; verdict.Reached {
			due = k.Now() + retestTicks*k.Tick
		}
		if changed {
			k.announceNow(ctx)
		} else {
			k.Sleep(ctx, retryTicks) // peers that disagree on the address must not keep it testing
		}
	}
}

// probe asks other peers to connect to this keeper. One success is enough, and IPv4 is preferred because
// not every fetcher has IPv6. The roster's addresses may all be out of date, so the observer, which has
// just answered, is asked too. It is asked first if it saw this keeper's address change, and otherwise
// only if nobody else answers.
func (k *Keeper) probe(ctx context.Context, observer rpc.Contact, moved bool) (verdict rpc.ProbeReply, answered bool) {
	probers := k.others(proberCount)
	if len(probers) < proberCount {
		probers = append(probers, k.Network.Origins()...)
	}
	if moved {
		probers = slices.DeleteFunc(probers, func(c rpc.Contact) bool { return c.Key == observer.Key })
		probers = slices.Insert(probers, 0, observer)
	}
	if verdict, answered = k.probeFrom(ctx, probers); !answered && !slices.Contains(probers, observer) {
		return k.probeFrom(ctx, []rpc.Contact{observer})
	}
	return verdict, answered
}

func (k *Keeper) probeFrom(ctx context.Context, probers []rpc.Contact) (verdict rpc.ProbeReply, answered bool) {
	for _, prober := range probers {
		if verdict.Reached && !prober.Addr.Addr().Is4() {
			continue
		}
		reply, err := rpc.Probe.Call(ctx, k.Endpoint, prober, rpc.None{})
		if err != nil || !k.Network.Allowed(reply.Observed) || reply.Observed.Addr().Zone() != "" || verdict.Reached && !reply.Reached {
			continue
		}
		if verdict, answered = reply, true; reply.Reached && reply.Observed.Addr().Is4() {
			break
		}
	}
	return verdict, answered
}
