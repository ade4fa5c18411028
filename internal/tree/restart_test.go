package tree_test

import (
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

// blamed is an origin whose joiners all report that a permit of its own has failed, as they do if it was killed while they joined.
type blamed struct {
	tree.Node
	self identity.Tag
}

func (o blamed) Receive(now unit.Instant, p *wire.Packet) {
	if m, ok := p.Msg.(*wire.Ask); ok {
		m.Failed = append(m.Failed, o.self)
	}
	o.Node.Receive(now, p)
}

func TestAnOriginGivesOutItsSlotsThoughJoinersReportThatItFailedThem(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	w.broadcast(2, streamRate, nil)
	host, origin := w.hosts[0], w.origin()
	host.Node = blamed{origin, host.config.Self.Tag()}
	w.join(1, hasIPv4, leafUpload, false)
	w.join(1, hasIPv4, leafUpload, false)
	host.Node = origin
	w.broadcast(5, streamRate, nil)
	w.expect("with a free slot for each", playout.Live, w.hosts[1:])
}
