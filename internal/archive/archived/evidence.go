package archived

import (
	"errors"
	"fmt"
	"slices"
)

// This file alone decides what a list may claim. A list is one of three things:
//
//	short    There is a reason to think that it misses entries. It comes with ErrMayBeShort.
//	dated    It has all that was archived in some spans of time. What it lists can be fetched,
//	         but nothing may be called absent, deleted or replaced on its word.
//	current  It has everything: the origin has just said so, or the archive is closed.
//
// Silence never makes a list current, and no clock has a say in that.

// PeersCompared is how many keepers a reader asks for the same list, in case one is behind.
const PeersCompared = 3

// ErrMayBeShort ends a search that gave what it found, and has reason to think that it missed items.
var ErrMayBeShort = errors.New("too few keepers answer to tell whether the archive has more than was found; try again later, or with a newer link")

var (
	// ErrEntriesMissing is the ErrMayBeShort that a signature of the origin proves.
	ErrEntriesMissing = fmt.Errorf("the origin signed entries that no peer in reach has: %w", ErrMayBeShort)
	// ErrOneKeepersWord is the ErrMayBeShort of a list that neither a second host nor the signed logs confirm.
	ErrOneKeepersWord = fmt.Errorf("the list is one keeper's word, and could not be checked: %w", ErrMayBeShort)
	errHistoryLost    = fmt.Errorf("no peer in reach knows how the archive began, as after the origin lost its disk: %w", ErrMayBeShort)
	errRestored       = fmt.Errorf("the origin was started on a copy of its folder, for which neither an earlier keeper nor its operator has vouched: %w", ErrMayBeShort)
)

// ErrNotCurrent refuses what needs a current list.
var ErrNotCurrent = errors.New("the list is not known to be current, because no origin confirms it and the archive has not been closed")

// Evidence is what a reader knows about a list that it has read.
type Evidence struct {
	// Heads is how far each log was read.
	Heads Heads
	// Checkpoints are all that the reader has seen, now or earlier.
	Checkpoints []Checkpoint
	// Served is how far each log had got in the reader's earlier lists.
	Served Heads
	// Informed says that a peer which gave the list has synced with another since it started.
	Informed bool
	// Confirmed says that the origin was read for this list, and knew of all that had been archived.
	Confirmed bool
}

// Judge returns what the list is complete for, and the reason, if any, to think that it is short.
func (e Evidence) Judge() (Coverage, error) {
	c, closed := Cover(e.Heads, e.Checkpoints), isClosed(e.Checkpoints)
	switch {
	case Lacks(e.Heads, e.Checkpoints) || e.Served.Ahead(e.Heads):
		return c, ErrEntriesMissing
	case closed || e.Confirmed:
		c.Current, c.Closed = true, closed
	case HistoryLost(e.Heads, e.Checkpoints):
		return c, errHistoryLost
	case UnknownAfter(e.Checkpoints) != 0:
		return c, errRestored
	case !e.Informed:
		return c, ErrMayBeShort
	}
	return c, nil
}

// LastHeads returns the entries with which the archive was closed, or nil if no checkpoint says that it was.
func LastHeads(checkpoints []Checkpoint) (last Heads) {
	for _, c := range checkpoints {
		if c.Closed {
			last = Heads{}.Furthest(last).Furthest(c.Heads)
		}
	}
	return last
}

// isClosed is false again if a run that had not heard of the closing has archived more.
func isClosed(checkpoints []Checkpoint) bool {
	last := LastHeads(checkpoints)
	return last != nil && !Lacks(last, checkpoints)
}

// UnknownAfter returns the UnknownAfter of a checkpoint whose doubt still stands, or zero.
func UnknownAfter(checkpoints []Checkpoint) int64 {
	if doubting := Doubting(checkpoints); len(doubting) > 0 {
		return doubting[0].UnknownAfter
	}
	return 0
}

// Doubting returns the checkpoints whose doubt still stands.
// A doubt ends once some run that has none is known to have gone on beyond its time.
func Doubting(checkpoints []Checkpoint) (standing []Checkpoint) {
	for _, doubting := range checkpoints {
		settles := func(c Checkpoint) bool { return c.UnknownAfter == 0 && c.To > doubting.UnknownAfter }
		if doubting.UnknownAfter != 0 && !slices.ContainsFunc(checkpoints, settles) {
			standing = append(standing, doubting)
		}
	}
	return standing
}

// Lacks reports whether any of the checkpoints names an entry beyond heads.
func Lacks(heads Heads, checkpoints []Checkpoint) bool {
	return slices.ContainsFunc(checkpoints, func(c Checkpoint) bool { return c.Heads.Ahead(heads) })
}

// HistoryLost reports whether all that is known of the archive comes from runs
// that began on a lost disk, or nothing is known at all. Earlier runs then
// existed, and what they archived is missing. A log without a checkpoint counts
// as history: the first release signed no checkpoints.
func HistoryLost(heads Heads, checkpoints []Checkpoint) bool {
	afterLoss := map[RunID]bool{}
	for _, c := range checkpoints {
		if afterLoss[c.Run] = true; !c.LostDisk {
			return false
		}
	}
	for log, count := range heads {
		if count > 0 && !afterLoss[RunOf(log)] {
			return false
		}
	}
	return true
}
