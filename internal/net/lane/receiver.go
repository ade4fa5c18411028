package lane

import (
	"math/bits"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

const (
	// maxPartial bounds the slices under assembly.
	maxPartial = 48
	// A gap is asked for nackTimes times, nackAgain apart, in case a NACK is lost. The sender repairs it once.
	nackTimes = 2
	nackAgain = 25 * time.Millisecond
	// maxGaps bounds the gaps that are waited for. A path that reorders has many that close by themselves.
	maxGaps = 64
)

// Receiver is the child's end of a lane that carries the stream. The zero value is ready.
type Receiver struct {
	partials []partial
	gaps     []gap
}

type partial struct {
	pos      chunk.Pos
	total    uint8
	wide     bool
	have     uint32 // a bit for each fragment
	bytes    []byte
	size     int  // known once the last fragment has come
	borrowed bool // bytes is the sender's own slice, from which every run so far was cut
}

// put adds a run. In the simulator runs are nearly always pieces of one slice in memory, and need no copying.
func (p *partial) put(d *wire.Data) {
	at := int(d.First) * d.FragmentSize()
	if p.bytes == nil {
		p.bytes, p.borrowed = d.Of, true
	}
	if p.borrowed && (at >= len(p.bytes) || len(d.Bytes) == 0 || &p.bytes[at] != &d.Bytes[0]) {
		own := make([]byte, int(p.total)*d.FragmentSize())
		copy(own, p.bytes)
		p.bytes, p.borrowed = own, false
	}
	if !p.borrowed {
		copy(p.bytes[at:], d.Bytes)
	}
	p.size = max(p.size, at+len(d.Bytes))
	p.have |= uint32(uint64(1)<<d.Count-1) << d.First
}

type gap struct {
	wire.Range
	asked int
	times int          // that it is to be asked for
	due   unit.Instant // of the next NACK
}

// Note records or closes a gap, from what l.Arrived returned for a packet. A gap is not asked for while it may close by itself.
func (r *Receiver) Note(now unit.Instant, l *Lane, num uint32, skipped wire.Range, late bool) {
	switch {
	case late:
		r.fill(num)
	case skipped.Count == 0:
	case len(r.gaps) < maxGaps:
		g := gap{Range: skipped, times: nackTimes, due: now.Add(l.Reorder())}
		if l.RTT > longPath {
			g.times++
		}
		r.gaps = append(r.gaps, g)
	default:
		// There is no room for another gap, so the last one is widened to include it.
		last := &r.gaps[len(r.gaps)-1]
		last.Count, last.asked = uint16(min(skipped.From+uint32(skipped.Count)-last.From, 1<<16-1)), 0
	}
}

// fill takes a number out of its gap, unless that would make one gap too many.
func (r *Receiver) fill(num uint32) {
	i := slices.IndexFunc(r.gaps, func(g gap) bool { return num-g.From < uint32(g.Count) })
	if i < 0 {
		return
	}
	before, after := r.gaps[i], r.gaps[i]
	before.Count = uint16(num - before.From)
	after.From, after.Count = num+1, after.Count-before.Count-1
	parts := slices.DeleteFunc([]gap{before, after}, func(g gap) bool { return g.Count == 0 })
	if len(r.gaps)-1+len(parts) <= maxGaps {
		r.gaps = slices.Replace(r.gaps, i, i+1, parts...)
	}
}

// NackDue returns when Nacks has something to send.
func (r *Receiver) NackDue() unit.Instant {
	due := unit.Never
	for i := range r.gaps {
		due = min(due, r.gaps[i].due)
	}
	return due
}

// Nacks returns the ranges to ask for now. Once any is due, all that are to be
// repeated go along, so that a lossy path does not cost a report for each.
func (r *Receiver) Nacks(now unit.Instant) (nacks []wire.Range) {
	if now < r.NackDue() {
		return nil
	}
	for i := range r.gaps {
		if g := &r.gaps[i]; (now >= g.due || g.asked > 0) && len(nacks) < wire.MaxNacks {
			nacks = append(nacks, g.Range)
			g.asked, g.due = g.asked+1, now.Add(nackAgain)
		}
	}
	r.gaps = slices.DeleteFunc(r.gaps, func(g gap) bool { return g.asked >= g.times })
	return nacks
}

// Settled returns the number of the first datagram that may yet come on l, or be asked for.
func (r *Receiver) Settled(l *Lane) uint32 {
	if len(r.gaps) > 0 {
		return r.gaps[0].From
	}
	return l.expect
}

// Assemble takes a run of fragments, and returns the slice's bytes once they are all there.
func (r *Receiver) Assemble(d *wire.Data) []byte {
	if d.Whole() {
		return d.Bytes
	}
	i := slices.IndexFunc(r.partials, func(p partial) bool { return p.pos == d.Pos && p.total == d.Total && p.wide == d.Wide })
	if i < 0 {
		if len(r.partials) == maxPartial {
			r.partials = slices.Delete(r.partials, 0, 1)
		}
		i = len(r.partials)
		r.partials = append(r.partials, partial{pos: d.Pos, total: d.Total, wide: d.Wide})
	}
	p := &r.partials[i]
	p.put(d)
	if bits.OnesCount32(p.have) < int(p.total) {
		return nil
	}
	whole := p.bytes[:p.size]
	r.partials = slices.Delete(r.partials, i, i+1)
	return whole
}

// DropBefore forgets the unfinished slices before pos.
func (r *Receiver) DropBefore(pos chunk.Pos) {
	r.partials = slices.DeleteFunc(r.partials, func(p partial) bool { return p.pos < pos })
}
