package slicer

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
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
	cameOnAir   bool             // all that has come of the newest chunk did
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

// covers reports whether a chunk with that date was on air up to its last picture, which was made span later.
func (a *airtime) covers(made unit.Instant, span time.Duration) bool {
	return !a.off.Touch(made, span) && !a.decided.Touch(made, span)
}

// coversAll is covers for the chunk's sound too, if that reaches back further than an ordinary camera's does.
func (a *airtime) coversAll(st Start, made unit.Instant, span time.Duration) bool {
	if st.Lead < chunkTime {
		return a.covers(made, span)
	}
	return a.covers(made.Add(-st.Lead), st.Lead+span)
}

// OnAir is coversAll for a second that a sender has kept, if it was made when its date says.
func OnAir(decided offair.Stretches, st Start, span time.Duration) bool {
	a := airtime{decided: decided}
	return a.coversAll(st, st.Made, min(span, longestChunk))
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

// wasOnAir is covers for a chunk that is whole.
func (s *Slicer) wasOnAir(h chunk.Header, parts ...[]byte) bool {
	return s.airtime.covers(h.Time, longestChunk) || s.airtime.covers(h.Time, s.span(slices.Concat(parts...)))
}

// A standing says whether a chunk belongs to the broadcast, by its date and by its arrival.
type standing struct{ dated, came bool }

func (s standing) inDoubt(why Delay) bool { return why == Unexplained && s.dated != s.came }

func (s standing) onAir(why Delay) bool {
	return why == InTransit && s.dated || why != InTransit && s.came
}

// standing returns that of the source's newest chunk, if it has the given span.
func (s *Slicer) standing(span time.Duration) standing {
	a, st := &s.airtime, s.start
	stands := standing{dated: a.coversAll(st, st.Made, span), came: a.cameOnAir && (st.Lead < chunkTime || a.coversAll(st, s.beganAt, 0))}
	if st.Later > 0 { // it would have come then, but for this origin's later feed
		stands.came = a.coversAll(st, s.beganAt.Add(-st.Later), span)
	}
	if waited := st.Held + st.Unread; waited >= chunkTime && !a.coversAll(st, st.Made.Add(-waited), st.Unread+span) {
		return standing{}
	}
	return stands
}

// judge reports whether the source's newest chunk may be kept, before it is whole. It waits if that depends on its span, or on an explanation.
func (s *Slicer) judge() (keep bool, waits *standing) {
	short, long, why := s.standing(0), s.standing(longestChunk), s.start.Delay
	if short.inDoubt(why) || long.inDoubt(why) || short.onAir(why) != long.onAir(why) {
		return true, &long
	}
	if !long.onAir(why) {
		s.discard(chunkTime)
	}
	return long.onAir(why), nil
}

// judgeWhole takes the source's newest chunk, which has waited to be whole.
func (s *Slicer) judgeWhole(c *openChunk) {
	whole := c.sign(s.cfg.Signer)
	span, why := s.span(whole.Bytes()), s.start.Delay
	if why == InTransit && s.fellBehind(whole.Bytes()) {
		why = Unexplained
	}
	switch *c.waits = s.standing(span); {
	case c.waits.inDoubt(why) && why != s.start.Delay && !s.start.Sent.IsZero():
		// The sender knows whether its camera or its line was slow, and offers the second again.
	case c.waits.inDoubt(why):
		s.airtime.waiting = append(s.airtime.waiting, c)
	case c.waits.onAir(why):
		s.cfg.OnUnshown(whole)
	default:
		s.discard(span)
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
// or because it was held back.
// It also counts the seconds of sound from before its picture that were on air.
func (s *Slicer) discard(span time.Duration) {
	a, st := &s.airtime, s.start
	heldFromAir := func(wait time.Duration) bool { return wait >= chunkTime && a.covers(st.Made.Add(-wait), span) }
	if st.MaybeLater > 0 && a.covers(st.Made.Add(-st.MaybeLater), span) || heldFromAir(st.Held) || heldFromAir(st.Held+st.Unread) {
		a.lost++
	}
	if st.Delay == AtSource {
		st.Made = s.beganAt.Add(-st.Later)
	}
	for back := chunkTime; back <= st.Lead; back += chunkTime {
		if a.covers(st.Made.Add(-back), chunkTime) {
			a.lost++
		}
	}
}

// admit takes the start of each chunk. It reports whether the chunk is kept, and whether it must wait first.
func (s *Slicer) admit(now unit.Instant, st Start) (keep bool, waits *standing) {
	a := &s.airtime
	if why, final := Explains(st.Delay, st.Break); final {
		s.settle(why)
	}
	if st.Delay != Unexplained {
		a.unexplained = 0
	}
	a.cameOnAir = !s.cfg.Ended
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
		if c.waits.onAir(why) {
			s.cfg.OnUnshown(c.sign(s.cfg.Signer))
		} else if why == Unexplained {
			s.airtime.lost++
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
	s.airtime.cameOnAir = false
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
	wasOffAir := func(c *openChunk) bool { return !s.wasOnAir(c.header, append(slices.Clip(c.parts), c.pending)...) }
	s.unnumbered = slices.DeleteFunc(s.unnumbered, wasOffAir)
	for _, c := range a.waiting {
		c.waits.dated = c.waits.dated && !wasOffAir(c)
	}
	if c := s.open; c != nil && c.waits == nil && decided.Touch(c.header.Time, longestChunk) {
		s.judgeOpen()
	}
}

// judgeOpen takes the open chunk from viewers, and keeps it for the archive if it may have been on air.
func (s *Slicer) judgeOpen() {
	keep, c := false, s.open
	if c != nil && c.header.Seq != 0 {
		keep, _ = s.judge()
		c.waits = new(standing) // its rest may yet fall behind
	}
	s.hide()
	if !keep && c != nil {
		s.AbortChunk()
		s.collect(c)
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
