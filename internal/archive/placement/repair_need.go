package placement

import (
	"slices"

	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

// The repair queue decides what a keeper's shelves need, and when. It is pure:
// time and all that the keeper knows are passed in.

// RepairKind is what is to be done with a shelf.
type RepairKind uint8

const (
	RepairDamaged RepairKind = iota + 1 // heal this keeper's damaged copy
	AddCopies                           // add copies elsewhere
	HandOver                            // give the copy or half up, since the pledge has no room for it
	DropSurplus                         // give up a surplus copy or half
	MakeRoom                            // give up a copy beyond the quorum, since new items need its room
	Forget                              // delete an upload that no entry lists
	Evict                               // the same, soon, since its room is wanted
	ReplaceHalf                         // add halves elsewhere, from this half and another
	Restore                             // make a copy from halves, since no other is left
)

// HeldShelf is a sound shelf on this keeper's disk.
type HeldShelf struct {
	ID             store.ID
	Bytes          int64 // on disk
	Listed, Stream bool
	// Unacknowledged says that the keeper is known never to have promised it to anybody.
	Unacknowledged bool
	// Waiting says that it is a second of the show, which an origin may yet archive.
	Waiting bool
	// Whole lists the shelf's holders, as pointers into RepairInput.Present. For a half, Whole, Listed and
	// Stream describe the shelf that it was cut from.
	Whole  Shelf
	IsHalf bool
}

// RepairInput is what a keeper knows at one moment.
type RepairInput struct {
	Self          identity.Key
	Present       []*Keeper
	Files, Chunks Policy
	Excess        int64 // bytes that must go
	// Released says that the owner has retired the keeper or lowered its pledge, so acknowledged copies may go too.
	Released bool
	// Final says that the archive is closed and this keeper has its whole list, so no entry is on its way.
	Final   bool
	Sound   []HeldShelf
	Damaged []store.ID
}

// RepairNeed is a shelf that needs something done.
type RepairNeed struct {
	ID      store.ID
	Kind    RepairKind
	Bytes   int64
	Present int // hosts that could serve it now
	Margin  int // the least goes first
	Rank    int // holders whose turn to repair comes before this keeper's
}

// Needs returns what has to be done, for each shelf that needs anything.
func (s RepairInput) Needs() (needs []RepairNeed) {
	for _, id := range s.Damaged {
		needs = append(needs, RepairNeed{ID: id, Kind: RepairDamaged})
	}
	v := survey{RepairInput: s, takers: s.Files.Takers(s.Present)}
	if i := slices.IndexFunc(s.Present, func(k *Keeper) bool { return k.Key == s.Self }); i >= 0 {
		v.me = s.Present[i]
		if NearlyFull(v.me) && v.takers.withRoom < Quorum {
			v.toFree = lastRoom(v.me) - v.me.Free + 1
		}
	}
	for _, acknowledged := range []bool{false, true} { // extra copies go first
		for _, held := range s.Sound {
			if s.acknowledged(held) != acknowledged {
				continue
			}
			if need := v.need(held); need.Kind != 0 {
				needs = append(needs, need)
			}
		}
	}
	return needs
}

// acknowledged reports whether this is a whole copy that an entry names.
func (s RepairInput) acknowledged(held HeldShelf) bool {
	return !held.IsHalf && held.Whole.Acknowledgers.Include(s.Self)
}

// Unlisted counts the shelves that are to be handed over and have no entry here.
func (s RepairInput) Unlisted() (count int) {
	for _, held := range s.Sound {
		if !held.Listed && s.unlistedNeed(held) == HandOver {
			count++
		}
	}
	return count
}

type survey struct {
	RepairInput         // Excess falls as shelves are picked to go
	me          *Keeper // nil if this keeper does not count
	takers      Takers
	toFree      int64 // bytes that new items need; it falls as shelves are picked to go
}

func (s *survey) need(held HeldShelf) RepairNeed {
	need := RepairNeed{ID: held.ID, Bytes: held.Bytes}
	if !held.Listed {
		need.Kind, need.Margin = s.unlistedNeed(held), Quorum
		return need
	}
	policy, whole := s.Files, held.Whole
	if held.Stream {
		policy = s.Chunks
	}
	if !held.IsHalf && s.me != nil && !slices.Contains(whole.Holders, s.me) {
		whole.Holders = append(slices.Clip(whole.Holders), s.me)
	}
	verdict := policy.Judge(whole.Holders, whole.Halves...)
	need.Present, need.Margin = verdict.Present, verdict.Margin()
	switch {
	case s.Excess > 0 && (s.Released || !s.acknowledged(held)):
		need.Kind, s.Excess = HandOver, s.Excess-held.Bytes
	case held.IsHalf:
		need.Kind = s.halfNeed(policy, whole)
	case s.takers.MayHelp(verdict) && !policy.Plan(whole, s.takers, chooseFirst).Empty():
		turns := policy.RepairOrder(whole.ID, whole.Holders)
		if need.Kind, need.Rank = AddCopies, slices.Index(turns, s.me); need.Rank < 0 {
			need.Rank = len(turns)
		}
	case s.me != nil && Crowded(s.me) && s.mayDrop(policy, whole):
		need.Kind = DropSurplus
	case s.toFree > 0 && policy.nextToMakeRoom(whole) == s.me:
		need.Kind, s.toFree = MakeRoom, s.toFree-held.Bytes
	}
	return need
}

// unlistedNeed is for a shelf whose entry this keeper lacks. That shows nothing
// by itself: the entry may be on its way. It does not lower Excess, since other
// keepers take only a limited amount of such shelves, and so it may have to stay.
func (s RepairInput) unlistedNeed(held HeldShelf) RepairKind {
	switch {
	case s.Final && s.Excess > 0:
		return HandOver
	case held.Unacknowledged && s.Excess > 0:
		return Evict // its station will find another holder
	case s.Excess > 0:
		return HandOver
	case held.Unacknowledged, !held.Waiting && !held.IsHalf:
		return Forget
	}
	return 0
}

// halfNeed leaves a shelf to its holders while any of them is present.
func (s *survey) halfNeed(policy Policy, whole Shelf) RepairKind {
	switch {
	case s.me == nil:
	case policy.Restorer(whole) == s.me, policy.HalfRepairer(whole) == s.me && policy.RestoreTaker(whole, s.takers, chooseFirst) != nil:
		return Restore
	case policy.HalfRepairer(whole) == s.me && !policy.Plan(whole, s.takers, chooseFirst).Empty():
		return ReplaceHalf
	case s.mayDrop(policy, whole) && !slices.Contains(whole.Holders, s.me):
		return DropSurplus
	}
	return 0
}

func (s *survey) mayDrop(policy Policy, whole Shelf) bool {
	_, may := policy.MayDrop(s.me, whole, s.takers, chooseFirst)
	return may
}
