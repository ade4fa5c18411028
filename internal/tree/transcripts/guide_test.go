package transcripts

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// guide changes what one viewer is told, so that a transcript decides the shape of the tree and chance does not.
type guide struct {
	under *host         // the only place that the origin names when the viewer joins
	knows []*host       // if not nil, the only peers that it hears of afterwards; the first becomes its standby
	skew  time.Duration // added to the origin's time
	// lie changes what the viewer gets:
	//
	//	signature  the origin's answers have a bad one
	//	nonce      they answer some other question
	//	private    they name a place at a private address
	//	identity   they name a place with another peer's identity
	//	loop       heartbeats list the viewer among its own ancestors
	lie string
}

func (h *host) offer() (o wire.Offer) {
	o.ID, o.Addr, o.Features, o.Free, o.Room = h.id, h.addr, wire.Introduces, 1, 1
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
		switch g.lie {
		case "nonce":
			m.Nonce++
		case "private":
			m.Offers[0].Addr = netip.MustParseAddrPort("192.168.1.1:7000")
		case "identity":
			m.Offers[0].ID = identity.OfExchangeKey([]byte("someone else"))
		}
		m.Time, m.Signature = m.Time.Add(g.skew), wire.Signature{}
		m.Sig = chunk.Signer{Key: broadcastKey}.Statement(wire.WelcomeDomain, m.Signed())
		if g.lie == "signature" {
			m.Sig[0] ^= 1
		}
	case *wire.Heartbeat:
		if g.lie == "loop" {
			m.Path = slices.Insert(m.Path, 1, h.id.Tag())
		}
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
