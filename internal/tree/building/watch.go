package building

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

// watch holds a parent to what it says. Whatever a neighbour claims, it can cost a screen only time.
type watch struct {
	owed     tally // the parent has a picture that does not arrive
	dark     tally // no picture arrives as it should
	lookedAt unit.Instant
	cheated  bool // the parent has sent a forged slice
	lack     lack
	// The screen may ask outside for what it lacks from outingAt on, for tuning.OutingLasts.
	outingAt unit.Instant
	outing   bool
	// An heir's next try for the full picture is due at retestAt, unless that is zero. Only a try that it has made lengthens the wait.
	retestAt unit.Instant
	retest   unit.Backoff

	// A screen that wants only the small picture fetches it by itself once its parent has lacked it for a while, since smallAt.
	smallAt      unit.Instant
	fetchesSmall bool
}

// tally is the time for which something has been wrong. It falls half as fast while all is well, so a good moment does not undo it.
type tally time.Duration

func (t *tally) add(passed time.Duration, wrong bool) {
	if !wrong {
		passed /= -2
	}
	*t = min(max(0, *t+tally(passed)), tally(tuning.HeirPatience))
}

// lack is what a screen has to wait for.
type lack uint8

const (
	lacksNothing lack = iota
	lacksFull
	heirLacksFull
	lacksAll
	heirLacksAll
)

func (w *watch) restart() { *w = watch{} }

// judgeParent leaves a parent that has gone, that does not deliver, or whose tree has less than this screen gets by itself.
func (s *Screen) judgeParent(now, readUpTo unit.Instant) {
	parent, w := s.family.parent, &s.watch
	silent, owed := false, false
	for picture := range s.feeds {
		f := &s.feeds[picture]
		silent = silent || f.Silent && f.Parent == parent.id
		owed = owed || f.Wanted && !f.Healthy && !f.Busy && parent.said.Flowing[picture] && parent.said.Tips[picture].Sub(f.Tip) > tuning.CloseEnough
		if f.Wanted && parent.said.Flowing[picture] {
			break // the small picture does not matter beside the full one
		}
	}
	passed := min(now.Sub(w.lookedAt), 2*lookEvery)
	w.owed.add(passed, owed)
	w.dark.add(passed, !s.sound())
	switch w.lookedAt = now; {
	case silent && readUpTo.Sub(parent.heardAt) > s.node.Tuning.Silence:
		parent.refusedAt = now
		s.family.leave(now)
	case w.cheated || w.owed > tally(tuning.CheatedAfter):
		s.meetings.shun(shunned{peer: parent.id, until: now.Add(tuning.AvoidFor)})
		s.family.leave(now)
	case s.merit.Picture() > parent.said.Head.Merit.Picture() && s.places > 0 && (s.feeds[chunk.Full].Fitted || !s.testsLine()):
		s.heir = true
		s.family.leave(now)
		if s.merit.Picture() == wire.GetsFull { // it was the old head's own link that was slow, and not the line
			s.slowUntil, s.downlink = 0, 0
		}
	case s.betterFed(now) != nil:
		better := s.betterFed(now)
		parent.refusedAt = now
		s.family.leave(now)
		s.family.asked, s.family.askedAt = better, now
	default:
		s.judgeWait(now)
	}
}

// betterFed returns a neighbour with a place and a sound picture, if neither this screen nor its parent has one.
// A parent on a weak link is still heard, so nothing else would make its children follow the heir.
func (s *Screen) betterFed(now unit.Instant) *neighbour {
	if s.sound() || s.family.parent.said.Sound || s.watch.dark < tally(tuning.CheatedAfter) {
		return nil
	}
	for _, n := range s.neighbours {
		if s.mayAsk(now, n) && n.said.Sound && takes(vacancyAt(&n.said.Door), s.family.best) {
			return n
		}
	}
	return nil
}

// testsLine reports whether the screen gets the full picture from outside, over a line that its head calls slow.
// The first moments come well over any line, so they prove nothing, for this screen or for the head.
func (s *Screen) testsLine() bool {
	return s.family.parent.said.SlowLine && s.merit.Picture() == wire.GetsFull
}

// judgeWait lets a screen try outside now and then while its tree brings it less than it wants, because the head may be at fault.
func (s *Screen) judgeWait(now unit.Instant) {
	w, full := &s.watch, &s.feeds[chunk.Full]
	lacks, patience := lacksNothing, time.Duration(0)
	screens := time.Duration(s.head().Screens)
	switch {
	case !s.sound() && s.heir:
		lacks, patience = heirLacksAll, tuning.HeirPatience
	case !s.sound():
		lacks, patience = lacksAll, min(2*tuning.HeirPatience*max(screens, 2), tuning.DarkPatience)
	case full.Wanted && !full.Flowing && s.heir && s.family.parent.said.SlowLine:
		lacks, patience = heirLacksFull, tuning.SmallPatience
	case full.Wanted && !full.Flowing:
		lacks, patience = lacksFull, tuning.SmallPatience*min(max(screens, 1), maxListings)
	}
	if lacks != w.lack || now > w.outingAt.Add(tuning.OutingLasts) {
		// A head cannot tell a slow line from its own poor Wi-Fi. So its heir tests that soon, and then ever more seldom.
		// The head's own tries bring a moment of the full picture, and must not put that off.
		if lacks == heirLacksFull {
			if w.retestAt == 0 {
				w.retestAt = now.Add(w.retest.Next(s.rand, tuning.OutingLasts, patience))
			}
			patience = max(w.retestAt.Sub(now), tuning.HeirPatience)
		} else if lacks != heirLacksAll {
			patience = unit.Jitter(s.rand, patience)
		} else if lacks != w.lack {
			patience -= time.Duration(w.dark)
		}
		w.lack, w.outingAt = lacks, now.Add(patience)
	}
	if w.smallAt == 0 || full.Wanted || s.family.parent.said.Flowing[chunk.Small] || !s.family.parent.said.Flowing[chunk.Full] {
		w.smallAt = now
	}
	w.fetchesSmall = now.Sub(w.smallAt) > tuning.HeirPatience
	w.outing = lacks != lacksNothing && now >= w.outingAt
	if w.outing && lacks == heirLacksFull {
		w.retestAt = 0
	}
}
