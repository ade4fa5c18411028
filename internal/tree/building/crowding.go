package building

import (
	"cmp"
	"math"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

// mostOnHearsay bounds the screens in trouble that a directory is believed about, and so how long a lie keeps a screen waiting.
const mostOnHearsay = 30

// calmFactors says how much longer a line must be calm after each sign that it is crowded.
var calmFactors = [...]time.Duration{1, 4, 16, 32}

// crowding shares a line among screens that cannot reach each other. Each that finds the line full gives its picture up for a random time:
// first those with the full picture, then those that have just come, and last those that have long had the small one.
// It does so only where the directory says that many at the address feel the same. They may be strangers on other lines, so a calm line overrules that.
type crowding struct {
	screens  int // at the address, by the directory's last answer
	squeezed int // of those, the ones that have found their line full
	// Until sureUntil, by picture, the line is known not to carry that picture for all who want it.
	sureUntil [2]unit.Instant
	felt      wire.Squeeze // since the last visit
	lookedAt  unit.Instant
	queuedAt  unit.Instant // when either picture last met a queue
	signs     int          // that the screen itself has had of a crowded line, since the full picture last lasted
	shares    [2]share     // by picture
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

// hearOfCrowding takes the directory's word. A new screen on a line that has no room left puts off its first try.
func (s *Screen) hearOfCrowding(now unit.Instant, m *wire.Doors) {
	c := &s.crowding
	c.screens = int(m.Screens)
	if m.Squeeze == wire.NoSqueeze {
		return
	}
	c.squeezed = min(int(m.Squeezed), mostOnHearsay)
	if m.Squeeze == wire.AllSqueezed && c.sureUntil[chunk.Full] == 0 && s.seeking() && s.metAt == 0 {
		s.bar(now, chunk.Small, c.squeezed)
	}
	c.confirm(now, chunk.Full)
	if m.Squeeze == wire.AllSqueezed {
		c.confirm(now, chunk.Small)
	}
}

func (c *crowding) confirm(now unit.Instant, picture chunk.Picture) {
	c.sureUntil[picture] = now.Add(tuning.CrowdedFor)
}

// bar keeps the screen from taking a picture from outside. The more screens there are, the longer, so that few try at once.
func (s *Screen) bar(now unit.Instant, picture chunk.Picture, screens int) {
	pause := tuning.TrySmallEvery * time.Duration(min(max(screens, tuning.LeastSqueezed), maxListings))
	if picture == chunk.Full {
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
	if !s.alone() || !s.feeds[chunk.Full].HasSmall || c.screens < tuning.LeastSqueezed {
		clear(c.shares[:])
		return
	}
	for picture := range chunk.Picture(len(c.shares)) {
		f, sh := &s.feeds[picture], &c.shares[picture]
		sh.barred = now < sh.barredUntil
		if f.Parent.IsZero() || f.Indoors {
			sh.since = 0
			continue
		}
		sh.since = cmp.Or(sh.since, now)
		if f.Strained {
			c.metQueue(now)
		}
		s.press(now, picture, passed)
	}
	// On a crowded line, only a screen whose small picture has long come easily tries for the full one, and only if nobody waits.
	full, small := &c.shares[chunk.Full], &c.shares[chunk.Small]
	easy := small.since != 0 && now.Sub(max(small.since, small.strainedAt)) > tuning.SettledAfter && now >= c.sureUntil[chunk.Small]
	switch {
	case full.since != 0 && now.Sub(full.since) > tuning.CrowdedFor:
		c.signs = 0
	case s.calm(now):
		full.barred, full.barredUntil = false, 0
	case now < c.sureUntil[chunk.Full] && full.since == 0 && !full.barred && !easy:
		s.bar(now, chunk.Full, c.squeezed)
	}
}

// metQueue counts a new queue as a sign of a shared line if the screen cannot have made it, by catching up or with the full picture.
func (c *crowding) metQueue(now unit.Instant) {
	if c.shares[chunk.Full].since == 0 && now.Sub(max(c.shares[chunk.Small].since, c.queuedAt)) > tuning.QueuesApart {
		c.signs++
	}
	c.queuedAt = now
}

// calm reports whether the small picture has met no queue for so long that the line cannot be full, whatever others say.
// Screens that do share a line wait for different times, and the first to overfill it makes the rest begin again.
func (s *Screen) calm(now unit.Instant) bool {
	c := &s.crowding
	since := c.shares[chunk.Small].since
	return since != 0 && now.Sub(max(since, c.queuedAt)) > s.staggered(tuning.CalmAfter*calmFactors[min(c.signs, len(calmFactors)-1)])
}

// staggered returns this screen's time between d and three times that, so that those on one line do not all act at once.
func (s *Screen) staggered(d time.Duration) time.Duration {
	return d + 2*d*time.Duration(s.lot)/math.MaxUint8
}

// press adds up the time for which a picture has met a full line. A queue alone counts only where the line is known to be crowded,
// because a screen that catches up on a narrow line of its own makes one too.
func (s *Screen) press(now unit.Instant, picture chunk.Picture, passed time.Duration) {
	c, f := &s.crowding, &s.feeds[picture]
	sh, small, sure := &c.shares[picture], picture == chunk.Small, now < c.sureUntil[picture]
	watching := small && sh.backoff == 0 && (f.Played || s.feeds[chunk.Full].Played) // one that has had to give up is a newcomer again
	settled := now.Sub(sh.since) > tuning.SettledAfter || watching
	takesBoth := c.shares[chunk.Full].since != 0 && c.shares[chunk.Small].since != 0
	queued := f.Strained && (small || c.signs > 0) && (now < c.sureUntil[chunk.Small] || sure && !settled && sh.backoff != 0)
	if !f.Choked && !queued || small && (takesBoth || settled && !f.Late) {
		sh.pressure = max(0, sh.pressure-passed/2)
		return
	}
	sh.pressure += passed
	if sh.pressure < tuning.SqueezedAfter {
		return
	}
	sh.strainedAt = now
	limit := tuning.SqueezedAfter
	if small && settled {
		limit = tuning.SettledBears
	}
	switch {
	case takesBoth: // that alone may fill a line of its own
	case f.Choked && small:
		c.felt = wire.AllSqueezed
	case f.Choked && (f.Fitted || sure): // a full picture that has never fitted shows only that the line is slow
		c.felt = wire.FullSqueezed
	}
	unanswered := s.visits.misses > visitsBeforeGoing && c.felt != wire.NoSqueeze // the line may be too full for the directory's word
	if sh.pressure > s.staggered(limit) && (sure || unanswered) {
		c.confirm(now, chunk.Full)
		c.confirm(now, picture)
		s.bar(now, picture, c.screens)
		if !small {
			c.signs++
		}
	}
}
