package ledger

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// State is where a lease stands. Only these methods change it:
//
//	Grant   makes it Held, or OnTrial for a joiner that adopts; and makes the holder's Promised or Pressed
//	Invite  Held or Promised to Invited
//	Press   any but Evicted to Pressed
//	Evict   any to Evicted
//	Keep    any to Held
//	End     takes it out of the ledger, and makes a successor on trial Held
type State uint8

// The states. A child is fed in full in all but the last.
const (
	// Held is room that the child may keep.
	Held State = iota
	// OnTrial is a joiner's. It does not play until its predecessor has moved.
	OnTrial
	// Promised is room that a successor will get. The child has not been told.
	Promised
	// Invited means that the child has been told of other places. It stays if none of them takes it.
	Invited
	// Pressed means that the child has been told to search everywhere for another parent.
	Pressed
	// Evicted means that the upload does not feed the child. It soon gets only what the others leave.
	Evicted
)

func (s State) String() string {
	return [...]string{"held", "on trial", "promised", "invited", "pressed", "evicted"}[s]
}

// Lease is one child's share of a budget. It must not be copied after Grant.
type Lease struct {
	// MoveTime is what the child needs to find another parent. The node sets it before it asks the ledger for a decision.
	MoveTime time.Duration
	// Label is the node's own number for the child.
	Label uint16

	silent     bool
	ended      bool
	inHand     time.Duration
	tallied    tally // what the account's tally has for it
	account    *Account
	state      State
	enteredAt  unit.Instant // the state
	due        unit.Instant // when the state has had its time
	rank       Rank
	since      unit.Instant
	terms      Terms
	fitted     int          // the leases of its cost that the budget held at the grant
	budget     unit.Rate    // at the grant
	intrudes   bool         // the child climbed for a place that did not come free. Whatever its size, it is the one to go.
	searchedAt unit.Instant // when a search last had its full time, or zero

	// While one child takes another's place, the two share it, and the second feed is on the overdraft.
	predecessor, successor *Lease
}

// State returns where the lease stands.
func (l *Lease) State() State { return l.state }

// Rank returns the lease's rank.
func (l *Lease) Rank() Rank { return l.rank }

// Silent reports whether the child seems to have failed. It then keeps its room against joiners, but not against orphans.
func (l *Lease) Silent() bool { return l.silent }

// SetSilent changes that.
func (l *Lease) SetSilent(silent bool) {
	if silent != l.silent {
		l.silent = silent
		retally(l, l.predecessor)
	}
}

// SetInHand says how much later the child may get, if it is a leaf.
func (l *Lease) SetInHand(d time.Duration) {
	l.inHand = d
	retally(l)
}

// Cost returns the bits a second that the lease takes from the budget.
func (l *Lease) Cost() unit.Rate { return l.account.Cost }

// Adopts reports whether the child had no place, and came to feed the one whose place it takes.
func (l *Lease) Adopts() bool { return l.terms == Adopting }

// Since returns when the lease was granted.
func (l *Lease) Since() unit.Instant { return l.since }

// Predecessor returns the lease whose place this one is taking, or nil.
func (l *Lease) Predecessor() *Lease { return l.predecessor }

// Successor returns the lease that is taking this one's place, or nil.
func (l *Lease) Successor() *Lease { return l.successor }

// Left returns the time that the present state has left. It means nothing for Held and OnTrial.
func (l *Lease) Left(now unit.Instant) time.Duration { return l.due.Sub(now) }

// Leaving reports whether the child has been asked to move, or is about to be.
func (l *Lease) Leaving() bool { return l.state >= Promised }

// MustGo reports whether the child has been told that it cannot stay.
func (l *Lease) MustGo() bool { return l.state >= Pressed }

// Stays reports whether the child is neither leaving nor thought to have failed.
func (l *Lease) Stays() bool { return !l.Leaving() && !l.silent }

// fed reports whether the child gets the whole stream.
func (l *Lease) fed() bool { return l.state != Evicted && !l.silent }

// booked reports whether the lease counts against the budget. An invited child does, unless a successor counts for it, because it may well stay.
func (l *Lease) booked() bool {
	return !l.MustGo() && !l.silent && (l.successor == nil || l.successor.silent)
}

// Overdue reports whether the child gets only what the others leave: it was evicted and has had half its time to go, or it is a joiner that has had all of it.
func (l *Lease) Overdue(now unit.Instant) bool {
	return l.state == Evicted && l.Left(now) < tuning.MoveTime/2 || l.state == Pressed && l.rank.Claim == Joining && l.Left(now) <= 0
}

