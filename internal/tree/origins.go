package tree

import (
	"net/netip"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
)

// OriginsToWriteTo returns the addresses in the link, and that of a backup which only bulletins have named. It is for a driver
// that sends them datagrams of its own. Those open the router, so an origin's test call no longer shows that strangers get in.
func (v *Viewer) OriginsToWriteTo(now unit.Instant) []netip.AddrPort {
	for _, origin := range v.node.Conns.Origins {
		v.node.Conns.NAT.Contacted(now, origin.Addr(), true)
	}
	return slices.Clone(v.node.Conns.Origins)
}

// Serves returns the classes of viewer under which the origins count this node's slots.
func (v *Viewer) Serves() wire.ReachClasses { return nat.ServedBy(new(v.node.Conns.NAT.Self())) }
