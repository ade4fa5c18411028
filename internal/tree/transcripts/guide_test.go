package transcripts

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/permit"
)

// guide changes what one viewer is told, so that a transcript decides the shape of the tree and chance does not.
type guide struct {
	under   *host         // the only place that the origin names when the viewer joins
	knows   []*host       // if not nil, the only peers that it hears of afterwards; the first becomes its standby
	entries bool          // it is told of entry peers
	skew    time.Duration // added to the origin's time
	// lie changes what the viewer gets:
	//
	//	signature  the origin's signed times have a bad one
	//	nonce      they are signed over some other nonce
	//	private    answers name a place at a private address
	//	identity   they name a place with another peer's identity
	//	loop       heartbeats list the viewer among its own ancestors
	//	trial      they say that it is on trial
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
		if !g.entries {
			m.Entries = nil
		}
		if g.under != nil && h.question == "to join" {
			m.Verdict, m.Offers, m.Rate = wire.Admitted, []wire.Offer{g.under.offer()}, streamRate
			m.Offers[0].Permit = g.under.permit()
		} else if g.knows != nil {
			m.Offers = nil
		}
		switch g.lie {
		case "private":
			m.Offers[0].Addr = netip.MustParseAddrPort("192.168.1.1:7000")
		case "identity":
			m.Offers[0].ID = identity.OfExchangeKey([]byte("someone else"))
		}
	case *wire.PlainStamp:
		g.rewriteTime(&m.Stamp)
	case *wire.Stamp:
		g.rewriteTime(m)
	case *wire.Heartbeat:
		if g.lie == "trial" {
			m.Trial = wire.BelowTrial
		}
		if g.lie == "loop" {
			m.Path = slices.Insert(m.Path, 1, h.id.Tag())
		}
		g.limit(h, m)
	case *wire.Reply:
		if g.lie == "trial" && m.Heartbeat != nil {
			m.Heartbeat.Trial = wire.BelowTrial
		}
		g.limit(h, m.Heartbeat)
	}
}

func (g *guide) rewriteTime(m *wire.Stamp) {
	signed := &m.Time
	if g.lie == "nonce" {
		signed.Root[0] ^= 1
	}
	signed.Time, signed.Signature = signed.Time.Add(g.skew), wire.Signature{}
	signed.Sig = chunk.Signer{Key: broadcastKey}.Statement(wire.TimeDomain, signed.Signed())
	if g.lie == "signature" {
		signed.Sig[0] ^= 1
	}
}

// permit returns a new permit of the host's, whether or not it has a free slot.
func (h *host) permit() wire.Permit {
	issuer := permit.NewIssuer(h.config.Seed)
	h.permits++
	return permit.Single(issuer.Batch(h.net.now), 1000+h.permits)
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
