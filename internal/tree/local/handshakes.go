package local

import (
	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

const (
	// handshakeShare is the part of the upload that handshakes with browsers may use while the children keep up.
	handshakeShare = 0.2
	// leastHandshakeShare is the part that they always get. It fits beside the stream at a full node, whose queue must still be able to reach it.
	leastHandshakeShare = 0.03
	// servedHandshakeShare is all that they get at an origin that has servers. With its answers, that is about its reserve.
	servedHandshakeShare = 0.02
)

// Unlimited stands for an upload whose top is not known.
const Unlimited = 100_000 * unit.Mbps

// HandshakeRate returns the upload that handshakes with browsers may use. A sound line lets them delay the stream a little,
// because a rush soon passes. One that has sagged could not make that up, so they get only what the stream leaves spare.
func (n *Node) HandshakeRate(spare unit.Rate) unit.Rate {
	upload := n.Uplink.Capacity()
	if upload == 0 || n.Uplink.Ample {
		upload = n.Uplink.Capped(Unlimited)
	}
	rate := upload.Times(handshakeShare)
	switch {
	case n.Served():
		return max(upload.Times(servedHandshakeShare), tuning.StrangerFloor)
	case n.Position.IsRoot() && n.Counterpart != nil && n.Crowd() > tuning.MostCallers: // such a crowd has servers to ask
		rate = 0
	case n.Uplink.Reduced():
		rate = min(rate, spare)
	case n.Uplink.Starved:
		rate = min(rate, spare/2)
	}
	return max(rate, upload.Times(leastHandshakeShare), tuning.StrangerFloor)
}
