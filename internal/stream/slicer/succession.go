package slicer

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

const (
	// A run that takes over shows no chunk that began more than maxResumed ago. Viewers could not catch up from there in time.
	maxResumed = 4 * time.Second
	// One that is Relieving may go back by maxRelieved, since those viewers need no time to find it.
	maxRelieved = 5500 * time.Millisecond
	// It also signs unarchivedChunks of those that the last run did show, which may have died before they were archived.
	unarchivedChunks = 6
)

// Succession says how a run goes on from another that it takes over from.
type Succession struct {
	// Epoch is the highest that is known to be in use.
	Epoch uint32
	// Place is that of the run's first chunk. With zero, its chunks do not continue the last run's.
	Place uint32
	// FromBridge says that the last run was sending a bridge.
	FromBridge bool

	after          uint64 // the chunk that the run continues, if it has found that in its own source
	late           bool   // chain.Record.Late
	unshown, shown []*Take
	// counted says that the run waits for the take with its Place, if the buffer has yet to get that.
	counted bool
}

// Succeed plans a run that goes on from the buffer. lacked is the first chunk that viewers do not have
// whole, and began is when the last one that they do have began. lost says that the last run may not archive its chunks.
func (b *Buffer) Succeed(now unit.Instant, epoch uint32, lacked uint64, began unit.Instant, lost bool) *Succession {
	s := &Succession{Epoch: epoch, counted: lacked != 0 && (b.InStep() || b.countPastCut())}
	takes, place := b.Takes(), chunk.PlaceOf(lacked)
	if s.counted {
		takes = slices.DeleteFunc(takes, func(t *Take) bool { return t.Place == 0 })
	}
	next := slices.IndexFunc(takes, func(t *Take) bool {
		return s.counted && t.Place >= place || !s.counted && t.Made.Sub(began) > chunkTime/2
	})
	if next < 0 {
		next = len(takes)
	}
	// A pause breaks the count, but the last chunk before it can still be found. Dates cannot tell a short one from its successor.
	last := slices.IndexFunc(takes, func(t *Take) bool { return t.Whole && t.Place == place-1 && SamePictures(t.print, b.Newest().Print) })
	found := !s.counted && last >= 0 && lacked == b.Newest().Seq+1 && !b.inShortLoop()
	if found {
		next = last + 1
	}
	if found || s.counted {
		s.after = lacked - 1
	}
	from := next
	for lost && s.counted && from > max(0, next-unarchivedChunks) && b.wasSigned(takes[from-1]) {
		from--
	}
	if !s.counted && !found && from > 0 && !b.skew.has(b.skew.otherPast, takes[from-1].print) {
		from-- // the other origin may have stopped within it
	}
	oldest := maxResumed + b.apart() // viewers of the later feed were that much further from live already
	oldest += standingLateness(takes)
	if s.counted && b.Relieving {
		oldest = max(oldest, maxRelieved)
	}
	// Viewers who have waited at a pause in the other origin's later feed get all that has come here meanwhile, unless it was too old when it came.
	tooOld := func(t *Take) bool { return t.came.Sub(t.Made) > oldest+t.Burst }
	awaited := func(t *Take) bool { return b.Awaited && now.Sub(t.came) < maxSkew+2*chunkTime && !tooOld(t) }
	if b.Awaited && slices.ContainsFunc(takes[next:], tooOld) {
		oldest -= maxResumed - BudgetBurst // of an encoder's queue, viewers get only what the budget lets out at once
	}
	for next < len(takes) && takes[next].Whole && now.Sub(takes[next].Made) > oldest && !awaited(takes[next]) {
		next++
	}
	// With nothing known of the last run, the archive gets all that came since it stopped and that neither origin has signed.
	for lacked == 0 && from < next && (takes[from].settled || b.skew.has(b.skew.otherPast, takes[from].print)) {
		from++
	}
	s.unshown, s.shown = takes[from:next], takes[next:]
	switch {
	case found:
		s.Place = place
	case !s.counted && lacked != 0 && b.inShortLoop():
		// The dates have decided. With places that agree, viewers do not take the loop's next round for seconds that they have played.
		s.Place = place - min(place, uint32(len(s.unshown)))
	case !s.counted:
	case from == len(takes):
		s.Place = place
	case next == len(takes) && takes[next-1].Place+1 < place:
		s.unshown, s.Place = nil, place // this origin's feed is the later one
	default:
		s.Place = takes[from].Place
	}
	return s
}

// Backlog returns how long ago the first chunk that the run shows has come, or zero if it has yet to come.
func (s *Succession) Backlog(now unit.Instant) time.Duration {
	if len(s.shown) == 0 {
		return 0
	}
	return now.Sub(s.shown[0].came)
}

// inShortLoop reports whether the source has lately been one.
func (b *Buffer) inShortLoop() bool {
	return slices.ContainsFunc(b.skew.own, func(d dated) bool { return b.skew.inShortLoop(d.print) })
}

