package local

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const (
	// uploadPerGuest is enough for the handshakes of the browsers that are introduced to one guest, even while the stream leaves little.
	uploadPerGuest = 400 * unit.Kbps
	// mostGuests leaves most of a server's connections to its children.
	mostGuests = 1500
)

// MostClients returns how many peers may use the node as their standby, or as their assistant.
// Each dial to a guest costs its assistant a handshake, so a large upload takes more guests, and spares the small ones.
func (n *Node) MostClients(kind wire.Intent) int {
	if kind != wire.Guest || n.Position.IsRoot() || !n.Conns.NAT.Open() {
		return n.Limits.MaxClients
	}
	return max(n.Limits.MaxClients, min(int(n.Uplink.Capacity()/uploadPerGuest), mostGuests))
}
