package misbehave

import (
	"bytes"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// withhold sends a pulse under each of the data's numbers, so that the child
// sees a lively parent, which has the stream, and no loss to ask about.
func (r *Rogue) withhold(p *wire.Packet) {
	pulse := *p
	pulse.Msg, pulse.Data = &wire.Pulse{Head: p.Data.Head}, wire.Data{}
	for range p.Datagrams() {
		r.Env.Send(&pulse)
		pulse.Num++
	}
}

const (
	replayMemory = 64                    // packets
	holdFor      = 50 * time.Millisecond // a packet that is being reordered
)

// tamper spoils half of the packets. Each keeps its own numbers on the lane, or
// the transport would discard it before any signature was looked at.
func (r *Rogue) tamper(p *wire.Packet) {
	bad := *p
	switch r.rng.IntN(8) {
	case 0:
		bad.Data.Bytes = bytes.Clone(p.Data.Bytes)
		bad.Data.Bytes[r.rng.IntN(len(bad.Data.Bytes))] ^= 1 << r.rng.IntN(8)
	case 1: // genuine bytes, passed off as the slice that is due
		bad.Data = r.earlier(p.Data)
		bad.Data.Pos, bad.Data.Head = p.Data.Pos, p.Data.Head
	case 2:
		bad.Data = r.earlier(p.Data)
	case 3:
		if r.held == nil {
			r.held = &bad
			return
		}
	}
	r.Env.Send(&bad)
	r.relayed = append(r.relayed[max(0, len(r.relayed)+1-replayMemory):], p.Data)
}

// earlier is the oldest remembered run of as many datagrams as d, or else d.
func (r *Rogue) earlier(d wire.Data) wire.Data {
	for _, old := range r.relayed {
		if old.Count == d.Count && old.Pos != d.Pos {
			return old
		}
	}
	return d
}

func (r *Rogue) advanceHeld(now unit.Instant) unit.Instant {
	if r.held == nil {
		return unit.Never
	}
	if r.heldAt == 0 {
		r.heldAt = now
	}
	if due := r.heldAt.Add(holdFor); now < due {
		return due
	}
	r.Env.Send(r.held)
	r.held, r.heldAt = nil, 0
	return unit.Never
}
