package ledger

import (
	"cmp"
	"time"

	"umbra/internal/tuning"
)

// Claim is how a child came by its room. It orders children whose subtrees are equally large.
type Claim uint8

// The claims, weakest first.
const (
	// Joining is the claim of a joiner on trial, which has not played. It is below every viewer's, whatever the sizes.
	Joining Claim = iota
	// Owed means that the room belongs to an earlier viewer, who may come back for it.
	Owed
	// Borrowed means that the child lost its parent, and was taken beyond the budget.
	Borrowed
	// Plain is the claim of most children.
	Plain
	// BringsRoom means that the child came in need with slots for several others. The leaves can move to it, but not it to them.
	BringsRoom
)

// Rank decides who gives way when the leases do not fit.
type Rank struct {
	Claim Claim
	Size  int           // the viewers that depend on the lease; zero while the child may yet choose another parent
	Slots int           // the children that the child can feed
	Age   time.Duration // for which it has played
}

// Leaf reports whether the child feeds nobody, and never will.
func (r Rank) Leaf() bool { return r.Size <= 1 && r.Slots == 0 }

// Compare is the one order in which children give way: joiners first, then the smallest subtree, the weakest claim and the newest viewer.
func (r Rank) Compare(other Rank) int {
	if (r.Claim == Joining) != (other.Claim == Joining) {
		return cmp.Compare(r.Claim, other.Claim)
	}
	return cmp.Or(cmp.Compare(r.Size, other.Size), cmp.Compare(r.Claim, other.Claim), cmp.Compare(r.Age, other.Age))
}

// Outweighs reports whether r is so far above a holder's rank that the holder should make way for it.
// A size is only a peer's word, so no large subtree makes way.
func (r Rank) Outweighs(holder Rank) bool {
	heavier := r.Size+r.Slots >= 2*(holder.Size+holder.Slots) && holder.Size < tuning.LargeSubtree
	return r.Compare(holder) > 0 && (heavier || holder.Claim == Owed && r.Claim != Owed)
}

// Outnumbers reports whether over twice as many viewers depend on r as on a holder. Even a joiner whose trial has failed then stays, for their sake.
func (r Rank) Outnumbers(holder Rank) bool { return r.Size > 2*max(1, holder.Size) }
