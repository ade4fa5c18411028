package ownaddr

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/net/wire"
)

// homeLasts is how long the computer's addresses are taken to stay the same. Peers decide how often AtHome is called.
const homeLasts = time.Second

var home struct {
	sync.Mutex
	readAt time.Time
	own    []net.Addr
}

// AtHome reports whether a host counts as one with any of this computer's addresses, which in IPv6 means that it is in the same /64.
func AtHome(host netip.Addr) bool {
	home.Lock()
	defer home.Unlock()
	if time.Since(home.readAt) > homeLasts {
		home.own, _ = net.InterfaceAddrs() // without them, the caller goes by where others have seen it
		home.readAt = time.Now()
	}
	return slices.ContainsFunc(home.own, func(a net.Addr) bool { return wire.HostOf(host).Contains(ipOf(a)) })
}
