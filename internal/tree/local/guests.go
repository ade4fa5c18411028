package local

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	// uploadPerGuest is enough for the handshakes of the browsers that are introduced to one guest, even while the stream leaves little.
	uploadPerGuest = 350 * unit.Kbps
	// mostGuests keeps those handshakes within what a processor does.
	mostGuests = 700
	// leastGuests lets even the weakest open peer time a few joiners.
	leastGuests = 3
	// guestsPerJoiner is how many guests bring as many handshakes as one joiner a second does.
	guestsPerJoiner = 2
)

// GuestsOn returns how many relays behind NATs an open peer with that upload can introduce.
func GuestsOn(upload unit.Rate) int { return min(int(upload/uploadPerGuest), mostGuests) }

// MostClients returns how many peers may use the node as their standby, or as their assistant.
// Each dial to a guest costs its assistant a handshake. So in a crowd, open peers take guests in proportion to their upload, less what their joiners need.
func (n *Node) MostClients(kind wire.Intent) int {
	crowd := n.Twin != nil && n.Position.Audience > tuning.StandbyCrowd
	if kind == wire.Guest && n.Position.IsRoot() && n.Twin != nil && n.Position.Audience > tuning.LargeCrowd {
		return leastGuests
	}
	if kind != wire.Guest || n.Position.IsRoot() || !n.Conns.NAT.Open() {
		return n.Limits.MaxClients
	}
	most := GuestsOn(n.Uplink.Capacity()) - guestsPerJoiner*n.Full().Joiners
	if !crowd {
		return max(n.Limits.MaxClients, most)
	}
	return max(leastGuests, most-n.Twin.Guests)
}
