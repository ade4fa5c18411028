package slicer

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
)

// A Delay says why a chunk comes later than its date.
type Delay uint8

const (
	// InTransit says that it was held up on its way, or not at all. Its date is true.
	InTransit Delay = iota
	// AtSource says that the source's clock has lost the time. It and the unexplained chunks before it came as soon as they left the source.
	AtSource
	// Unexplained says that it is too soon to tell which.
	Unexplained
)

const (
	// UsualDelay is how long after its date a chunk may come without an explanation.
	UsualDelay = longestChunk
	// Chunks wait for an explanation for explainedWithin, and at most maxUnexplained of them.
	explainedWithin, maxUnexplained = 24 * time.Second, 32
)

// airtime decides which chunks belong to the broadcast. A late chunk may be dated on one side of an end or a reopening, and come on
// the other. The date decides if the chunk was held up in transit, and the arrival if the source's clock is at fault. Until that is known,
// the chunk waits. If it never is, what came on air is archived, and what came off air is counted as lost.
type airtime struct {
	off         []offAir // oldest first; the last is open while the broadcast is ended
	waiting     []*openChunk
	unexplained unit.Instant // since when chunks have been waiting, or zero
	lost        int
}

type offAir struct{ from, to unit.Instant }

// maxOffAir is how many times off air are remembered.
const maxOffAir = 16

func (a *airtime) end(now unit.Instant) {
	a.off = append(a.off[max(0, len(a.off)+1-maxOffAir):], offAir{now, unit.Never})
}

func (a *airtime) reopen(now unit.Instant) { a.off[len(a.off)-1].to = now }

// covers reports whether all of a chunk with that date was made on air. One that is dated as it comes has yet to be made.
func (a *airtime) covers(made unit.Instant) bool {
	return !slices.ContainsFunc(a.off, func(o offAir) bool { return made.Add(longestChunk) > o.from && made < o.to })
}

// A standing says whether a chunk belongs to the broadcast, by its date and by its arrival.
type standing struct{ dated, came bool }

func (s standing) inDoubt(why Delay) bool { return why == Unexplained && s.dated != s.came }

func (s standing) onAir(why Delay) bool {
	return why == InTransit && s.dated || why != InTransit && s.came
}

// admit takes the start of each chunk. It reports whether the chunk is kept, and whether it must first wait for an explanation.
func (s *Slicer) admit(now unit.Instant, st Start) (keep bool, waits *standing) {
	a := &s.airtime
	if st.Break && st.Delay != AtSource {
		s.settle(Unexplained) // another encoder's clock says nothing of the last one's
	}
	if st.Delay != Unexplained {
		s.settle(st.Delay)
		a.unexplained = 0
	}
	stands := standing{dated: a.covers(st.Made), came: !s.cfg.Ended}
	if st.Later > 0 { // it would have come then, but for this origin's later feed
		stands.came = a.covers(now.Add(-st.Later))
	}
	if !stands.inDoubt(st.Delay) {
		return stands.onAir(st.Delay), nil
	}
	if a.unexplained == 0 {
		a.unexplained = now
	}
	return true, &stands
}

// overdue reports whether the chunks that wait will get no explanation.
func (a *airtime) overdue(now unit.Instant) bool {
	return a.unexplained != 0 && now.Sub(a.unexplained) > explainedWithin || len(a.waiting) > maxUnexplained
}

// settle archives, counts or discards the chunks that have waited.
func (s *Slicer) settle(why Delay) {
	for _, c := range s.airtime.waiting {
		if c.waits.onAir(why) {
			s.cfg.OnUnshown(c.sign(s.cfg.Signer))
		} else if why == Unexplained {
			s.airtime.lost++
		}
	}
	s.airtime.waiting = nil
}

// TakeLost returns how many chunks, since the last call, came after the end and were not kept, though they may have been made before it.
// It also returns how many are waiting, and so are lost if the Slicer stops now.
func (s *Slicer) TakeLost() (chunks, waiting int) {
	chunks, s.airtime.lost = s.airtime.lost, 0
	return chunks, len(s.airtime.waiting)
}

// End ends the broadcast: from now on every slice is a tick that says so. What a late source made before this still goes to the archive.
func (s *Slicer) End() {
	if s.cfg.Ended {
		return
	}
	s.cfg.Ended = true
	s.airtime.end(s.seenAt)
	c, stands := s.open, standing{dated: s.airtime.covers(s.start.Made)}
	switch {
	case c == nil || !stands.dated || c.header.Seq == 0 || s.start.Delay == AtSource:
		s.AbortChunk()
	case stands.inDoubt(s.start.Delay):
		c.waits = &stands
		fallthrough
	default:
		s.hide()
	}
}

// WasOffAir tells a run that takes over of a time off air before it began, from which a late source may still bring chunks. The latest must be told first.
func (s *Slicer) WasOffAir(from, to unit.Instant) {
	s.airtime.off = slices.Insert(s.airtime.off, 0, offAir{from, to})
}

// Reopen takes End back. What the source is known to have made meanwhile is not kept, however late it comes.
func (s *Slicer) Reopen() {
	if !s.cfg.Ended {
		return
	}
	s.airtime.reopen(s.seenAt)
	if s.cfg.Ended = false; s.Epoch() != 0 {
		s.numbers.next() // there is a gap, even if the source sent nothing meanwhile
	}
}
