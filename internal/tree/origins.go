package tree

import (
	"net/netip"
	"slices"
)

// Origins returns the addresses in the link, and that of a backup which only bulletins have named.
func (v *Viewer) Origins() []netip.AddrPort { return slices.Clone(v.node.Conns.Origins) }
