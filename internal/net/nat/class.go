package nat

import (
	"net/netip"

	"umbra/internal/net/wire"
)

func viewerAt(addr string, reach wire.Reach) wire.Contact {
	return wire.Contact{Way: wire.Way{Addr: netip.MustParseAddrPort(addr), Reach: reach}}
}

// typical holds one viewer of each class.
var typical = wire.ByClass[wire.Contact]{
	wire.OverIPv4:    viewerAt("192.0.2.1:1", wire.Cone),
	wire.StrictIPv4:  viewerAt("192.0.2.1:1", wire.Symmetric),
	wire.OpenIPv4:    viewerAt("192.0.2.1:1", wire.Open),
	wire.ChannelIPv4: viewerAt("192.0.2.1:1", wire.ByChannel),
	wire.OverIPv6:    viewerAt("[2001:db8::1]:1", wire.Cone),
}

// ClassOf returns a viewer's class, by its first way.
func ClassOf(viewer *wire.Contact) wire.ReachClass {
	switch {
	case onSite(viewer.Addr):
		return wire.OnSite
	case viewer.Addr.Addr().Is6():
		return wire.OverIPv6
	case strict(viewer.Reach):
		return wire.StrictIPv4
	case viewer.Reach == wire.Open:
		return wire.OpenIPv4
	case viewer.Reach == wire.ByChannel:
		return wire.ChannelIPv4
	}
	return wire.OverIPv4
}

// onSite reports whether an address can be reached only from its own network.
func onSite(addr netip.AddrPort) bool {
	return addr.IsValid() && wire.ScopeOf(addr.Addr()) != wire.Public
}

// ServedBy returns the classes that can dial a relay.
func ServedBy(relay *wire.Contact) (classes wire.ReachClasses) {
	for class := range wire.OnSite {
		if Compatible(&typical[class], relay) {
			classes |= class.Set()
		}
	}
	if classes.Has(wire.OverIPv4) || onSite(relay.Addr) {
		classes |= wire.OnSite.Set()
	}
	return classes
}
