// Package ownaddr chooses which of this computer's addresses to show to users and to put in links.
package ownaddr

import (
	"cmp"
	"net"
	"net/netip"
	"slices"

	"umbra/internal/net/wire"
)

// perFamily is how many IPv4 addresses, and how many IPv6 addresses, Best returns.
const perFamily = 2

var (
	loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	// Containers and virtual machines usually get their networks from this range,
	// and other computers cannot reach those.
	virtualNetworks = netip.MustParsePrefix("172.16.0.0/12")
)

// Best returns this computer's public addresses in each family, or else its private
// ones, in an order that is the same at every start. With neither, it returns loopback.
// Temporary and deprecated addresses will not last as long as a link, so they are a last resort.
func Best() ([]netip.Addr, error) {
	own, err := net.InterfaceAddrs()
	return widest(own, passingAddresses()...), err
}

// Local turns a bound TCP or UDP address into one that this machine can dial.
func Local(bound net.Addr) netip.AddrPort { return dialable(bound, nil) }

// Shared turns a bound TCP or UDP address into one that other computers can
// dial too, if it listens for them.
func Shared(bound net.Addr) netip.AddrPort {
	own, _ := net.InterfaceAddrs() // without them, loopback is all that can be named
	return dialable(bound, own)
}

func dialable(bound net.Addr, own []net.Addr) netip.AddrPort {
	addr := bound.(interface{ AddrPort() netip.AddrPort }).AddrPort()
	ip := addr.Addr().Unmap()
	if ip.IsUnspecified() {
		physical := slices.DeleteFunc(slices.Clone(own), func(a net.Addr) bool { return virtualNetworks.Contains(ipOf(a)) })
		if ip = widest(physical)[0]; !ip.Is4() || ip == loopback {
			ip = widest(own)[0]
		}
	}
	return netip.AddrPortFrom(ip, addr.Port())
}

func ipOf(a net.Addr) netip.Addr {
	prefix, _ := netip.ParsePrefix(a.String())
	return prefix.Addr()
}

func widest(own []net.Addr, passing ...netip.Addr) []netip.Addr {
	rank := func(ip netip.Addr) int {
		if slices.Contains(passing, ip) {
			return 2*int(wire.ScopeOf(ip)) + 1
		}
		return 2 * int(wire.ScopeOf(ip))
	}
	var all, picked []netip.Addr
	for _, a := range own {
		if ip := ipOf(a); ip.IsValid() && wire.ScopeOf(ip) <= wire.Private {
			all = append(all, ip)
		}
	}
	slices.SortFunc(all, func(a, b netip.Addr) int {
		return cmp.Or(cmp.Compare(a.BitLen(), b.BitLen()), cmp.Compare(rank(a), rank(b)), a.Compare(b))
	})
	for i, ip := range all {
		first := slices.IndexFunc(all, func(a netip.Addr) bool { return a.Is4() == ip.Is4() })
		if i < first+perFamily && rank(ip) == rank(all[first]) {
			picked = append(picked, ip)
		}
	}
	if len(picked) == 0 {
		return []netip.Addr{loopback}
	}
	return picked
}
