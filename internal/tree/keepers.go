package tree

import (
	"net/netip"
	"slices"

	"umbra/internal/wire"
)

// Viewers need to know some keepers before the origin is switched off, and must
// not each ask it. So the origin puts a few addresses in each beat, and a relay
// passes on those that it last got.

// SetKeepers gives the addresses that the next beats draw from. An empty list changes nothing.
func (n *Node) SetKeepers(addrs []netip.AddrPort) {
	if slices.Equal(addrs, n.place.keepers) {
		return
	}
	addrs = slices.DeleteFunc(slices.Clone(addrs), func(a netip.AddrPort) bool { return !n.mayContact(a) })
	if len(addrs) > 0 {
		n.place.keepers = addrs
	}
}

func (n *Node) keepersForBeat() []netip.AddrPort {
	all := n.place.keepers
	if len(all) <= wire.MaxKeepers {
		return all
	}
	drawn := make([]netip.AddrPort, wire.MaxKeepers)
	for i, at := range n.rand.Perm(len(all))[:len(drawn)] {
		drawn[i] = all[at]
	}
	return drawn
}
