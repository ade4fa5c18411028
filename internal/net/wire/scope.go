package wire

import "net/netip"

// Scope is how far an address reaches.
type Scope uint8

// From the widest to the narrowest.
const (
	Public Scope = iota
	Private
	Loopback
	Unusable // never a peer: unspecified, multicast, broadcast, link-local
)

var sharedSpace = netip.MustParsePrefix("100.64.0.0/10") // carrier-grade NAT

// ScopeOf classifies an address.
func ScopeOf(a netip.Addr) Scope {
	switch a = a.Unmap(); {
	case a.IsLoopback():
		return Loopback
	case !a.IsGlobalUnicast() || a.Is4() && a.As4()[0] == 0:
		return Unusable
	case a.IsPrivate() || sharedSpace.Contains(a):
		return Private
	}
	return Public
}

// Allows reports whether a peer whose link names an origin in scope s may send to
// an address that another peer told it of: a public one, or one in the origin's own scope.
func (s Scope) Allows(a netip.AddrPort) bool {
	theirs := ScopeOf(a.Addr())
	return a.Port() != 0 && theirs != Unusable && (theirs == Public || theirs == s)
}

// HostOf returns the addresses that count as one host: an IPv4 address, or an IPv6 /64.
func HostOf(addr netip.Addr) netip.Prefix {
	addr = addr.Unmap()
	prefix, _ := addr.Prefix(min(addr.BitLen(), 64))
	return prefix
}
