package upstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// TellPlayed shows each origin the header of a chunk, in either picture, whose counts the stream has fallen below. It awaits no answer.
func (u *Upstream) TellPlayed(now unit.Instant, played chunk.SignedHeader) {
	n := u.node
	for _, to := range n.Conns.Origins {
		n.Conns.SendPlain(now, to, &wire.Ask{
			Version: wire.Version, Nonce: n.Rand.Uint64(), Purpose: wire.ToLookAround, Self: n.Conns.NAT.Self(), Broadcast: n.Broadcast, Played: played,
		})
	}
}
