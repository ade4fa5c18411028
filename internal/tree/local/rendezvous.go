package local

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	// uploadPerClient is enough for the handshakes of the browsers that are introduced to one rendezvous client, even while the stream leaves little.
	// One takes 13 kbit, so leastHandshakeShare of this pays for one in 4 s. journal/phones-that-relay.md has the measurements.
	uploadPerClient = 120 * unit.Kbps
	// easyUploadPerClient takes its place outside a crowd, where introducers do not run out.
	easyUploadPerClient = 350 * unit.Kbps
	// mostClients keeps those handshakes within what a processor does.
	mostClients = 700
	// leastClients lets even the weakest open peer time a few joiners.
	leastClients = 3
	// clientsPerJoiner is how many rendezvous clients bring as many handshakes as one joiner a second does.
	clientsPerJoiner = 2
)

// RendezvousClientsOn returns how many relays behind NATs an open peer with that upload can introduce.
func RendezvousClientsOn(upload unit.Rate) int { return min(int(upload/uploadPerClient), mostClients) }

// MostClients returns how many peers may use the node as their standby, or as their rendezvous peer.
// Each dial to a rendezvous client costs its rendezvous peer a handshake. So in a crowd, open peers take rendezvous clients in proportion to their upload, less what their joiners need.
func (n *Node) MostClients(kind wire.Intent) int {
	if n.Full().Allowance.Relaying != Relays {
		return 0
	}
	crowd := n.Counterpart != nil && n.Position.Audience > tuning.StandbyCrowd
	if kind == wire.Rendezvous && n.Position.IsRoot() && n.Counterpart != nil && n.Position.Audience > tuning.LargeCrowd {
		return leastClients
	}
	if kind != wire.Rendezvous || n.Position.IsRoot() || !n.Conns.NAT.Open() {
		return n.Limits.MaxClients
	}
	upload, forJoiners := n.Uplink.Capacity(), clientsPerJoiner*n.Full().Joiners
	if !crowd {
		return max(n.Limits.MaxClients, min(int(upload/easyUploadPerClient), mostClients)-forJoiners)
	}
	if n.Full().Named { // its own joiners are connected to it already, so they dial its clients without a handshake
		forJoiners = 0
	}
	return max(leastClients, RendezvousClientsOn(upload)-forJoiners-n.Counterpart.RendezvousClients)
}
