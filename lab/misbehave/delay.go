package misbehave

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// delayBy is more than the 8 s within which a viewer may call its stream live.
const delayBy = 12 * time.Second

// A timeShift is how a rogue tries to pass old video off as live. It holds the origin's proofs of
// the time back, and relays the stream as late, so that the two agree. The rest of what it sends is prompt.
type timeShift struct {
	now      unit.Instant
	proofs   []heldProof
	assembly lane.Receiver
	slices   []keptSlice // by position
	cursors  map[wire.ConnID]cursor
}

type heldProof struct {
	due    unit.Instant
	packet wire.Packet
}

type keptSlice struct {
	at  unit.Instant
	run wire.Data // all of it
}

// cursor is the next fragment of the old stream that a child gets.
type cursor struct {
	pos      chunk.Pos
	fragment int
}

// record keeps the slices that the rogue receives.
func (t *timeShift) record(now unit.Instant, d *wire.Data) {
	whole := t.assembly.Assemble(d)
	if i, known := t.find(d.Pos); whole != nil && !known {
		t.slices = slices.Insert(t.slices, i, keptSlice{now, wire.Data{Pos: d.Pos, Head: d.Pos + 1, Count: d.Total, Total: d.Total, Bytes: whole}})
	}
	for len(t.slices) > 0 && now.Sub(t.slices[0].at) > 2*delayBy {
		t.slices = t.slices[1:]
	}
}

func (t *timeShift) find(pos chunk.Pos) (int, bool) {
	return slices.BinarySearchFunc(t.slices, pos, func(s keptSlice, pos chunk.Pos) int { return int(int64(s.run.Pos - pos)) })
}

// delay takes a packet that carries time or stream, and reports whether it has dealt with it.
func (r *Rogue) delay(p *wire.Packet) bool {
	t := &r.shifts[p.Picture]
	switch m := p.Msg.(type) {
	case *wire.PlainStamp:
		t.proofs = append(t.proofs, heldProof{t.now.Add(delayBy), *p})
	case *wire.Stamp:
		// A lane would discard so old a number, so the proof goes later as a plain datagram.
		t.proofs = append(t.proofs, heldProof{t.now.Add(delayBy), wire.Packet{Addr: p.Addr, Picture: p.Picture, Msg: &wire.PlainStamp{Stamp: *m}}})
		pulse := *p
		pulse.Msg = &wire.Pulse{}
		r.Env.Send(&pulse)
	case nil:
		return r.relayOld(p)
	default:
		return false
	}
	return true
}

// relayOld sends the next fragments of the old stream under the numbers of p's. A rogue that has none so old is still prompt.
func (r *Rogue) relayOld(p *wire.Packet) bool {
	t := &r.shifts[p.Picture]
	c, begun := t.cursors[p.Local]
	if !begun {
		old := slices.IndexFunc(t.slices, func(s keptSlice) bool { return t.now.Sub(s.at) < delayBy })
		if old < 1 {
			return false
		}
		c.pos = t.slices[old-1].run.Pos
	}
	r.relayKept(p, t, c)
	return true
}

// relayKept sends the kept fragments from c on, under the numbers of p's.
func (r *Rogue) relayKept(p *wire.Packet, t *timeShift, c cursor) {
	for n := range p.Datagrams() {
		i, _ := t.find(c.pos)
		if i == len(t.slices) {
			break
		}
		run := &t.slices[i].run
		if run.Pos != c.pos {
			c = cursor{pos: run.Pos}
		}
		stale := p.Cut(n, 1)
		stale.Data = run.Cut(c.fragment, 1)
		r.Env.Send(&stale)
		if c.fragment++; c.fragment == int(run.Total) {
			c = cursor{pos: c.pos + 1}
		}
	}
	t.cursors[p.Local] = c
}

// Forget implements tree.Env.
func (r *Rogue) Forget(lane wire.ConnID) {
	for i := range r.shifts {
		delete(r.shifts[i].cursors, lane)
	}
	r.Env.Forget(lane)
}

func (r *Rogue) advanceProofs(now unit.Instant, picture chunk.Picture) unit.Instant {
	t := &r.shifts[picture]
	for t.now = now; len(t.proofs) > 0; t.proofs = t.proofs[1:] {
		if t.proofs[0].due > now {
			return t.proofs[0].due
		}
		r.Env.Send(&t.proofs[0].packet)
	}
	return unit.Never
}
