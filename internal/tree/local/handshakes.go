package local

import (
	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

const (
	// handshakeShare is the part of the upload that handshakes with browsers may use while the children keep up.
	handshakeShare = 0.2
	// starvedHandshakeShare is their part otherwise. It fits beside the stream at a full node, whose queue must still be able to reach it.
	starvedHandshakeShare = 0.02
)

// Unlimited stands for an upload whose top is not known.
const Unlimited = 100_000 * unit.Mbps

// HandshakeRate returns the upload that handshakes with browsers may use.
func (n *Node) HandshakeRate() unit.Rate {
	upload, share := n.Uplink.Capacity(), handshakeShare
	if upload == 0 || n.Uplink.Ample {
		upload = n.Uplink.Capped(Unlimited)
	}
	if n.Uplink.Starved {
		share = starvedHandshakeShare
	}
	return max(upload.Times(share), tuning.StrangerFloor)
}
