package upstream

import (
	"umbra/internal/net/conn"
	"umbra/internal/net/wire"
)

// ParentConn returns the connection to the viewer's parent, or nil.
func (u *Upstream) ParentConn() *conn.Conn { return u.parent.Link.Connection() }

// RendezvousConn returns the connection to the viewer's rendezvous peer, or nil.
func (u *Upstream) RendezvousConn() *conn.Conn { return u.rendezvous.Link.Connection() }

// Acquaintances returns relays near the viewer, other than its parent.
func (u *Upstream) Acquaintances() (peers []wire.Contact) {
	if l := u.standby.Link; l != nil {
		peers = append(peers, l.Peer.Contact)
	}
	for _, o := range u.parent.Fallbacks.All() {
		peers = append(peers, o.Contact)
	}
	return peers
}
