package tree

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/building"
)

// This file joins a node to package building.

// IndoorsStatus says what a viewer shares with other screens on its local network.
type IndoorsStatus = building.Status

// enterBuilding gives the full picture's node the process's screen, if its carrier can make local paths. A counterpart enters the same one.
func (v *Viewer) enterBuilding(now unit.Instant, cfg ViewerConfig) {
	if lan, ok := cfg.Carrier.(conn.LAN); ok && cfg.Picture == chunk.Full && !v.node.Hidden() {
		v.screen = building.NewScreen(now, building.Config{Node: &v.node, LAN: lan, Seed: cfg.Seed, Leaf: cfg.Leaf, Server: cfg.Upload != 0})
	}
	v.feeder = v.up.Enter(v.screen)
}

// receiveIndoors shows a packet to the node's directory and screen.
func (v *Viewer) receiveIndoors(now unit.Instant, p *wire.Packet) {
	switch m := p.Msg.(type) {
	case *wire.Indoors:
		taken := v.directory.Receive(now, p.Addr, m)
		if !taken {
			v.screen.Receive(now, p.Addr, m)
		}
	case *wire.Knock:
		v.up.Screen().Knocked(now, m)
	}
}
