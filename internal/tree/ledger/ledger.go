// Package ledger decides who gets a peer's upload. Each child holds one Lease, which has a cost, a State and a Rank.
//
// These hold after each call of Settle:
//
//   - The booked leases fit the budget, or the leaves have the time in hand to bear the rest while one child moves.
//   - A child is evicted only if the upload has gone, or if it has searched for another parent in vain while it was fed in full.
//   - No evicted child outranked one of its account that kept its room. A joiner outranks no viewer.
//
// The overdraft feeds the children that are on their way out while their room is already another's.
//
// A Ledger is one budget. Tree nodes that share an uplink each open an Account in it, with their own cost.
// Another budget, such as a local network's, is another Ledger. The package has no I/O and no clock, and is not safe for concurrent use.
package ledger

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// Budget is what the leases must fit.
type Budget struct {
	Rate unit.Rate
	// Least leases fit whatever they cost, and over Most never do.
	Least, Most int
	// Unsure says that Rate may soon prove too low, so the upload does not count as gone.
	Unsure bool
}

// Ledger holds the leases on one budget. The zero value is ready.
type Ledger struct {
	Budget Budget

	accounts []*Account
	leases   []*Lease
}

// Fits reports whether all the booked leases may stay.
func (b *Ledger) Fits() bool { return b.sum().lasts(b.Budget, tuning.MoveTime) }

// Settle lets children stay for whom there is room again, and makes the lowest ranks go until the rest fit.
// Each node then tells those of its own children that must go.
func (b *Ledger) Settle(now unit.Instant) {
	b.review(now)
	b.reprieve(now)
	b.noteGone()
	for !b.Fits() {
		l := b.nextToGo()
		if l.rank.Claim == Joining || !l.account.gone && !l.searched(now) {
			l.Press(now)
		} else {
			l.Evict(now)
		}
	}
	for _, a := range b.accounts {
		a.toGo = nil
	}
	b.recount()
}

// Refresh brings Counted up to date. A child that seemed to have failed may have been heard again since the last Settle.
func (b *Ledger) Refresh() {
	for _, a := range b.accounts {
		a.counted = a.Booked()
	}
}

// recount brings each account's counts up to date.
func (b *Ledger) recount() {
	var sum load
	for _, a := range b.accounts {
		a.counted = a.Booked()
		sum.count, sum.cost = sum.count+a.counted, sum.cost+a.Cost*unit.Rate(a.counted)
	}
	for _, a := range b.accounts {
		if sum.within(b.Budget) || a.counted < a.fitted {
			a.fitted = a.counted
		}
	}
}

// review ends the invitations and searches that have had their time, and the loans that are no longer needed.
func (b *Ledger) review(now unit.Instant) {
	for _, l := range b.leases {
		if (l.rank.Claim == Borrowed || l.intrudes) && l.account.leases <= l.account.Slots {
			l.rank.Claim, l.intrudes = Plain, false
		}
		if l.state == Pressed && l.Left(now) <= 0 {
			l.searchedAt = now
		}
		if l.account.leases <= l.account.Slots && l.account.Slots > l.fitted {
			l.searchedAt = 0 // more upload has ended that shortage, so the child gets its time again in the next
		}
		switch {
		case l.Left(now) > 0:
		case l.state == Pressed && l.rank.Claim == Joining:
			if l.rank.Size > 1 && !l.silent { // viewers have come to depend on it, so its going is a shortage
				l.Evict(now)
			}
		case l.state == Pressed, l.state == Invited && l.successor == nil:
			l.Keep() // it is ranked afresh against its siblings
		}
	}
}

// Reassign gives the room of a child that has just gone to those that were told to go. By the next Settle, another account could have given it to a newcomer.
// Even a joiner whose trial has failed gets it, because the child may have gone to hang below that joiner.
func (b *Ledger) Reassign() {
	b.keepThoseThatFit(func(l *Lease) bool { return l.state == Pressed && !l.silent })
	b.recount()
}

// keepThoseThatFit lets the leases that match stay, highest first, while the budget feeds them without credit.
func (b *Ledger) keepThoseThatFit(mayStay func(*Lease) bool) {
	var toStay shortlist
	for b.anyTold() {
		sum := b.sum()
		l := toStay.pick(b, 1, func(l *Lease) bool {
			return mayStay(l) && load{count: sum.count + 1, cost: sum.cost + l.Cost()}.within(b.Budget)
		})
		if l == nil {
			break
		}
		l.Keep()
	}
}

// reprieve lets those that must go stay if they fit. One that has found no place also stays if it has come to outweigh a sibling, which then goes instead.
func (b *Ledger) reprieve(now unit.Instant) {
	mayStay := func(l *Lease) bool { return l.MustGo() && !l.silent && (l.rank.Claim != Joining || l.rank.Size > 1) }
	b.keepThoseThatFit(mayStay)
	for _, a := range b.accounts {
		l := b.highest(func(l *Lease) bool { return l.account == a && mayStay(l) })
		if l == nil || l.Left(now) > 0 {
			continue
		}
		low := b.lowest(func(l *Lease) bool { return l.account == a && l.Stays() })
		if low != nil && low.predecessor == nil && (l.rank.Outweighs(low.rank) || l.rank.Outnumbers(low.rank) && low.rank.Size < tuning.LargeSubtree) {
			l.Keep()
		}
	}
}

