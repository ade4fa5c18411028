package wire

import "net/netip"

// UsualPort is where an origin or a relay listens unless it is told otherwise.
const UsualPort = 7400

// Scope is how far an address reaches.
type Scope uint8

// From the widest to the narrowest.
const (
	Public Scope = iota
	Private
	Loopback
	Unusable // never a peer: unspecified, multicast, broadcast, link-local
)

// specialPurpose lists the ranges that the internet does not route and that netip has no test for.
// The ranges for documentation are left out: no real network uses them, and tests use them as public.
var specialPurpose = []struct {
	netip.Prefix
	scope Scope
}{
	{netip.MustParsePrefix("0.0.0.0/8"), Unusable},
	{netip.MustParsePrefix("100.64.0.0/10"), Private},  // carrier-grade NAT
	{netip.MustParsePrefix("192.0.0.0/24"), Private},   // DS-Lite and 464XLAT
	{netip.MustParsePrefix("192.88.99.0/24"), Private}, // 6to4 relays
	{netip.MustParsePrefix("198.18.0.0/15"), Private},  // benchmarks, and some VPNs
	{netip.MustParsePrefix("240.0.0.0/4"), Private},    // reserved, but used inside some clouds
	{netip.MustParsePrefix("::/96"), Unusable},         // IPv4-compatible
	{netip.MustParsePrefix("64:ff9b:1::/48"), Private}, // local NAT64
	{netip.MustParsePrefix("100::/63"), Unusable},      // discard and dummy
	{netip.MustParsePrefix("2001:2::/48"), Private},    // benchmarks
	{netip.MustParsePrefix("2001:10::/28"), Unusable},  // ORCHID identifiers
	{netip.MustParsePrefix("2001:20::/28"), Unusable},  // ORCHID version 2
	{netip.MustParsePrefix("5f00::/16"), Private},      // segment routing
	{netip.MustParsePrefix("fec0::/10"), Private},      // site-local
}

// ScopeOf classifies an address.
func ScopeOf(a netip.Addr) Scope {
	if a.Is4() && allPublic(a.As4()[0]) {
		return Public
	}
	return scopeByRanges(a)
}

// allPublic reports whether every IPv4 address that begins with this byte is public. That spares most addresses the search of the ranges.
func allPublic(first byte) bool {
	switch first {
	case 0, 10, 100, 127, 169, 172, 192, 198:
		return false
	}
	return first < 224
}

func scopeByRanges(a netip.Addr) Scope {
	switch a = a.Unmap(); {
	case a.IsLoopback():
		return Loopback
	case !a.IsGlobalUnicast():
		return Unusable
	case a.IsPrivate():
		return Private
	}
	for i := range specialPurpose {
		if special := &specialPurpose[i]; special.Contains(a) {
			return special.scope
		}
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