// MovesSlowly reports whether the child is still fed beside its successor, though it was invited longer ago than a move usually takes.
func (l *Lease) MovesSlowly(now unit.Instant) bool {
	return l.state == Invited && l.fed() && !l.booked() && now.Sub(l.enteredAt) > tuning.MoveTime
}

// WaitsInVain reports whether the place that the child came for has not come free in time.
// A joiner needs time to get the stream before its predecessor can be invited, and then that one's time begins.
// Its trial ends early if the predecessor could no longer have two rounds to move.
func (l *Lease) WaitsInVain(now unit.Instant) bool {
	p, lasted := l.predecessor, now.Sub(l.since)
	switch {
	case l.state != OnTrial:
		return p != nil && !p.MustGo() && p.Left(now) <= 0
	case p == nil:
		return true
	case p.state == Promised:
		return lasted > tuning.SettleTime+tuning.MoveTime-2*tuning.SlowRound
	}
	return p.state == Invited && p.Left(now) <= 0 || lasted > tuning.SettleTime+l.MoveTime
}

// Rerank takes a child's new figures. A place that was won by bringing room is owed back for as long as that room has failed.
func (l *Lease) Rerank(size, slots int, age time.Duration, roomFailed bool) {
	r, won := &l.rank, l.terms != InBudget && l.rank.Claim != Joining
	r.Size, r.Slots, r.Age = size, slots, age
	switch {
	case l.intrudes:
		r.Size = 1
	case won && roomFailed:
		r.Claim, r.Size = Owed, 1 // those who still hang below it get nothing from it
	case won && r.Claim == Owed, r.Claim == BringsRoom && slots == 0:
		r.Claim = Plain
	}
	retally(l)
}

// Invite records that the child has been told of other places. A second invitation gives it no more time.
func (l *Lease) Invite(now unit.Instant) {
	if l.state == Held || l.state == Promised {
		l.enter(now, Invited)
	}
}

// Press makes the child search for another parent. It gives up any place that it was to take.
func (l *Lease) Press(now unit.Instant) {
	if l.MustGo() {
		return
	}
	l.enter(now, Pressed)
	l.Release()
	if l.intrudes { // no upload has gone, so there is a place for it somewhere
		l.Extend(2 * l.MoveTime)
	}
}

// Extend gives a pressed child more time for its search.
func (l *Lease) Extend(d time.Duration) { l.due = l.due.Add(d) }

// Evict stops feeding the child in full, and counts a shortage. One that has not searched yet gets its time to move first.
func (l *Lease) Evict(now unit.Instant) {
	if l.state == Evicted {
		return
	}
	l.account.Shortages++
	l.enter(now, Evicted)
	l.Release()
	if l.searched(now) {
		l.due = now
	}
}

// Keep lets the child stay, and lets a joiner play. A successor loses its promise.
func (l *Lease) Keep() {
	if l.successor != nil {
		l.successor.predecessor, l.successor = nil, nil
	}
	if l.rank.Claim == Joining {
		l.rank.Claim = Plain
	}
	l.state = Held
	retally(l)
}

// Release gives up the place that this lease was to take. The predecessor stays, unless it must go for a reason of its own.
func (l *Lease) Release() {
	p := l.predecessor
	if p == nil {
		return
	}
	l.predecessor, p.successor = nil, nil
	if p.MustGo() {
		return
	}
	p.Keep()
	if l.terms == Exchanging {
		l.intrudes, l.rank.Claim, l.rank.Size = true, Owed, 1
		retally(l)
	}
}

// End takes the lease out of the ledger, because the child has gone.
func (l *Lease) End() {
	a := l.account
	i := slices.Index(a.Ledger.leases, l)
	a.Ledger.leases, l.ended = slices.Delete(a.Ledger.leases, i, i+1), true
	a.leases--
	retally(l)
	l.Release()
	if s := l.successor; s != nil {
		s.predecessor, l.successor = nil, nil
		if s.state == OnTrial {
			s.Keep()
		}
	}
	a.Ledger.recount()
}

func (l *Lease) enter(now unit.Instant, s State) {
	l.state, l.enteredAt, l.due = s, now, now.Add(l.MoveTime)
	retally(l)
}

// searched reports whether the child has lately had its full time to find another parent.
// That counts while two siblings could have theirs, so that they are not pressed in turn for ever.
func (l *Lease) searched(now unit.Instant) bool {
	return l.searchedAt != 0 && now.Sub(l.searchedAt) < 3*tuning.MoveTime
}