// nextToGo returns the lease that gives way next. An account that has taken more than fitted gives way itself, so that no
// viewer loses one picture for an orphan of the other. If the budget has fallen instead, the smallest subtree goes. Between equal ones,
// cheap leases go if they can make up the shortfall with less than a dear one would free.
func (b *Ledger) nextToGo() (next *Lease) {
	short := b.sum().cost - b.Budget.Rate
	for _, a := range b.accounts {
		l := a.nextToGo()
		switch {
		case l == nil:
		case a.Booked() > a.fitted:
			return l
		case next == nil || l.rank.Size < next.rank.Size:
			next = l
		case l.rank.Size == next.rank.Size && (l.Cost() < next.Cost()) == (short < max(l.Cost(), next.Cost())):
			next = l
		}
	}
	return next
}

// nextToGo returns the account's lease with the lowest rank, or nil. When the upload has gone, those on the overdraft count too, because they are fed from it.
func (a *Account) nextToGo() *Lease {
	b := a.Ledger
	if a.count(isFed) == 0 {
		return nil
	}
	viewer := a.toGo.pick(b, -1, func(l *Lease) bool {
		return l.account == a && l.rank.Claim != Joining && (l.booked() || a.gone && l.fed())
	})
	// A trial takes only its predecessor's room, so ending it would not save a leaf. It is also that leaf's best hope of a place.
	if viewer != nil && viewer.rank.Size <= 1 || a.Trials() == 0 {
		return viewer
	}
	return cmp.Or(b.lowest(func(l *Lease) bool { return l.account == a && l.rank.Claim == Joining && l.booked() }), viewer)
}

// noteGone marks the accounts whose upload has really gone: they have fewer slots than at one of their grants, and the
// budget of that time would feed one more. A slot that has gone to another account does not count, whatever the budget has done.
func (b *Ledger) noteGone() {
	for _, a := range b.accounts {
		others := b.sum().cost - a.Cost*unit.Rate(a.Booked())
		slots := func(budget unit.Rate) unit.Rate { return (budget - others) / max(1, a.Cost) }
		a.gone = !b.Budget.Unsure && slices.ContainsFunc(b.leases, func(l *Lease) bool {
			return l.account == a && a.Slots < l.fitted && (slots(b.Budget.Rate) < slots(l.budget) || b.Budget.Most < l.fitted)
		})
	}
}

func (b *Ledger) highest(match func(*Lease) bool) *Lease { return b.pick(1, match) }
func (b *Ledger) lowest(match func(*Lease) bool) *Lease  { return b.pick(-1, match) }

// pick returns the highest lease that matches if sign is 1, and the lowest if it is -1. It returns nil if none matches.
func (b *Ledger) pick(sign int, match func(*Lease) bool) (best *Lease) {
	for _, l := range b.leases {
		if match(l) && (best == nil || Compare(l, best) == sign) {
			best = l
		}
	}
	return best
}

// A shortlist lets a server pick thousands of leases, one after another, with one look at them all.
type shortlist []*Lease

// pick is Ledger.pick. Each lease that it returns must have stopped matching before another is returned.
func (s *shortlist) pick(b *Ledger, sign int, match func(*Lease) bool) *Lease {
	if !tuning.MayBeServer || len(b.leases) <= tuning.ManyChildren {
		return b.pick(sign, match)
	}
	for len(*s) > 0 && !match((*s)[0]) {
		*s = (*s)[1:]
	}
	if len(*s) == 0 {
		*s = slices.DeleteFunc(slices.Clone(b.leases), func(l *Lease) bool { return !match(l) })
		slices.SortFunc(*s, func(x, y *Lease) int { return -sign * Compare(x, y) })
	}
	if len(*s) == 0 {
		return nil
	}
	return (*s)[0]
}

// Compare orders leases by rank. Of two with the same rank, the newer is the lower.
func Compare(a, b *Lease) int { return cmp.Or(a.rank.Compare(b.rank), cmp.Compare(b.since, a.since)) }

// load sums up leases.
//
// A viewer may be several seconds late without losing a chunk, and a late leaf delays nobody else. So when the booked leases cost
// more than the budget, the leaves take turns at what the other children leave, and fall behind together. That is the credit.
type load struct {
	count  int
	cost   unit.Rate
	leaves unit.Rate // what the leaves cost
	inHand int       // the bytes by which they may fall behind
}

func (b *Ledger) sum() (sum load) {
	for _, a := range b.accounts {
		sum.add(a.tally, a.Cost)
	}
	return sum
}

func (s *load) add(t tally, cost unit.Rate) {
	s.count, s.cost = s.count+int(t.counts[isBooked]), s.cost+cost*unit.Rate(t.counts[isBooked])
	s.leaves, s.inHand = s.leaves+cost*unit.Rate(t.counts[isLending]), s.inHand+cost.Bytes(t.inHand)
}

func (s load) within(b Budget) bool {
	return s.count <= b.Least || s.count <= b.Most && s.cost <= b.Rate
}

// lasts reports whether the budget and the credit feed the load for the given time. A budget that feeds no child in full gives no credit.
func (s load) lasts(b Budget, d time.Duration) bool {
	if s.within(b) {
		return true
	}
	short := s.cost - b.Rate
	return s.count <= b.Most && s.cost <= b.Rate*unit.Rate(s.count) && short <= s.leaves.Times(tuning.MostLent) && short.Bytes(d) <= s.inHand
}
