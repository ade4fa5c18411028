package peer

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/tree"
	"umbra/internal/tree/pictures"
)

// SaveData has a viewer relay nothing, and give the full picture up for the small one. False undoes that.
func (p *Peer) SaveData(save bool) {
	p.Do(func(node tree.Node, now unit.Instant) { node.(*pictures.Viewer).SaveData(now, save) })
}

// showing returns what is on a viewer's screen. It is zero for an origin.
func showing(node tree.Node, now unit.Instant) pictures.Showing {
	if viewer, ok := node.(*pictures.Viewer); ok {
		return viewer.Showing(now)
	}
	return pictures.Showing{}
}

func smallParent(node tree.Node) identity.ID {
	if viewer, ok := node.(*pictures.Viewer); ok {
		return viewer.SmallParent()
	}
	return identity.ID{}
}

// SmallSignedAt is Status.SignedAt for a viewer's small picture, or zero if it is not in that tree.
func (p *Peer) SmallSignedAt() (at unit.Instant) {
	p.Do(func(node tree.Node, now unit.Instant) {
		if viewer, ok := node.(*pictures.Viewer); ok && viewer.SmallNode() != nil {
			at = viewer.SmallNode().Status(now).SignedAt
		}
	})
	return at
}
