package slicer

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// Two runs must never share a chunk number, even if they start from one copy of a disk and never hear of each
// other. So each run takes an epoch of its own, which has numbers for 12 days or more. Epochs pass with the clock,
// about a thousand a second, and a run draws one at random from the second before it starts. While the clock is
// right, a new run therefore outranks every earlier one. It also draws the place at which it begins. The first
// origin takes odd epochs and the backup even ones, so those two cannot meet even by chance.
//
// The record on disk only lets a restart check its clock, so signing never waits for it.
const (
	// listenFor is how long a restarted origin waits for peers to show it their
	// numbers. It is over drawFrom, so no two runs on one machine draw from the same epochs.
	listenFor = 1200 * time.Millisecond
	drawFrom  = time.Second
	// After halfLife, half of all epochs have passed. They pass ever more slowly, and so never run out.
	halfLife = 48 * 24 * time.Hour
	// When a peer shows a running origin another run's number, the origin skips the epochs that have passed
	// since. An age outside these bounds means that the clocks disagree, and it leaps at random.
	leastAge, mostAge = -2 * time.Second, time.Hour
	// A leap skips between 1/(2*leapShare) and 1/leapShare of the epochs that are left: at first about a day's worth.
	leapShare = 32
	// leastChoice is the fewest epochs that a run draws from.
	leastChoice = 8
)

// epochAfter returns the epoch that the clock has reached a given time after it was at this one.
func epochAfter(epoch uint32, d time.Duration) uint32 {
	left := float64(math.MaxUint32 - epoch)
	passed := left / (1 + math.MaxUint32/left*float64(halfLife)/float64(max(d, 1)))
	return epoch + uint32(passed)
}

// A usedNumber is a number that an earlier run used, and when, on that run's clock.
type usedNumber struct {
	seq uint64
	at  unit.Instant
}

// floorAt returns an epoch such that a run which starts above it now outranks t's, and all that began since on the same clock.
func (t usedNumber) floorAt(now unit.Instant) uint32 {
	return epochAfter(chunk.EpochOf(t.seq), now.Sub(t.at)-drawFrom)
}

// numbers hands out chunk numbers and slice positions that no other run uses.
type numbers struct {
	pos chunk.Pos // of the next slice; zero until the run has started
	seq uint64    // of the next chunk
	// first is the lowest number of the present epoch.
	first uint64
	after uint64 // chain.Record.After
	// firstToShow says that the epoch goes on from another, and has yet to give viewers a chunk.
	firstToShow bool

	reserve func(uint64)
	random  *rand.Rand
	backup  bool

	began, startAt  unit.Instant
	floor           uint32 // the run must start above this epoch
	knowsEarlierRun bool   // the disk or a peer knew of an earlier run
	clockSetBack    bool   // one of them is dated in the future, or before the broadcast began
}

func newNumbers(now unit.Instant, cfg *Config) numbers {
	n := numbers{reserve: cfg.Reserve, random: rand.New(rand.NewPCG(cfg.Seed, cfg.Run)), backup: cfg.Backup, began: cfg.Began, startAt: now}
	if !cfg.Restarted {
		n.begin(1, 1)
		return n
	}
	if cfg.Succeeds == nil {
		n.startAt = now.Add(listenFor)
	}
	n.floor = usedNumber{1, n.began}.floorAt(n.startAt)
	for _, recorded := range []usedNumber{{cfg.Reserved, cfg.ReservedAt}, {cfg.Seen, cfg.SeenAt}} {
		if recorded.seq > 0 {
			n.avoid(recorded)
		}
	}
	if s := cfg.Succeeds; s != nil {
		n.succeed(n.floor, s)
	}
	return n
}

// succeed begins an epoch above floor, which goes on from another as planned.
func (n *numbers) succeed(floor uint32, s *Succession) {
	place := s.Place
	if place == 0 || place >= chunk.Places-1 {
		place = n.randomPlace()
	}
	n.knowOf(s.Epoch)
	n.begin(n.epochAbove(max(floor, s.Epoch)), place)
	n.after, n.firstToShow = cmp.Or(s.after, n.after), true
}

// knowOf notes that the next epoch comes after this one. No chunk has place zero, so that claims to continue none.
func (n *numbers) knowOf(epoch uint32) {
	if epoch > chunk.EpochOf(n.after) {
		n.after = chunk.Number(epoch, 0)
	}
}

// avoid makes sure that the run, which has not started yet, will start past t.
func (n *numbers) avoid(t usedNumber) {
	n.floor = max(n.floor, usedNumber{t.seq, max(t.at, n.began)}.floorAt(n.startAt))
	n.knowOf(chunk.EpochOf(t.seq))
	n.knowsEarlierRun, n.clockSetBack = true, n.clockSetBack || t.at > n.startAt || t.at < n.began
}

// started reports whether the time for listening is over. A run that cannot check its clock against any
// used number, or finds it set back, cannot know how high earlier runs were. It leaps far ahead.
func (n *numbers) started(now unit.Instant) bool {
	if n.pos == 0 && now >= n.startAt {
		if !n.knowsEarlierRun || n.clockSetBack {
			n.floor = n.leap(n.floor)
		}
		n.begin(n.epochAbove(n.floor), n.randomPlace())
	}
	return n.pos != 0
}

// leap returns a random epoch far beyond the given one. There are fewer left to choose from each time.
func (n *numbers) leap(epoch uint32) uint32 {
	half := (math.MaxUint32 - epoch) / leapShare / 2
	return epoch + half + n.random.Uint32N(half+1)
}

// epochAbove draws one of this origin's epochs from those that pass within drawFrom of floor.
func (n *numbers) epochAbove(floor uint32) uint32 {
	epoch := floor + 1 + n.random.Uint32N(max(epochAfter(floor, drawFrom)-floor, leastChoice)-1)
	if (epoch%2 == 0) != n.backup {
		epoch++
	}
	return epoch
}

func (n *numbers) randomPlace() uint32 { return 1 + n.random.Uint32N(chunk.Places/2) }

// owns reports whether a number is one that this run has reached in its present epoch.
func (n *numbers) owns(seq uint64) bool { return n.pos != 0 && seq >= n.first && seq <= n.seq }

// shown takes a number that another run has used, and reports whether a started run had to jump past it.
func (n *numbers) shown(now unit.Instant, t usedNumber) bool {
	if n.pos == 0 {
		n.avoid(t)
		return false
	}
	if chunk.EpochOf(t.seq) < n.pos.Epoch() {
		return false
	}
	n.knowOf(chunk.EpochOf(t.seq))
	floor := t.floorAt(now)
	if age := now.Sub(t.at); age < leastAge || age > mostAge {
		floor = n.leap(chunk.EpochOf(t.seq))
	}
	n.begin(n.epochAbove(floor), n.randomPlace())
	return true
}

// begin starts a new epoch.
func (n *numbers) begin(epoch, place uint32) {
	n.seq, n.pos = chunk.Number(epoch, place), chunk.FirstPos(epoch)
	n.first = n.seq
	n.reserve(chunk.Number(epoch, chunk.Places-1))
}

// next moves on to the next chunk's number, which is in a new epoch if this one is used up.
func (n *numbers) next() {
	if n.seq++; chunk.PlaceOf(n.seq) == chunk.Places-1 {
		n.begin(n.epochAbove(n.pos.Epoch()), n.randomPlace())
	}
}
