package tree_test

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
)

// frozen keeps the beacons that come for a node, as its socket would.
type frozen struct {
	tree.Node
	waiting *[]wire.Packet
}

func (f frozen) Receive(_ unit.Instant, p *wire.Packet) {
	if _, isBeacon := p.Msg.(*wire.Beacon); isBeacon {
		*f.waiting = append(*f.waiting, *p)
	}
}

func (f frozen) Advance(now unit.Instant) unit.Instant { return now.Add(time.Second) }

func TestABackupThatWakesTakesAnEndFromTheBeaconsThatWaited(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.run(3 * time.Second)
	awake, waiting := w.backup.Node, new([]wire.Packet)
	w.backup.Node, w.backup.noSource = frozen{awake, waiting}, true
	w.first.node.SetEnded(w.now, true)
	w.run(time.Second)
	w.first.Node = nil
	w.run(10 * time.Second)
	w.backup.Node = awake
	for _, p := range *waiting {
		awake.Receive(w.now, &p)
	}
	w.expectEnded("after the freeze", true)
}
