// Package census counts the people of a broadcast.
//
// Each viewer counts itself once in each second of the origin's clock. These counts are added up on
// their way to the origin, and each is passed on exactly once: to the parent of the moment, or to the origin
// or a server if there is no parent. A subtree that moves is therefore never counted twice. A relay that
// dies loses the counts that it held, so the origin shows the fullest of the last few seconds, and says which.
package census

import (
	"math"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// CrowdPause returns the pause at which the origin's line can take a datagram from each of so many peers.
func CrowdPause(peers uint32) time.Duration {
	return time.Second + time.Duration(peers)*time.Second/tuning.CrowdDatagrams
}

// secondOf returns the number of the second that holds a time on the origin's clock.
func secondOf(origin unit.Instant) uint32 { return uint32(origin / unit.Instant(time.Second)) }

func startOf(second uint32) unit.Instant { return unit.Instant(second) * unit.Instant(time.Second) }

// current reports whether a second's count is still of use. A viewer's clock may run a little ahead.
func current(second, now uint32) bool {
	age := int32(now - second)
	return age < tuning.CountSeconds && age >= tuning.CountSeconds-wire.MaxTallies
}

// tallies holds at most one tally for each place, in the order of the places. Only those in use take memory, since most connections count nobody.
type tallies []wire.Tally

// placeOf gives each of the last few seconds a different place.
func placeOf(second uint32) uint32 { return second % wire.MaxTallies }

// of returns the tally of a second, and forgets the second that had its place.
func (ts *tallies) of(second uint32) *wire.Tally {
	i := 0
	for i < len(*ts) && placeOf((*ts)[i].Second) < placeOf(second) {
		i++
	}
	if i == len(*ts) || placeOf((*ts)[i].Second) != placeOf(second) {
		*ts = slices.Insert(*ts, i, wire.Tally{Second: second})
	}
	t := &(*ts)[i]
	if t.Second != second {
		*t = wire.Tally{Second: second}
	}
	return t
}

// at returns the tally of a second, which is empty if ts has none.
func (ts tallies) at(second uint32) (t wire.Tally, ok bool) {
	for i := range ts {
		if ts[i].Second == second {
			return ts[i], true
		}
	}
	return wire.Tally{Second: second}, false
}

// mostLagSum keeps a sum of lags far from overflow, whatever peers claim.
const mostLagSum = math.MaxUint32 * wire.LagStep

// tallyCounts is how many of a tally's fields are counts.
const tallyCounts = 19

// counts returns those fields.
func counts(t *wire.Tally) [tallyCounts]*uint32 {
	return [...]*uint32{&t.Watching, &t.Behind, &t.Queued, &t.Lost, &t.Filled, &t.TooSlow, &t.OutOfReach, &t.Programs, &t.Browsers, &t.Phones, &t.Gateways, &t.Unheard, &t.Retold, &t.Unaccounted, &t.Givers, &t.Fed, &t.Sent, &t.Came, &t.Hollow}
}

func (ts *tallies) add(t wire.Tally) {
	sum := ts.of(t.Second)
	more := counts(&t)
	for i, count := range counts(sum) {
		*count += min(*more[i], wire.MaxCount-*count)
	}
	sum.LagSum, sum.MaxLag = min(sum.LagSum+t.LagSum, mostLagSum), max(sum.MaxLag, t.MaxLag)
}

// telling reports whether a tally is current, and counts anyone or a gateway.
func telling(t *wire.Tally, now uint32) bool {
	return (t.People != (wire.People{}) || t.Gateways > 0) && current(t.Second, now)
}

// count returns the length of list.
func (ts tallies) count(now uint32) (count int) {
	for i := range ts {
		if telling(&ts[i], now) {
			count++
		}
	}
	return count
}

// list returns the telling tallies.
func (ts tallies) list(now uint32) (list []wire.Tally) {
	list = slices.Grow(list, ts.count(now))
	for i := range ts {
		if telling(&ts[i], now) {
			list = append(list, ts[i])
		}
	}
	return list
}

// Link is what has been passed on over one connection. Both ends keep one.
type Link struct {
	passed   tallies
	complete uint32
}

// receive adds what is new in a child's Count to sum.
func (l *Link) receive(now uint32, m *wire.Count, sum *tallies) {
	l.complete = m.Complete
	for _, t := range m.Tallies {
		if !current(t.Second, now) {
			continue
		}
		had := l.passed.of(t.Second)
		before := counts(had)
		for i, count := range counts(&t) {
			*count = raise(before[i], *count)
		}
		t.LagSum = raise(&had.LagSum, t.LagSum)
		sum.add(t)
	}
}

// raise brings a running sum up to the value that is now reported, and returns what is new.
func raise[T uint32 | time.Duration](had *T, reported T) T {
	fresh := max(*had, reported) - *had
	*had += fresh
	return fresh
}
