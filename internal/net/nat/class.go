package nat

import (
	"net/netip"

	"umbra/internal/net/wire"
)

// typical holds one viewer of each class.
var typical = [wire.ReachClassCount]wire.Contact{
	wire.OverIPv4:   {Way: wire.Way{Addr: netip.AddrPortFrom(netip.IPv4Unspecified(), 0), Reach: wire.Cone}},
	wire.StrictIPv4: {Way: wire.Way{Addr: netip.AddrPortFrom(netip.IPv4Unspecified(), 0), Reach: wire.Symmetric}},
	wire.OverIPv6:   {Way: wire.Way{Addr: netip.AddrPortFrom(netip.IPv6Unspecified(), 0), Reach: wire.Cone}},
}

// ClassesOf returns a viewer's class in each address family that it has.
func ClassesOf(viewer *wire.Contact) (classes wire.ReachClasses) {
	for _, way := range [...]*wire.Way{&viewer.Way, viewer.Other} {
		switch {
		case way == nil:
		case way.Addr.Addr().Is6():
			classes |= wire.OverIPv6.Set()
		case strict(way.Reach):
			classes |= wire.StrictIPv4.Set()
		default:
			classes |= wire.OverIPv4.Set()
		}
	}
	return classes
}

// OnlyClass returns the class of a viewer that has just one, and otherwise the empty set.
func OnlyClass(viewer *wire.Contact) wire.ReachClasses {
	if viewer.Other != nil {
		return 0
	}
	return ClassesOf(viewer)
}

// ServedBy returns the classes that can dial a relay.
func ServedBy(relay *wire.Contact) (classes wire.ReachClasses) {
	for class := range wire.ReachClassCount {
		if Compatible(&typical[class], relay) {
			classes |= class.Set()
		}
	}
	return classes
}

// Serves reports whether any of the given classes can dial a relay.
func Serves(relay *wire.Contact, classes wire.ReachClasses) bool {
	return classes != 0 && ServedBy(relay)&classes != 0
}

// Confined reports whether a viewer has no way to a relay but as one of the given classes.
func Confined(viewer *wire.Contact, classes wire.ReachClasses) bool {
	return classes != 0 && ClassesOf(viewer)&^classes == 0
}
