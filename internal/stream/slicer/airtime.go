package slicer

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/sent"
)

// A Delay says why a chunk comes later than its date.
type Delay = sent.Delay

// The delays.
const (
	InTransit   = sent.InTransit
	AtSource    = sent.AtSource
	Unexplained = sent.Unexplained
)

const (
	// UsualDelay is how long after its date a chunk may come without an explanation.
	UsualDelay = longestChunk
	// explainedWithin is how long chunks wait for an explanation.
	explainedWithin = 24 * time.Second
	// MaxUnexplained is how many of them may wait.
	MaxUnexplained = 32
)

// Explains returns what a chunk's delay says of the unexplained chunks before it, and whether that is the last word on them.
func Explains(delay Delay, isBreak bool) (why Delay, final bool) {
	if isBreak && delay != AtSource {
		return Unexplained, true // another encoder's clock says nothing of the last one's
	}
	return delay, delay != Unexplained
}

// FellBehind reports whether a chunk took so much longer to come than its timestamps span that its own delay needs an explanation.
func FellBehind(took, span time.Duration) bool { return took-span > UsualDelay }

// airtime decides which chunks belong to the broadcast. A late chunk may be dated on one side of an end or a reopening, and come on
// the other. The date decides if the chunk was held up in transit, and the arrival if the source's clock is at fault. Until that is known,
// the chunk waits. If it never is, what came on air is archived, and what came off air is counted as lost.
type airtime struct {
	off         offair.Stretches // as this run has carried them out, oldest first; the last is open while the broadcast is ended
	decided     offair.Stretches // as the operator has dated them, perhaps at the other origin
	waiting     []*openChunk
	unexplained unit.Instant // since when chunks have been waiting, or zero
	lost        int
}

// maxOffAir is how many times off air are remembered.
const maxOffAir = 16

func (a *airtime) end(now unit.Instant) {
	a.off = append(a.off[max(0, len(a.off)+1-maxOffAir):], offair.Stretch{From: now, To: unit.Never})
}

func (a *airtime) reopen(now unit.Instant) { a.off[len(a.off)-1].To = now }

// all returns the stretches of both kinds.
func (a *airtime) all() offair.Stretches { return slices.Concat(a.off, a.decided) }

// Timing returns that of a chunk whose pictures span some time. It began to arrive at came, and took so long.
// Its sound counts too, if that reaches back further than an ordinary camera's does.
func (st Start) Timing(span time.Duration, came unit.Instant, took time.Duration) offair.Timing {
	return offair.Timing{Dated: st.reading(st.Made, span), Came: st.reading(came, took), Delay: st.Delay}
}

// ByDate is Timing for a chunk whose date is true.
func (st Start) ByDate(span time.Duration) offair.Timing { return st.Timing(span, st.Made, span) }

func (st Start) reading(made unit.Instant, span time.Duration) offair.Reading {
	if st.Lead < chunkTime {
		return offair.Reading{Made: made, Span: span}
	}
	return offair.Reading{Made: made.Add(-st.Lead), Span: st.Lead + span}
}

// span returns how long a whole chunk took to make.
func (s *Slicer) span(whole []byte) time.Duration {
	if s.cfg.Span != nil {
		if span, known := s.cfg.Span(whole); known {
			return min(span, longestChunk)
		}
	}
	return chunkTime
}

// wasOffAir judges a whole chunk by its date.
func (s *Slicer) wasOffAir(c *openChunk) bool {
	return s.airtime.all().Touch(c.header.Time, s.span(slices.Concat(append(slices.Clip(c.parts), c.pending)...)))
}

// timing returns that of the source's newest chunk, if it has the given span and takes so long to come.
func (s *Slicer) timing(span, takes time.Duration) offair.Timing {
	st := s.start
	if delivered, offAir := s.beforeItsWait(span); offAir { // holding back what came off air does not put it on air
		return delivered
	}
	return st.Timing(span, s.beganAt.Add(-max(0, st.Later)), takes) // it would have come then, but for this origin's later feed
}

// beforeItsWait returns the timing of the source's newest chunk by when it may have been ready, and whether that touches a time off air.
func (s *Slicer) beforeItsWait(span time.Duration) (_ offair.Timing, offAir bool) {
	st := s.start
	waited := st.Held + st.Unread
	delivered := Start{Made: st.Made.Add(-waited), Lead: st.Lead}.ByDate(st.Unread + span)
	return delivered, waited >= chunkTime && s.airtime.all().Judge(delivered) == offair.OffAir
}

// took returns for how long the source's newest chunk has been coming, with both ends included.
func (s *Slicer) took() time.Duration { return s.wroteAt.Sub(s.beganAt) + time.Nanosecond }

// judge reports whether the source's newest chunk may be kept, before it is whole. It waits if that depends on its span, or on an explanation.
func (s *Slicer) judge() (keep bool, waits *offair.Timing) {
	all, longest := s.airtime.all(), s.timing(longestChunk, s.took()+longestChunk)
	verdict := all.Judge(longest)
	if verdict.Unsure() || verdict != all.Judge(s.timing(0, s.took())) {
		return true, &longest
	}
	if verdict == offair.OffAir {
		s.discard(chunkTime)
	}
	return verdict == offair.OnAir, nil
}

