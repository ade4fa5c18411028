package measure

import (
	"slices"

	"umbra/internal/net/conn"
	"umbra/internal/net/wire"
)

// panel is the neighbours that time one measurement. The probes are dealt to them in turn and
// their answers are added up, so the result is not limited by any one neighbour's downlink.
type panel struct {
	partners []*conn.Conn
	answered []*conn.Conn // in the present round
	sum      wire.Probed
}

func (p *panel) has(c *conn.Conn) bool { return slices.Contains(p.partners, c) }

// deal returns the partner for a probe, and renumbers the probe for that partner's share of the round.
func (p *panel) deal(m *wire.Probe) (*conn.Conn, *wire.Probe) {
	count := uint16(len(p.partners))
	return p.partners[m.Left%count], &wire.Probe{Round: m.Round, Left: m.Left / count}
}

// add takes one partner's answer. It returns the answer of the whole panel once all have given theirs.
func (p *panel) add(c *conn.Conn, m *wire.Probed) *wire.Probed {
	if slices.Contains(p.answered, c) {
		return nil
	}
	p.answered = append(p.answered, c)
	p.sum = wire.Probed{Round: m.Round, Count: p.sum.Count + m.Count, Span: max(p.sum.Span, m.Span)}
	if len(p.answered) < len(p.partners) {
		return nil
	}
	sum := p.sum
	p.answered, p.sum = p.answered[:0], wire.Probed{}
	return &sum
}
