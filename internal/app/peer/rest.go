package peer

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/pictures"
)

// Resting is the state of a peer that has left the tree, while its process and its archive go on.
const Resting playout.State = "resting"

// restingUpload stands for no limit on the archive of a resting peer.
const restingUpload = 100_000 * unit.Mbps

// Rest has a viewer hand its children over and leave the tree, or join it again as a new node.
// It may be called at every check. A peer that is still leaving joins at a later call.
func (p *Peer) Rest(rest bool) {
	p.Do(func(node tree.Node, now unit.Instant) {
		switch {
		case p.exiting:
		case rest:
			p.resting = true
			node.Quit(now)
			// A node that has left reports nothing more, so its last word would stand for ever. That includes "ended", since the show may be reopened.
			for _, sink := range p.sinks {
				if sink != nil && node.Done() {
					sink.State(playout.Behind)
				}
			}
		case p.resting && node.Done():
			p.viewer.Played, p.resting = node.(*pictures.Viewer).Played(), false
			p.node = p.newViewer()
			p.node.(*pictures.Viewer).SaveData(now, showing(node, now).SavesData)
			if p.mapped.IsValid() {
				p.node.Mapped(now, p.mapped)
			}
		}
	})
}

// Mapped gives the outside address that the home router forwards.
func (p *Peer) Mapped(outside netip.AddrPort) {
	p.Do(func(node tree.Node, now unit.Instant) {
		p.mapped = outside
		node.Mapped(now, outside)
	})
}

// SetMaxUpload changes a viewer's limit. Zero is none.
func (p *Peer) SetMaxUpload(limit unit.Rate) {
	p.Do(func(node tree.Node, now unit.Instant) {
		if limit != p.viewer.MaxUpload {
			p.viewer.MaxUpload = limit
			node.(*pictures.Viewer).SetMaxUpload(now, limit)
		}
	})
}

// Traffic counts the bytes that the peer and its archive have sent and received, with their headers.
func (p *Peer) Traffic() int64 { return p.socket.Traffic() + p.carriers.tcp.Traffic() }
