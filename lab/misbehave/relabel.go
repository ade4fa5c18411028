package misbehave

import (
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// relabel sends the other picture's genuine slices under the numbers of p's, and reports whether the rogue has any.
func (r *Rogue) relabel(p *wire.Packet) bool {
	other := &r.shifts[chunk.Full]
	if p.Picture == chunk.Full {
		other = &r.shifts[chunk.Small]
	}
	if len(other.slices) == 0 {
		return false
	}
	c, begun := other.cursors[p.Local]
	if i, _ := other.find(c.pos); !begun || i == len(other.slices) {
		c = cursor{pos: other.slices[0].run.Pos}
	}
	r.relayKept(p, other, c)
	return true
}
