// Package portmap asks the home router to forward this peer's UDP port, with
// PCP, NAT-PMP or UPnP, so that peers which cannot punch a hole can still reach it.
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
	// lease is short so that a crash leaves no port open for long.
	lease time.Duration
	// check is how often the mapping is confirmed, and so how long it stays lost after a router has restarted.
	check time.Duration
	// Retries back off from firstRetry to lastRetry: most routers never say yes.
	firstRetry, lastRetry time.Duration
}

var homeTiming = timing{lease: 10 * time.Minute, check: 30 * time.Second, firstRetry: 15 * time.Second, lastRetry: 15 * time.Minute}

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
	// forward makes sure that the mapping exists, and renews it in good time. It
	// returns the outside address and how long the mapping will last.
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
		var routers []router // the quickest protocol first
		home, err := homeGateway()
		if err != nil {
			log.Debug("no port mapping", "err", err)
		} else {
			routers = []router{newPCP(home, port), newNATPMP(home, port), newUPnP(home, port)}
		}
		for _, r := range routers {
			err := hold(ctx, r, home, t, func(outside netip.AddrPort) { report(r, outside) })
			if ctx.Err() != nil {
				return
			}
			log.Debug("no port mapping", "via", r, "err", err)
			if current.IsValid() {
				report(r, netip.AddrPort{})
				retry = t.firstRetry
				break // the gateway may have changed
			}
		}
		if !wait.For(ctx, retry) {
			return
		}
	}
}

// homeGateway returns the default gateway, if it has a private address.
func homeGateway() (netip.Addr, error) {
	ip, err := gateway.DiscoverGateway()
	if err != nil {
		return netip.Addr{}, err
	}
	addr, _ := netip.AddrFromSlice(ip)
	if addr = addr.Unmap(); !addr.IsPrivate() {
		return netip.Addr{}, fmt.Errorf("gateway %v is no home router", addr)
	}
	return addr, nil
}

// hold maps through r and keeps the mapping until ctx ends, its lease runs out
// or the computer gets another gateway than home. It leaves no mapping behind,
// if the router still listens.
func hold(ctx context.Context, r router, home netip.Addr, t timing, granted func(netip.AddrPort)) (err error) {
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), removeTimeout)
		defer cancel()
		err = errors.Join(err, r.remove(ctx))
	}()
	var expires time.Time
	for {
		askCtx, cancel := context.WithTimeout(ctx, askTimeout)
		outside, lasts, err := r.forward(askCtx, t.lease)
		cancel()
		if err == nil && !wire.Public.Allows(outside) { // behind a second NAT, a mapping opens nothing
			err = fmt.Errorf("the router's outside address %v is not on the internet", outside)
		}
		if err == nil {
			expires = time.Now().Add(min(lasts, t.lease))
			granted(outside)
		} else if !time.Now().Before(expires) {
			return err
		} else if present, lookupErr := homeGateway(); lookupErr == nil && present != home {
			return err
		}
		if !wait.For(ctx, max(min(time.Until(expires)/2, t.check), leastRenewal)) {
			return ctx.Err()
		}
	}
}
