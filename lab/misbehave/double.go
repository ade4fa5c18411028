package misbehave

import (
	"encoding/binary"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

// A double is one more Node on the rogue's socket and key, whose output nobody
// watches. A squatter joins as any viewer does and gives nothing. The liar is
// told that it has claimedUpload, and so takes children that it cannot feed.
type double struct {
	rogue *Rogue
	node  tree.Node
	lanes []wire.ConnID // its own names for those that it has open
	wake  unit.Instant
}

const (
	// maxSquatters streams nearly fill a downlink of 50 Mbps.
	maxSquatters = 16
	squatEvery   = 250 * time.Millisecond
	// squatterUpload carries a leaf's own messages, and no child.
	squatterUpload = 500 * unit.Kbps
)

func (r *Rogue) newDouble(now unit.Instant, upload unit.Rate) *double {
	config := r.config
	config.Played, config.Upload = 0, upload
	for i := 0; i < len(config.Seed); i += 8 {
		binary.BigEndian.PutUint64(config.Seed[i:], r.rng.Uint64())
	}
	d := &double{rogue: r}
	d.node = tree.NewViewer(now, config, d)
	return d
}

func (r *Rogue) advanceDoubles(now unit.Instant) unit.Instant {
	if r.on.Boast && r.liar == nil {
		r.liar = r.newDouble(now, claimedUpload)
	}
	if !r.on.Boast && r.liar != nil {
		r.liar.drop()
		r.liar = nil
	}
	next := unit.Never
	if !r.on.Squat {
		for _, d := range r.squatters {
			d.drop()
		}
		r.squatters = nil
	} else if len(r.squatters) < maxSquatters {
		if now >= r.nextSquat {
			r.squatters = append(r.squatters, r.newDouble(now, squatterUpload))
			r.nextSquat = now.Add(squatEvery)
		}
		next = r.nextSquat
	}
	for d := range r.doubles {
		if now >= d.wake {
			d.wake = d.node.Advance(now)
		}
		next = min(next, d.wake)
	}
	return next
}

func (r *Rogue) doubles(yield func(*double) bool) {
	if r.liar != nil && !yield(r.liar) {
		return
	}
	slices.Values(r.squatters)(yield)
}

// Receive takes a packet that is for a double, and reports whether it did.
// Any other is for the Node.
func (r *Rogue) Receive(now unit.Instant, p *wire.Packet) (taken bool) {
	if p.Msg == nil && (r.on.Delay || r.on.Relabel) {
		r.shifts[p.Picture].record(now, &p.Data)
	}
	if p.Picture != chunk.Full { // the doubles are in the full picture's tree
		return false
	}
	switch p.Msg.(type) {
	case *wire.Dial:
		if r.liar != nil {
			r.liar.receive(now, p)
		}
		return r.liar != nil
	case *wire.Welcome, *wire.PlainStamp, *wire.Punch: // only the node that drew the nonce heeds it
		for d := range r.doubles {
			d.receive(now, p)
		}
		return false
	}
	for d := range r.doubles {
		if slices.Contains(d.lanes, p.Local) {
			d.receive(now, p)
			return true
		}
	}
	return false
}

func (d *double) receive(now unit.Instant, p *wire.Packet) {
	d.node.Receive(now, p)
	d.wake = now
}

// drop lets the driver forget the double's keys. Its neighbours hear nothing.
func (d *double) drop() {
	for _, lane := range d.lanes {
		d.rogue.Env.Forget(lane)
	}
}

func (d *double) Send(p *wire.Packet) {
	switch p.Msg.(type) {
	case *wire.Dial, *wire.Accept:
		if !slices.Contains(d.lanes, p.Local) {
			d.lanes = append(d.lanes, p.Local)
		}
	}
	d.rogue.Send(p)
}

func (d *double) Forget(lane wire.ConnID) {
	d.lanes = slices.DeleteFunc(d.lanes, func(id wire.ConnID) bool { return id == lane })
	d.rogue.Env.Forget(lane)
}

func (*double) State(playout.State) {}
func (*double) Gap(_, _ uint64)     {}
func (*double) Play(*chunk.Chunk)   {}
