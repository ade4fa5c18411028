package downstream

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/promotion"
	"umbra/internal/tuning"
)

// bid is one request for the stream, while it is being judged.
type bid struct {
	*Children
	*wire.Attach
	now         unit.Instant
	asker       *wire.Contact
	counterpart *Children // of the other picture, or nil
	returns     bool      // the asker was a child here until it was reloaded, or stepped out
}

// judge returns the terms on which the asker gets a lease, and the child that holds its room, if one does.
func (b *bid) judge() (ledger.Terms, *child) {
	book := b.node.Account.Ledger
	moving := b.node.Account.Overdraft()
	switch {
	case b.node.Quitting || b.Len() >= wire.MaxLabel || !b.node.MayFeed(b.asker.Addr) || b.node.IsPhone() && (!b.node.MayRelay() || b.asker.Features.Has(wire.Branch)):
		return ledger.Refused, nil
	case b.returns && b.roomInNeed() > 0, b.sheltersOrigin():
		return ledger.InBudget, nil
	case b.returns && b.node.Bulletins.Passed().Full != 0 && b.node.Account.Bears(b.rank(), b.leafDelay): // orphans have taken its room, or its credit
		return ledger.OnCredit, nil
	case b.room() > 0 && (b.favoured() || b.Intent != wire.Join && b.promisedTo(b.asker.ID, b.Intent) >= 0 && b.room() > b.slowMoves()):
		return ledger.InBudget, nil
	case b.node.Position.OnTrial && b.Intent != wire.Join && !b.Newcomer && !b.orphaned(): // it would give up a place for one that may not last
		return ledger.Refused, nil
	case moving-b.roomInNeed() <= b.movesAtOnce() && b.hasSlot():
		return ledger.InBudget, nil
	case b.favoured():
		return inPlaceOf(ledger.Adopting, b.firstToGo(func(ch *child) bool { return !ch.onTrial() && ch.lease.Predecessor() == nil }))
	}
	if holder := b.standIn(b.now, b.asker.ID, b.Ticket); holder != nil && b.orphaned() && b.room() <= 0 {
		return ledger.Reclaiming, holder
	}
	if holder := cmp.Or(b.debtor(), b.fellowOrphan()); holder != nil {
		return ledger.Pressing, holder
	}
	switch {
	case b.mayBorrow():
		return ledger.OnCredit, nil
	case moving > b.movesAtOnce() || !b.mayContest():
		return ledger.Refused, nil
	case b.room() < 0 && book.Fits() && b.adoptee() != nil:
		return ledger.Adopting, b.adoptee()
	case b.Lead > 0: // the asker is still being fed, so it takes nothing from anyone
		return ledger.Refused, nil
	case moving-b.room() > b.movesAtOnce() || !book.Fits() || moving > 0 && b.backlogged(b.now) && b.Intent != wire.Join:
		return ledger.Refused, nil
	}
	holder, idle := b.weakestMovable(b.asker), moving < b.movesAtOnce()
	switch {
	case holder != nil && b.addsRoom(holder) && (idle || b.Rank.Slots > 1):
		return ledger.Adopting, holder
	case holder != nil && idle && b.climbsPast(holder):
		return ledger.Exchanging, holder
	case b.onCredit():
		return ledger.Refused, nil
	}
	return inPlaceOf(ledger.Pressing, b.firstToGo(b.outweighs))
}

// sheltersOrigin reports whether a hidden origin has the upload for the server that asks. It keeps none back, since nobody else could use it.
func (b *bid) sheltersOrigin() bool {
	return b.node.Hidden() && b.roomInNeed() > 0 && (b.Intent != wire.Join || b.node.Permits.Redeem(b.now, b.Permit))
}

// onCredit reports whether the leaves are lending their time. None gives way to a branch then, because it would take its credit along.
func (b *bid) onCredit() bool { return b.node.Account.Booked() > b.node.MostFed() }

