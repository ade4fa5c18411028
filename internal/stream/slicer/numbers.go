package slicer

import (
	"math"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// A restarted origin must never reuse a chunk number, even with an empty disk. So numbers
// come in blocks, one for each second since the broadcast began. A run starts with the
// block of the second in which it starts (its epoch), and takes about a minute to use a
// block up. While the clock is right, a new run is therefore ahead of every earlier one.
// The record on disk only lets a restart check its clock, so signing never waits for it.
const (
	// blockSize is the length of a block.
	blockSize = 64
	// listenFor is how long a restarted origin waits for peers to show it their
	// numbers. It is over a second, so no two runs start in the same one.
	listenFor = 1200 * time.Millisecond
	// When a peer shows a running origin another run's number, the origin skips one block for each second
	// of that number's age. An age outside these bounds means that the clocks disagree, and it jumps at random.
	leastAge, mostAge = -2 * time.Second, time.Hour
	// A random jump skips about 1/jumpShare of the epochs left under jumpRoom: at first one or two years' worth.
	jumpRoom  = math.MaxUint32 / 2
	jumpShare = 32
)

// blockOf returns the block that a number is in. Both count from 1.
func blockOf(seq uint64) uint64 { return (seq + blockSize - 1) / blockSize }

// blockAfter takes a number that was in use some time ago, and returns a block that no run can have reached since.
func blockAfter(seq uint64, ago time.Duration) uint64 {
	return blockOf(seq) + uint64(max(1, ago/time.Second))
}

// A usedNumber is a number that an earlier run used, and when, on that run's clock.
type usedNumber struct {
	seq uint64
	at  unit.Instant
}

// numbers hands out chunk numbers and slice positions that no earlier run has used.
type numbers struct {
	pos chunk.Pos // of the next slice; zero until the run has started
	seq uint64    // of the next chunk

	reserved   uint64       // the last number of the block in use
	reservedAt unit.Instant // when that block was begun
	reserve    func(uint64)

	random          uint64
	began, startAt  unit.Instant
	first           uint64 // the block that the used numbers so far allow
	knowsEarlierRun bool   // the disk or a peer knew of an earlier run
	clockSetBack    bool   // one of them is dated in the future, or before the broadcast began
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
		n.avoid(usedNumber{cfg.Reserved, cfg.ReservedAt})
	}
	return n
}

// avoid makes sure that the run, which has not started yet, will start past t.
func (n *numbers) avoid(t usedNumber) {
	n.first = max(n.first, blockAfter(t.seq, n.startAt.Sub(max(t.at, n.began))))
	n.knowsEarlierRun, n.clockSetBack = true, n.clockSetBack || t.at > n.startAt || t.at < n.began
}

// started reports whether the time for listening is over. A run that cannot
// check its clock against any used number, or finds it set back, cannot know which
// numbers are used. It jumps far ahead, to a random block.
func (n *numbers) started(now unit.Instant) bool {
	if n.pos == 0 && now >= n.startAt {
		if !n.knowsEarlierRun || n.clockSetBack {
			n.first = n.randomJump(n.first)
		}
		n.jumpTo(n.first)
	}
	return n.pos != 0
}

// randomJump returns a random block far beyond the given one. There are fewer left to choose from each time.
func (n *numbers) randomJump(block uint64) uint64 {
	half := (jumpRoom - min(block, jumpRoom)) / jumpShare / 2
	return block + half + n.random%(half+1)
}

// shown takes a number that another run has used, and reports whether a started run had to jump past it.
func (n *numbers) shown(now unit.Instant, t usedNumber) bool {
	if n.pos == 0 {
		n.avoid(t)
		return false
	}
	if blockOf(t.seq) < uint64(n.pos.Epoch()) {
		return false
	}
	if next, age := blockAfter(max(n.seq, t.seq), 0), now.Sub(t.at); age < leastAge || age > mostAge {
		n.jumpTo(n.randomJump(next))
	} else {
		n.jumpTo(max(next, blockAfter(t.seq, age)))
	}
	return true
}

// jumpTo starts a new epoch.
func (n *numbers) jumpTo(block uint64) {
	n.seq, n.pos = (block-1)*blockSize+1, chunk.FirstPos(uint32(block))
	n.reserved, n.reservedAt = 0, 0
}

// reserveNext reports whether this run may use the next chunk's number, and reserves a new block if
// needed. A restart skips only one block for each second, so a run may reserve at most one a second.
func (n *numbers) reserveNext(now unit.Instant) bool {
	if n.seq > n.reserved && (n.reserved == 0 || now.Sub(n.reservedAt) >= time.Second) {
		n.reserved, n.reservedAt = blockOf(n.seq)*blockSize, now
		n.reserve(n.reserved)
	}
	return n.seq <= n.reserved
}
