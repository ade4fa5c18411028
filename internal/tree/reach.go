package tree

import (
	"net/netip"
	"slices"
)

// provesReach reports whether a datagram from this address shows that the link's addresses work for those they
// are meant for. One from the origin's own computer, or from its own network, says nothing of a public address.
// A link whose name the origin cannot resolve counts as public.
func provesReach(from netip.Addr, link []netip.AddrPort) bool {
	widest := scopePublic
	if len(link) > 0 {
		widest = scopeOf(slices.MaxFunc(link, func(a, b netip.AddrPort) int { return scopeOf(a.Addr()) - scopeOf(b.Addr()) }).Addr())
	}
	own := slices.ContainsFunc(link, func(a netip.AddrPort) bool { return a.Addr() == from })
	return widest == scopeMachine || !own && scopeOf(from) >= widest
}

const (
	scopeMachine = iota
	scopeNetwork
	scopePublic
)

func scopeOf(ip netip.Addr) int {
	switch {
	case ip.IsLoopback():
		return scopeMachine
	case ip.IsPrivate() || ip.IsLinkLocalUnicast():
		return scopeNetwork
	}
	return scopePublic
}
