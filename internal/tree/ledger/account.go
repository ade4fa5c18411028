package ledger

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// Account is one tree node's leases in a ledger. They all have the same cost.
type Account struct {
	Ledger *Ledger
	// Cost is the least that keeps one child at the stream's pace. The node sets it, and all its leases follow.
	Cost unit.Rate
	// Slots is how many children the node takes for good, with its margins. The node sets it.
	Slots int
	// Shortages counts the evictions.
	Shortages int

	tally           tally
	toGo            shortlist // empty outside Settle
	leases, counted int
	fitted          int  // the leases that were booked when all last fitted the budget
	gone            bool // as of the last Settle
}

// Open adds an account to the ledger.
func (b *Ledger) Open() *Account {
	a := &Account{Ledger: b}
	b.accounts = append(b.accounts, a)
	return a
}

// Close takes an account that has no leases out of its ledger.
func (a *Account) Close() {
	a.Ledger.accounts = slices.DeleteFunc(a.Ledger.accounts, func(other *Account) bool { return other == a })
}

// Terms say where the room for a new lease comes from.
type Terms uint8

// With the terms from Adopting on, another child holds the room. Both are fed, on the overdraft, until the holder has moved.
const (
	Refused    Terms = iota
	InBudget         // the room is free
	OnCredit         // the leaves lend their time
	Adopting         // the holder moves below the new child
	Exchanging       // the holder moves to the new child's old place, or below it
	Pressing         // the holder has a lower rank, and must search
	Reclaiming       // the same, because the room was the new child's own
)

// Grant enters a lease. The holder is nil unless the terms need one.
func (a *Account) Grant(now unit.Instant, l *Lease, rank Rank, terms Terms, holder *Lease) {
	switch {
	case rank.Claim == Joining && terms == Adopting:
		l.state = OnTrial
	case rank.Claim == Joining:
		rank.Claim = Plain
	case rank.Claim == Plain && terms == OnCredit:
		rank.Claim = Borrowed
	}
	l.account, l.rank, l.terms, l.since, l.fitted, l.budget = a, rank, terms, now, a.Slots, a.Ledger.Budget.Rate
	a.Ledger.leases = append(a.Ledger.leases, l)
	a.leases++
	retally(l)
	switch terms {
	case Adopting, Exchanging:
		l.predecessor, holder.successor = holder, l
		holder.enter(now, Promised)
	case Reclaiming:
		holder.rank.Claim = Owed
		holder.Press(now)
	case Pressing:
		holder.Press(now)
	}
	a.Ledger.recount()
}

// Beside returns what the ledger's other accounts draw, and how many leases they have. It may be called on a nil Account.
func (a *Account) Beside() (rate unit.Rate, leases int) {
	if a == nil {
		return 0, 0
	}
	for _, other := range a.Ledger.accounts {
		if other != a {
			rate, leases = rate+other.Cost*unit.Rate(other.leases), leases+other.leases
		}
	}
	return rate, leases
}

// Leases returns how many leases the account has, in any state.
func (a *Account) Leases() int { return a.leases }

// Counted returns what Booked was after the last Grant, End or Settle.
func (a *Account) Counted() int { return a.counted }

// Booked returns how many of the account's leases count against the budget.
func (a *Account) Booked() int { return a.count(isBooked) }

// Overdraft returns how many of the account's leases are fed in full beside the booked ones.
func (a *Account) Overdraft() int { return a.count(isFed) - a.count(isBooked) }

// Staying returns how many are neither leaving nor thought to have failed.
func (a *Account) Staying() int { return a.count(isStaying) }

// Heard returns how many are not thought to have failed.
func (a *Account) Heard() int { return a.count(isHeard) }

// Trials returns how many of those have the claim Joining.
func (a *Account) Trials() int { return a.count(isJoining) }

// Owes reports whether any has the claim Owed.
func (a *Account) Owes() bool { return a.count(isOwed) > 0 }

// MayLend reports whether the leaves have the credit for one more child, which has the given time in hand.
// They have none while a child has been told that it cannot stay.
func (a *Account) MayLend(rank Rank, inHand time.Duration) bool {
	return !a.Ledger.anyTold() && a.Bears(rank, inHand)
}

// Bears is MayLend for a child that was here until just now. It need not wait for those who have been told to go.
func (a *Account) Bears(rank Rank, inHand time.Duration) bool {
	b := a.Ledger
	sum, loan := b.sum(), Lease{rank: rank, inHand: inHand}
	sum.add(loan.tally(), a.Cost)
	return sum.lasts(b.Budget, tuning.LoanLasts)
}
