package slicer

import (
	"math"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// Numbers come in blocks, one for each second since the broadcast began. A run
// starts on the block of its own second, which is its epoch, and takes a minute
// to use one up. So while the clock is right, no disk is needed to stay ahead of
// every earlier run, however quickly the starts follow each other. The record on
// disk only lets a restart check its clock, so signing never waits for it.
const (
	// lease is the length of a block.
	lease = 64
	// listenFor is how long a restarted origin waits for peers to show it their
	// numbers. It is over a second, so no two runs start in the same one.
	listenFor = 1200 * time.Millisecond
	// A number that is shown later is carried forward by its age, if that lies between these. Two origins
	// on one key show each other numbers for as long as they run, and their clocks may be a little or far apart.
	leastAge, mostAge = -2 * time.Second, time.Hour
	// A leap takes about a leapShare-th of the epochs left under leapRoom: at first one or two years' worth.
	leapRoom  = math.MaxUint32 / 2
	leapShare = 32
)

// blockOf returns the block that a number is in. Both count from 1.
func blockOf(seq uint64) uint64 { return (seq + lease - 1) / lease }

// blockAfter returns a block that no run can have reached which descends from one that used seq some time ago.
func blockAfter(seq uint64, ago time.Duration) uint64 {
	return blockOf(seq) + uint64(max(1, ago/time.Second))
}

// A trace is a number that an earlier run used, and when, on that run's clock.
type trace struct {
	seq uint64
	at  unit.Instant
}

// numbers hands out chunk numbers and slice places that no earlier run has used.
type numbers struct {
	pos chunk.Pos // of the next slice; zero until the run has started
	seq uint64    // of the next chunk

	reserved   uint64       // the last number of the block in use
	reservedAt unit.Instant // when that block was begun
	reserve    func(uint64)

	random         uint64
	began, startAt unit.Instant
	first          uint64 // the block that the traces so far allow
	traced         bool   // the disk or a peer knew of an earlier run
	setBack        bool   // one of them is dated in the future, or before the broadcast began
}

func newNumbers(now unit.Instant, cfg *Config) numbers {
	n := numbers{reserve: cfg.Reserve, random: cfg.Run, began: cfg.Began, startAt: now}
	if !cfg.Restarted {
		n.jumpTo(1)
		return n
	}
	n.startAt = now.Add(listenFor)
	n.first = blockAfter(1, n.startAt.Sub(n.began))
	if cfg.Reserved > 0 {
		n.heed(trace{cfg.Reserved, cfg.ReservedAt})
	}
	return n
}

// heed takes a trace before the run starts.
func (n *numbers) heed(t trace) {
	n.first = max(n.first, blockAfter(t.seq, n.startAt.Sub(max(t.at, n.began))))
	n.traced, n.setBack = true, n.setBack || t.at > n.startAt || t.at < n.began
}

// started reports whether the time for listening is over. A run that cannot
// check its clock against any trace, or finds it set back, cannot know which
// numbers are used. It leaps to a random place, where none are.
func (n *numbers) started(now unit.Instant) bool {
	if n.pos == 0 && now >= n.startAt {
		if !n.traced || n.setBack {
			n.first = n.leap(n.first)
		}
		n.jumpTo(n.first)
	}
	return n.pos != 0
}

// leap returns a random block far beyond one. There are fewer left to choose from each time.
func (n *numbers) leap(block uint64) uint64 {
	half := (leapRoom - min(block, leapRoom)) / leapShare / 2
	return block + half + n.random%(half+1)
}

// shown takes a trace of another run, and reports whether a started run had to jump past it.
func (n *numbers) shown(now unit.Instant, t trace) bool {
	if n.pos == 0 {
		n.heed(t)
		return false
	}
	if blockOf(t.seq) < uint64(n.pos.Epoch()) {
		return false
	}
	if next, age := blockAfter(max(n.seq, t.seq), 0), now.Sub(t.at); age < leastAge || age > mostAge {
		n.jumpTo(n.leap(next))
	} else {
		n.jumpTo(max(next, blockAfter(t.seq, age)))
	}
	return true
}

// jumpTo starts a new epoch.
func (n *numbers) jumpTo(block uint64) {
	n.seq, n.pos = (block-1)*lease+1, chunk.FirstPos(uint32(block))
	n.reserved, n.reservedAt = 0, 0
}

// secure reports whether the next chunk's number is this run's to use. A restart
// skips one block for each second since a trace, so a run begins at most one a second.
func (n *numbers) secure(now unit.Instant) bool {
	if n.seq > n.reserved && (n.reserved == 0 || now.Sub(n.reservedAt) >= time.Second) {
		n.reserved, n.reservedAt = blockOf(n.seq)*lease, now
		n.reserve(n.reserved)
	}
	return n.seq <= n.reserved
}