// apart returns how far apart the two origins' feeds are. Those that are level may be a chunk apart when one is signed.
func (b *Buffer) apart() time.Duration {
	apart := b.skew.later().Abs()
	if b.lead > longestChunk {
		apart = max(apart, b.lead)
	}
	return min(apart, maxSkew)
}

// standingLateness returns how late a source is that does not catch up. Passing over its chunks would bring viewers no nearer to live.
func standingLateness(takes []*Take) time.Duration {
	if n := len(takes); n > 1 {
		last := takes[n-1]
		if late := last.came.Sub(last.dated); late > chunkTime && !gains(last.came.Sub(takes[n-2].came), last.Start) {
			return late
		}
	}
	return 0
}

// Resume signs what the succession found in the buffer. The source's open chunk, if it is among that, stays open.
func (s *Slicer) Resume(now unit.Instant) {
	plan := s.cfg.Succeeds
	s.signTakes(now, plan.unshown, true)
	s.signTakes(now, plan.shown, false)
	plan.unshown, plan.shown = nil, nil
}

// GoOnAbove has a run that has started succeed itself, in an epoch above the given one. It begins with the takes that it has
// given its last numbers to, at the same places, so viewers miss none and play none twice. It does nothing while a chunk is about to be released.
func (s *Slicer) GoOnAbove(now unit.Instant, epoch uint32, takes []*Take) {
	n := &s.numbers
	from, first := len(takes), n.seq
	switch c := s.shown(); {
	case c != nil && (c.whole != nil || from == 0 || takes[from-1].Whole):
		return
	case c != nil:
		from, s.open = from-1, nil
	case s.open != nil || s.cfg.Ended:
		from, takes = 0, nil
	}
	for _, t := range slices.Backward(takes[:from]) {
		mayBeOffAir := t.Delay != InTransit && !s.datedOnAir(t) // signTakes leaves out those that are sure to be
		if !t.Whole || t.seq == 0 || t.seq != first-1 || mayBeOffAir {
			break
		}
		from, first = from-1, first-1
	}
	n.succeed(usedNumber{1, n.began}.floorAt(now), &Succession{Epoch: epoch, Place: chunk.PlaceOf(first), after: first - 1})
	s.signTakes(now, takes[from:], false)
}

// CatchUp signs chunks that have waited in a Buffer. The source's open chunk, if it is among them, stays open.
func (s *Slicer) CatchUp(now unit.Instant, takes []*Take) { s.signTakes(now, takes, false) }

func (s *Slicer) signTakes(now unit.Instant, takes []*Take, hidden bool) {
	for _, t := range takes {
		s.noteStart(now, t.Start)
		if _, offAir := s.beforeItsWait(chunkTime); offAir && !t.settled {
			s.refuse(now, t)
			continue
		}
		if !s.datedOnAir(t) && t.Delay == InTransit {
			s.numbers.next()
			continue
		}
		s.own, s.sent = sourceBudget{}, unit.Bucket{} // these bytes came over seconds
		if s.open = (&openChunk{header: s.header(t.Start)}); hidden {
			s.hide()
		} else {
			s.idle, s.open.bridged = false, s.bridge.takes(&s.open.header)
		}
		s.Took(t)
		s.Write(now, t.Bytes)
		if t.Whole {
			s.EndChunk(now)
		}
		s.beganAt = t.came // or the next chunk would seem to catch up, and be passed over
	}
}

// refuse passes over a take that may have waited since a time off air. It sets that aside if it may also be part of the show.
func (s *Slicer) refuse(now unit.Instant, t *Take) {
	lost := s.airtime.lost
	s.numbers.next()
	s.beganAt, t.settled = t.came, true
	if s.discard(chunkTime); s.airtime.lost == lost {
		return
	}
	if s.collect(&openChunk{pending: t.Bytes}, true); t.Whole {
		s.EndChunk(now)
	}
}

// datedOnAir reports whether a take was on air, if its date is true.
func (s *Slicer) datedOnAir(t *Take) bool {
	onAir := func(span time.Duration) bool { return s.airtime.all().Judge(t.ByDate(span)) == offair.OnAir }
	return onAir(longestChunk) || t.Whole && onAir(s.span(t.Bytes))
}

// Took notes that a take is the chunk which has just begun. A nil one is ignored.
func (s *Slicer) Took(t *Take) {
	if t == nil {
		return
	}
	t.settled, t.seq = true, 0
	if s.shown() != nil {
		t.seq = s.numbers.seq
	}
}

// Waits reports whether the run has yet to get the chunk at which it goes on. Only the places in its Buffer tell it which that is.
func (s *Slicer) Waits() bool { return s.cfg.Succeeds != nil && s.cfg.Succeeds.counted }

// Wants reports whether a chunk that begins now is one that the run has yet to sign. It is not if the last run was further into the source.
func (s *Slicer) Wants(t *Take) bool {
	if !s.Waits() {
		return true
	}
	plan := s.cfg.Succeeds
	plan.counted = t.Place != 0 && t.Place < chunk.PlaceOf(s.numbers.seq)
	return !plan.counted
}
