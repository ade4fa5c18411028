// Package portmap asks the home router to forward this peer's UDP port, with
// NAT-PMP or UPnP, so that peers which cannot punch a hole can still reach it.
//
// It talks only to the default gateway, and only when that has a private
// address. A mapping is a hint: whether the port is open is still judged by
// what other peers observe.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"github.com/jackpal/gateway"

	"umbra/internal/base/wait"
	"umbra/internal/net/wire"
)

// timing is how long a mapping is asked for and how often a failure is retried.
type timing struct {
	// lease is short so that a crash leaves no port open for long, and so that
	// a router that restarted and forgot the mapping is told again soon.
	lease time.Duration
	// Retries back off from firstRetry to lastRetry: most routers never say yes.
	firstRetry, lastRetry time.Duration
}

var homeTiming = timing{lease: 10 * time.Minute, firstRetry: 15 * time.Second, lastRetry: 15 * time.Minute}

const (
	// askTimeout bounds one attempt to find a router and map or renew.
	askTimeout = 10 * time.Second
	// removeTimeout bounds how long a silent router can hold up the exit.
	removeTimeout = time.Second
	// leastRenewal keeps a router that grants tiny leases from being flooded.
	leastRenewal = time.Second
)

// A router holds at most one mapping for us, through one protocol.
type router interface {
	fmt.Stringer
	// forward makes or renews the mapping. It returns the outside address and
	// how long the mapping will last.
	forward(ctx context.Context, lease time.Duration) (netip.AddrPort, time.Duration, error)
	// remove withdraws the mapping, if forward made one.
	remove(ctx context.Context) error
}

// Keep holds a mapping for the local UDP port until ctx ends, then removes it
// and returns. It calls mapped, from its own goroutine, each time the outside
// address changes; the zero AddrPort means that the mapping was lost.
func Keep(ctx context.Context, log *slog.Logger, port uint16, mapped func(netip.AddrPort)) {
	keep(ctx, log, port, homeTiming, mapped)
}

func keep(ctx context.Context, log *slog.Logger, port uint16, t timing, mapped func(netip.AddrPort)) {
	var current netip.AddrPort
	report := func(via router, outside netip.AddrPort) {
		if outside == current {
			return
		}
		current = outside
		if outside.IsValid() {
			log.Info("the router forwards our port", "via", via, "outside", outside)
		} else {
			log.Info("the router stopped forwarding our port", "via", via)
		}
		mapped(outside)
	}

	// The gateway is looked up afresh for each attempt: a laptop moves.
	for retry := t.firstRetry; ; retry = min(2*retry, t.lastRetry) {
		routers, err := homeRouters(port)
		if err != nil {
			log.Debug("no port mapping", "err", err)
		}
		for _, r := range routers {
			err := hold(ctx, r, t.lease, func(outside netip.AddrPort) { report(r, outside) })
			if ctx.Err() != nil {
				return
			}
			log.Debug("no port mapping", "via", r, "err", err)
			if current.IsValid() {
				report(r, netip.AddrPort{})
				retry = t.firstRetry
			}
		}
		if !wait.For(ctx, retry) {
			return
		}
	}
}

// homeRouters lists the ways to ask the default gateway, the quickest first.
func homeRouters(port uint16) ([]router, error) {
	ip, err := gateway.DiscoverGateway()
	if err != nil {
		return nil, err
	}
	addr, _ := netip.AddrFromSlice(ip)
	if addr = addr.Unmap(); !addr.IsPrivate() {
		return nil, fmt.Errorf("gateway %v is no home router", addr)
	}
	return []router{newNATPMP(addr, port), newUPnP(addr, port)}, nil
}

// hold maps and renews through r until that fails or ctx ends. It leaves no
// mapping behind, if the router still listens.
func hold(ctx context.Context, r router, lease time.Duration, granted func(netip.AddrPort)) (err error) {
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), removeTimeout)
		defer cancel()
		err = errors.Join(err, r.remove(ctx))
	}()
	for {
		askCtx, cancel := context.WithTimeout(ctx, askTimeout)
		outside, lasts, err := r.forward(askCtx, lease)
		cancel()
		if err != nil {
			return err
		}
		if !wire.Public.Allows(outside) { // behind a second NAT, a mapping opens nothing
			return fmt.Errorf("the router's outside address %v is not on the internet", outside)
		}
		granted(outside)
		if !wait.For(ctx, max(min(lasts, lease)/2, leastRenewal)) {
			return ctx.Err()
		}
	}
}
