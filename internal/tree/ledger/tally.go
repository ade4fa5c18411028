package ledger

import (
	"slices"
	"time"
)

// A trait is something that an account counts its leases by.
type trait int

const (
	isBooked trait = iota
	isFed
	isStaying
	isHeard
	isJoining // and heard
	isTold    // that it must go, and heard
	isOwed
	isLending // its time, as a leaf that may stay
	traits
)

// tally sums leases up, so that a server answers a request without a look at each of its children.
type tally struct {
	counts [traits]int32
	inHand time.Duration // of those that are lending
}

func (l *Lease) tally() (t tally) {
	if l.ended {
		return t
	}
	lends := !l.MustGo() && !l.silent && l.rank.Leaf()
	for i, has := range [traits]bool{
		isBooked: l.booked(), isFed: l.fed(), isStaying: l.Stays(), isHeard: !l.silent, isJoining: l.rank.Claim == Joining && !l.silent,
		isTold: l.MustGo() && !l.silent, isOwed: l.rank.Claim == Owed, isLending: lends,
	} {
		if has {
			t.counts[i] = 1
		}
	}
	if lends {
		t.inHand = max(0, l.inHand)
	}
	return t
}

// retally must follow each change to a lease. Any of them may be nil.
func retally(leases ...*Lease) {
	for _, l := range leases {
		if l == nil {
			continue
		}
		sum, now := &l.account.tally, l.tally()
		for i := range traits {
			sum.counts[i] += now.counts[i] - l.tallied.counts[i]
		}
		sum.inHand += now.inHand - l.tallied.inHand
		l.tallied = now
	}
}

func (a *Account) count(t trait) int { return int(a.tally.counts[t]) }

// anyTold reports whether a child that is heard has been told that it cannot stay.
func (b *Ledger) anyTold() bool {
	return slices.ContainsFunc(b.accounts, func(a *Account) bool { return a.count(isTold) > 0 })
}