// debtor returns a child that owes the asker its place, if there is no other, or nil.
func (b *bid) debtor() *child {
	if b.room() > 0 || !b.node.Account.Owes() || b.Rank.Size > 1 && b.onCredit() || !b.mayLook(b.now) {
		return nil
	}
	return b.firstToGo(b.isOwedBy)
}

// fellowOrphan returns a leaf of the full picture that must make room for the asker in the small one, or nil.
// The orphans of one failure share what upload is left. Whoever is quickest takes it for the full picture, so when the
// others then find no place even in the small tree, one of those gives way. Its slot feeds about six, itself among them.
// The asker's own place in the full picture goes before any other. A viewer that the failure did not touch never gives way to another,
// or a standing shortage would in time bring everybody down.
func (b *bid) fellowOrphan() *child {
	n := b.node
	if !n.Small() || b.Intent != wire.Need || !b.orphaned() || b.roomInNeed() > 0 || !b.needLasts(b.now) {
		return nil
	}
	if !n.Position.Full.Has(nat.ClassOf(b.asker)) || !b.counterpart.mayLook(b.now) {
		return nil
	}
	if own := b.counterpart.named(b.asker.ID); own != nil && own.staying() && own.settled() && own.rank.Size <= 1 {
		return own
	}
	return b.counterpart.firstToGo(func(ch *child) bool {
		return ch.intent >= wire.Displaced && ch.rank.Size <= 1 && ch.settled() && b.neededSince.Sub(ch.lease.Since()) < 2*tuning.LoanLasts
	})
}

// mayContest reports whether to look for a child that gives the asker its place. Most who find a server full are leaves, for which none would.
func (b *bid) mayContest() bool {
	return (b.Self.Room > 0 || b.Intent == wire.Climb || b.Intent == wire.Displaced || b.heavy()) && b.mayLook(b.now)
}

func inPlaceOf(t ledger.Terms, holder *child) (ledger.Terms, *child) {
	if holder == nil {
		return ledger.Refused, nil
	}
	return t, holder
}

// rank returns the asker's rank, before the terms of its lease have a say.
func (b *bid) rank() ledger.Rank {
	r := ledger.Rank{Claim: ledger.Plain, Size: int(b.Rank.Size), Slots: int(b.Rank.Slots), Age: b.Rank.Age}
	switch {
	case b.Intent == wire.Join:
		r.Claim, r.Size = ledger.Joining, 0
	case b.Intent == wire.Climb:
		r.Size = 0
	case b.Intent == wire.Need && r.Slots > 2:
		r.Claim = ledger.BringsRoom
	}
	return r
}

// orphaned reports whether the asker has played, and has no other feed.
func (b *bid) orphaned() bool { return b.Intent >= wire.Rescue && b.Lead == 0 && !b.Newcomer }

// heavy reports whether the asker is an orphan with others below it, for which a leaf may have to go. That is only its word, so it is believed only now and then.
// After a collapse, the origin's own count shows that many large branches are missing.
func (b *bid) heavy() bool {
	if b.regrows() {
		return b.orphaned() && b.Rank.Size >= tuning.RegrowingBranch
	}
	return b.orphaned() && b.Rank.Size > 1 && b.now.Sub(b.displacedAt) >= tuning.EvictEvery
}

// favoured reports whether the asker is the stronger origin, and has no feed. It always gets a slot, and adopts the child that had it.
func (b *bid) favoured() bool {
	return b.Intent >= wire.Rescue && b.asker.ID == b.node.Favoured && !b.asker.ID.IsZero()
}

