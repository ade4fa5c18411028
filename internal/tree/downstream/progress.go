package downstream

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// Progress is how far a child had got when it was last heard.
type Progress struct {
	Peer    identity.ID
	Addr    netip.AddrPort
	HeardAt unit.Instant
	Head    chunk.Pos // the first slice that it lacks
}

// Progress tells of each child.
func (cs *Children) Progress() (children []Progress) {
	for _, ch := range cs.list {
		children = append(children, Progress{ch.id(), ch.link.Peer.Addr, ch.link.HeardAt, ch.out.Head()})
	}
	return children
}
