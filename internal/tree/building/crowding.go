package building

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

// crowding shares a line among screens that cannot reach each other. Each that finds the line full gives its picture up for a random time:
// first those with the full picture, then those that have just come, and last those that have long had the small one.
// It does so only where the directory says that many at the address feel the same, so a stranger's slow line costs nobody else anything.
type crowding struct {
	screens      int          // at the address, by the directory's last answer
	squeezed     int          // of those, the ones that have found their line full
	sureUntil    unit.Instant // the directory has confirmed that the line is crowded
	starvedUntil unit.Instant // and that it is so without any full pictures
	felt         wire.Squeeze // since the last visit
	lookedAt     unit.Instant
	shares       [2]share // by picture
}

// share is one picture's use of a crowded line.
type share struct {
	since       unit.Instant  // it has come from outside since then; zero if it does not
	pressure    time.Duration // rises while the line is full, and falls half as fast
	strainedAt  unit.Instant
	barredUntil unit.Instant
	barred      bool
	backoff     unit.Backoff
}

func (s *Screen) alone() bool { return s.family.size == 1 && s.family.parent == nil }

// least returns the picture that takes the least of the line.
func (s *Screen) least() chunk.Picture {
	if s.feeds[chunk.Full].HasSmall {
		return chunk.Small
	}
	return chunk.Full
}

// hearOfCrowding takes the directory's word. A new screen on a crowded line puts off what would not fit.
func (s *Screen) hearOfCrowding(now unit.Instant, m *wire.Doors) {
	c := &s.crowding
	c.screens = int(m.Screens)
	if m.Squeeze == wire.NoSqueeze {
		return
	}
	c.squeezed = int(m.Squeezed)
	if m.Squeeze == wire.AllSqueezed && c.sureUntil == 0 && s.seeking() && s.metAt == 0 {
		s.bar(now, s.least(), c.squeezed)
	}
	c.sureUntil = now.Add(tuning.CrowdedFor)
	if m.Squeeze == wire.AllSqueezed {
		c.starvedUntil = c.sureUntil
	}
}

// bar keeps the screen from taking a picture from outside. The more screens there are, the longer, so that few try at once.
func (s *Screen) bar(now unit.Instant, picture chunk.Picture, screens int) {
	pause := tuning.TryLeastEvery * time.Duration(min(screens, maxListings))
	if picture != s.least() {
		pause *= tuning.FullTriesRarer
	}
	sh := &s.crowding.shares[picture]
	*sh = share{barred: true, backoff: sh.backoff}
	sh.barredUntil = now.Add(sh.backoff.Next(s.rand, pause, 4*pause))
}

// shareLine follows how full the line is, and gives up what it cannot carry.
func (s *Screen) shareLine(now unit.Instant) {
	c := &s.crowding
	passed := min(now.Sub(c.lookedAt), tuning.SlowRound)
	c.lookedAt = now
	for picture := range chunk.Picture(len(c.shares)) {
		f, sh := &s.feeds[picture], &c.shares[picture]
		if !s.alone() { // one copy serves several here
			*sh = share{}
		}
		sh.barred = now < sh.barredUntil
		if f.Parent.IsZero() || f.Indoors || c.screens < tuning.LeastSqueezed {
			sh.since = 0
			continue
		}
		if sh.since == 0 {
			sh.since = now
		}
		s.press(now, picture, passed)
	}
	// On a crowded line, only a screen whose small picture has long come easily tries for the full one.
	full, small := &c.shares[chunk.Full], &c.shares[chunk.Small]
	easy := small.since != 0 && now.Sub(max(small.since, small.strainedAt)) > tuning.SettledAfter
	if now < c.sureUntil && s.alone() && s.least() == chunk.Small && full.since == 0 && !full.barred && !easy {
		s.bar(now, chunk.Full, c.squeezed)
	}
}

func (s *Screen) press(now unit.Instant, picture chunk.Picture, passed time.Duration) {
	c, f := &s.crowding, &s.feeds[picture]
	sh, least := &c.shares[picture], picture == s.least()
	settled := now.Sub(sh.since) > tuning.SettledAfter
	ownFault := picture == chunk.Small && c.shares[chunk.Full].since != 0
	if !f.Strained || least && settled && !f.Late || ownFault {
		sh.pressure = max(0, sh.pressure-passed/2)
		return
	}
	sh.pressure += passed
	if sh.pressure >= tuning.SqueezedAfter {
		sh.strainedAt = now
	}
	// A full picture that has never fitted shows only that the line is slow, and not that it is shared.
	if sh.pressure >= tuning.SqueezedAfter && (least || f.Fitted || now < c.sureUntil) {
		c.felt = wire.FullSqueezed
		if least {
			c.felt = wire.AllSqueezed
		}
	}
	limit := tuning.SqueezedAfter
	if least {
		limit = tuning.NewcomerBears
	}
	if least && settled {
		limit = tuning.SettledBears
	}
	// Each screen bears up to three times that, so that they do not all go at once.
	limit += 2 * limit * time.Duration(s.lot) / 255
	confirmed := now < c.starvedUntil || !least && now < c.sureUntil
	unanswered := s.visits.misses > visitsBeforeGoing && c.felt != wire.NoSqueeze // the line may be too full for the directory's word
	if sh.pressure > limit && (confirmed || unanswered) {
		c.sureUntil = now.Add(tuning.CrowdedFor)
		if least {
			c.starvedUntil = c.sureUntil
		}
		s.bar(now, picture, c.screens)
	}
}