// hasSlot reports whether there is a free slot that the asker may have. A viewer that must move may have any that the
// upload feeds, whatever permits are out for it. But headroom that children are catching up with goes only to one in need.
func (b *bid) hasSlot() bool {
	n, now := b.node, b.now
	free := b.free(now) > 0 && b.Len() <= n.SafeSlots()
	switch {
	case b.Intent != wire.Need && ((b.Newcomer || b.Rank.Size < tuning.LargeSubtree && b.Intent < wire.Rescue) && b.leftToStrict() || b.awaitsStrict()):
		return false
	case b.Intent == wire.Join:
		needed := now < b.neededUntil && n.Position.Short|n.Bulletins.Passed().Short != 0 || b.smallComesFirst() || b.keptForNeedy()
		return free && now >= b.away.allUntil && (b.Rank.Slots > 0 || !needed && !b.catchingUp(now)) && n.Permits.Redeem(now, b.Permit)
	case b.Intent == wire.Climb:
		return free && b.deprived() == 0
	case b.Intent == wire.Need && (b.Lead == 0 || !b.backlogged(now)):
		return b.roomInNeed()-b.slowMoves() > min(1, len(b.promises))
	case b.Lead == 0 && !b.backlogged(now):
		return b.roomFor(b.asker)-b.slowMoves() > min(1, len(b.promises))
	case b.Intent >= wire.Rescue:
		return b.unused(now) > 0 && b.Len() <= n.SafeSlots()
	}
	return free
}

// leftToStrict reports whether the node is an open host whose small slots are needed by those who can reach no other, while the asker has room elsewhere.
func (b *bid) leftToStrict() bool {
	return b.node.OnlyForStrict() && !nat.NeedsOpen(b.asker) && !b.node.Position.IsRoot()
}

// slowMoves counts the children that were asked to make way for a successor, and have not gone in the usual time.
// A far one is given longer, but it may well stay, so its room is not given away meanwhile.
// It also counts those whose successor's trial has had its time and is not called off yet, as when the node wakes from a pause.
func (b *bid) slowMoves() int {
	if b.node.Account.Overdraft() == 0 || b.many() {
		return 0
	}
	return b.count(func(ch *child) bool {
		successor := b.holderOf(ch.lease.Successor())
		return ch.lease.MovesSlowly(b.now) || successor != nil && successor.onTrial() && successor.lease.WaitsInVain(b.now)
	})
}

// keptForNeedy reports whether many viewers that can reach this node have found no place.
func (b *bid) keptForNeedy() bool {
	needy := b.node.Bulletins.Newest.Needy
	return needy != 0 && needy&nat.ServedBy(new(b.node.Conns.NAT.Self())) != 0
}

// smallComesFirst reports whether the free upload is kept from joiners of the full picture, because viewers who were watching cannot even get the small one.
func (b *bid) smallComesFirst() bool {
	return b.counterpart != nil && b.counterpart.node.Small() && b.counterpart.needLasts(b.now) && b.counterpart.node.Position.Full != 0
}

// mayBorrow reports whether the asker may be fed on credit: the tree is full for it, and it is in need or has others below it.
// One that could adopt a child does better to add its room. One that has given seconds up already has no loss left for a loan to prevent.
func (b *bid) mayBorrow() bool {
	n := b.node
	if !n.Position.Full.Has(nat.ClassOf(b.asker)) || n.Bulletins.Passed().Full == 0 || len(b.promises) > 0 || b.Head == 0 && b.From != 0 {
		return false
	}
	inHand := b.leafDelay
	if b.Head != 0 {
		inHand -= n.Store.Behind(n.Store.From(b.Head))
	}
	needy := b.orphaned() && b.Intent == wire.Need && b.Rank.Size <= 1 && (b.Rank.Slots == 0 || b.Self.Room == 0 || b.room() > 0)
	return (needy && !b.regrows() || b.heavy()) && n.Account.MayLend(b.rank(), inHand)
}

// adoptee returns the leaf that gives its place to a peer which brings room, on a relay that is living on credit. That is the
// leaf which is least late, because the newcomer will have only new slices. Without this, a tree full of loans could not grow.
func (b *bid) adoptee() (leaf *child) {
	if b.count(func(ch *child) bool { return ch.lease.Predecessor() != nil }) >= b.movesAtOnce() {
		return nil // it has no upload for more, and they would all fail together
	}
	for _, ch := range b.list {
		if ch.staying() && ch.leaf() && ch.movable(b.asker) && b.addsRoom(ch) && (leaf == nil || ch.out.Head() > leaf.out.Head()) {
			leaf = ch
		}
	}
	return leaf
}