// judgeWhole takes the source's newest chunk, which has waited to be whole.
func (s *Slicer) judgeWhole(c *openChunk) {
	whole := c.sign(s.cfg.Signer)
	span := s.span(whole.Bytes())
	if *c.waits = s.timing(span, s.took()); s.start.Delay == InTransit && s.fellBehind(whole.Bytes()) {
		c.waits.Delay = Unexplained
	}
	switch verdict := s.airtime.all().Judge(*c.waits); {
	case verdict.Unsure() && c.waits.Delay != s.start.Delay && !s.start.Sent.IsZero():
		// The sender knows whether its camera or its line was slow, and offers the second again.
	case verdict.Unsure():
		s.airtime.waiting = append(s.airtime.waiting, c)
	case verdict == offair.OnAir:
		s.cfg.OnUnshown(whole)
	default:
		before := s.airtime.lost
		s.discard(span)
		c.lost = s.airtime.lost > before
		s.setAside(c)
	}
}

// fellBehind is FellBehind for the source's newest chunk, if that has timestamps.
func (s *Slicer) fellBehind(whole []byte) bool {
	if s.cfg.Span == nil {
		return false
	}
	span, known := s.cfg.Span(whole)
	return known && FellBehind(s.wroteAt.Sub(s.beganAt), span)
}

// discard counts the source's newest chunk as lost if it only seems to be off air because its feed may be the later one,
// or because it was held back, or may have waited on the encoder's side.
// It also counts the seconds of sound from before its picture that were on air.
func (s *Slicer) discard(span time.Duration) {
	a, st := &s.airtime, s.start
	off := a.all()
	heldFromAir := func(wait time.Duration) bool { return wait >= chunkTime && !off.Touch(st.Made.Add(-wait), span) }
	cameOnAir := st.Unread >= chunkTime && !off.Touch(s.beganAt.Add(-st.Held), span)
	if st.MaybeLater > 0 && !off.Touch(st.Made.Add(-st.MaybeLater), span) || heldFromAir(st.Held) || heldFromAir(st.Held+st.Unread) || cameOnAir {
		a.lost++
	}
	if st.Delay == AtSource {
		st.Made = s.beganAt.Add(-st.Later)
	}
	for back := chunkTime; back <= st.Lead; back += chunkTime {
		if !off.Touch(st.Made.Add(-back), chunkTime) {
			a.lost++
		}
	}
}

// admit takes the start of each chunk. It reports whether the chunk is kept, and whether it must wait first.
func (s *Slicer) admit(now unit.Instant, st Start) (keep bool, waits *offair.Timing) {
	a := &s.airtime
	if why, final := Explains(st.Delay, st.Break); final {
		s.settle(why)
	}
	if st.Delay != Unexplained {
		a.unexplained = 0
	}
	if keep, waits = s.judge(); waits != nil && st.Delay == Unexplained && a.unexplained == 0 {
		a.unexplained = now
	}
	return keep, waits
}

// overdue reports whether the chunks that wait will get no explanation.
func (a *airtime) overdue(now unit.Instant) bool {
	return a.unexplained != 0 && now.Sub(a.unexplained) > explainedWithin || len(a.waiting) > MaxUnexplained
}

// settle archives, counts or discards the chunks that have waited.
func (s *Slicer) settle(why Delay) {
	for _, c := range s.airtime.waiting {
		switch s.airtime.all().Judge(c.waits.Explained(why)) {
		case offair.OnAir, offair.SeemsOnAir:
			s.cfg.OnUnshown(c.sign(s.cfg.Signer))
		case offair.SeemsOffAir:
			s.airtime.lost, c.lost = s.airtime.lost+1, true
			s.setAside(c)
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
func (s *Slicer) End(now unit.Instant) {
	if s.cfg.Ended {
		return
	}
	s.cfg.Ended = true
	s.airtime.end(now)
	s.judgeOpen()
}

// SetOffAir takes all the stretches that the operator has decided on. The run may hear of one late, or only when it is over,
// so it judges again every chunk that it has yet to release.
func (s *Slicer) SetOffAir(now unit.Instant, decided offair.Stretches) {
	a := &s.airtime
	// A reopening that another clock has dated ahead would cost seconds of the show.
	decided = slices.DeleteFunc(slices.Clone(decided), func(o offair.Stretch) bool { return o.To != unit.Never && o.To.Sub(now) > chunkTime })
	if slices.Equal(decided, a.decided) {
		return
	}
	a.decided = decided
	s.unnumbered = slices.DeleteFunc(s.unnumbered, s.wasOffAir)
	if c := s.open; c != nil && c.waits == nil && decided.Touch(c.header.Time, longestChunk) {
		s.judgeOpen()
	}
}

// judgeOpen takes the open chunk from viewers, and keeps it for the archive if it may have been on air.
func (s *Slicer) judgeOpen() {
	keep, c, lost := false, s.open, s.airtime.lost
	if c != nil && c.header.Seq != 0 {
		keep, _ = s.judge()
		c.waits = new(offair.Timing) // its rest may yet fall behind
	}
	s.hide()
	if !keep && c != nil {
		s.AbortChunk()
		s.collect(c, s.airtime.lost > lost)
	}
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
