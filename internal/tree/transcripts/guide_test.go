package transcripts

import (
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// guide changes what one viewer is told, so that a transcript decides the shape of the tree and chance does not.
type guide struct {
	under *host         // the only place that the origin names when the viewer joins
	knows []*host       // if not nil, the only peers that it hears of afterwards; the first becomes its standby
	skew  time.Duration // added to the origin's time
}

func (h *host) offer() (o wire.Offer) {
	o.ID, o.Addr, o.Features, o.Free, o.Room = h.id, h.addr, wire.AllFeatures, 1, 1
	if h.node != nil {
		o.Depth = uint8(h.node.Status(h.net.now).Depth)
	}
	return o
}

func (g *guide) rewrite(h *host, p *wire.Packet) {
	switch m := p.Msg.(type) {
	case *wire.Welcome:
		if g.under != nil && h.question == "to join" {
			m.Verdict, m.Offers = wire.Admitted, []wire.Offer{g.under.offer()}
		} else if g.knows != nil {
			m.Offers = nil
		}
		m.Time, m.Signature = m.Time.Add(g.skew), wire.Signature{}
		m.Sig = chunk.Signer{Key: broadcastKey}.Statement(wire.WelcomeDomain, m.Signed())
	case *wire.Heartbeat:
		g.limit(h, m)
	case *wire.Reply:
		g.limit(h, m.Heartbeat)
	}
}

func (g *guide) limit(h *host, m *wire.Heartbeat) {
	if m == nil || g.knows == nil {
		return
	}
	m.Fallbacks = nil
	for i, known := range g.knows {
		if i == 0 || !h.node.Status(h.net.now).Standby.IsZero() {
			m.Fallbacks = append(m.Fallbacks, known.offer())
		}
	}
}