// addsRoom reports whether a peer that has no place adds slots to the tree by taking a child's place and adopting it.
func (b *bid) addsRoom(holder *child) bool {
	reloaded := b.Intent == wire.Rescue && b.Newcomer && b.Head == 0 // one of its own children may have taken its slot
	if b.Intent != wire.Join && b.Intent != wire.Need && !reloaded || b.Self.Room == 0 {
		return false
	}
	if b.Intent == wire.Join && (!b.mayTry(b.now, &b.Self.Contact) || !promotion.MaySink(&holder.rank, b.node.Position.Depth())) {
		return false
	}
	if b.Intent == wire.Join && b.owedToStrict() > 0 { // a leaf can leave that room to a phone, and a branch hardly can
		return false
	}
	// One slot only makes room for the asker itself. That is not worth the time of children that have none to spare.
	if b.Rank.Slots <= 1 && (b.Intent == wire.Join && b.catchingUp(b.now) || b.room() < 0) {
		return false
	}
	if b.Intent == wire.Join && b.branchComesFirst(holder) {
		return false
	}
	return holder.rank.Size == 1 && b.Rank.Slots > holder.rank.Slots || b.node.Position.Tight && b.Rank.Slots > holder.rank.Slots+1
}

// branchComesFirst reports whether a late branch needs the upload that a trial would take: any large one, or the holder's,
// which would first need all that it lacks because the joiner will have only new slices.
func (b *bid) branchComesFirst(holder *child) bool {
	store := b.node.Store
	late := func(ch *child) bool { return store.Behind(ch.out.Next(store)) > tuning.PriorityBacklog }
	return holder.rank.Size > 1 && late(holder) || slices.ContainsFunc(b.list, func(ch *child) bool {
		return ch.rank.Size >= tuning.LargeSubtree && !ch.suspect() && !ch.lease.MustGo() && late(ch)
	})
}

// climbsPast reports whether an asker that has a place is better for the tree than a child.
func (b *bid) climbsPast(holder *child) bool {
	return (b.Intent == wire.Climb || b.Intent == wire.Displaced) && !b.Newcomer && b.hasPlaceFor(holder) && !b.deprived().Has(nat.ClassOf(&holder.link.Peer.Contact)) &&
		b.mayDisplace(b.now) && !b.catchingUp(b.now) && promotion.Outranks(&b.Rank, &holder.rank, b.node.Tuning.Probation)
}

// hasPlaceFor reports whether a child that gave way would have somewhere to go. In a full tree that is a slot of the asker's,
// or the one that a climber leaves, unless that slot is the child's own.
func (b *bid) hasPlaceFor(holder *child) bool {
	return b.node.Position.Full == 0 || b.Self.Room > 0 || b.Intent == wire.Climb && b.Parent.ID != holder.id()
}

// deprived returns the short and scarce classes that can reach this node, and not the slot that a climber would leave.
func (b *bid) deprived() wire.ReachClasses {
	self := b.node.Conns.NAT.Self()
	return (b.node.Position.Short | b.node.Position.Scarce) & nat.ServedBy(&self) &^ nat.ServedBy(&b.Parent)
}

// outweighs reports whether a child must search for another place, for an orphan that has found none and has others below it.
func (b *bid) outweighs(holder *child) bool {
	if nat.NeedsOpen(&holder.link.Peer.Contact) && !nat.NeedsOpen(b.asker) && !b.node.Position.Short.Has(nat.ClassOf(b.asker)) {
		return false // the orphan has room elsewhere, and the child may have none
	}
	return b.heavy() && holder.settled() && b.rank().Outweighs(holder.lease.Rank())
}

// isOwedBy reports whether a child won its place with room that it no longer brings, and the asker was watching before that. Ages are told in whole seconds.
func (b *bid) isOwedBy(holder *child) bool {
	return b.Intent >= wire.Displaced && b.Lead == 0 && !b.Newcomer &&
		holder.lease.Rank().Claim == ledger.Owed && b.Rank.Age+time.Second > b.now.Sub(holder.lease.Since())
}
