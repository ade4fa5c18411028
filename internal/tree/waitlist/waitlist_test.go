package waitlist

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/lab/knownbug"
)

const start = unit.Instant(time.Hour)

func branch(class wire.ReachClass, peers uint32, w wire.Waiters) *Branch {
	var told Figures
	told[class] = w
	b := new(Branch)
	b.Told(start, &told, peers)
	return b
}

func one(waited time.Duration, first uint32) *Branch {
	return branch(wire.OverIPv4, 1, wire.Waiters{Count: 1, First: first, Longest: waited, Mean: waited})
}

// drain returns the branches that openings go to, until nobody is left.
func drain(now unit.Instant, branches ...*Branch) (order []int) {
	for {
		i, found := Choose(now, slices.All(branches), &wire.Opening{For: wire.OverIPv4}, nil)
		if !found {
			return order
		}
		order = append(order, i)
	}
}

func TestOpeningsGoToTheFirstAndThenToTheLongestWaiting(t *testing.T) {
	three := branch(wire.OverIPv4, 3, wire.Waiters{Count: 3, Longest: 50 * time.Second, Mean: 30 * time.Second})
	otherClass := branch(wire.StrictIPv4, 1, wire.Waiters{Count: 1, First: 1, Longest: time.Hour})
	got := drain(start, one(20*time.Second, 0), three, one(time.Second, 1), one(40*time.Second, 0), otherClass, new(Branch))
	if want := []int{2, 1, 3, 1, 0, 1}; !slices.Equal(got, want) {
		t.Errorf("they went to the branches %v, want %v", got, want)
	}
}

func TestAnOpeningCountsAgainstABranchOnlyUntilItsSummaryCanShowIt(t *testing.T) {
	b := one(time.Minute, 0)
	for _, step := range []struct {
		after    time.Duration
		openings int
	}{{0, 1}, {offerStep, 0}, {2 * offerStep, 1}} {
		if got := drain(start.Add(step.after), b); len(got) != step.openings {
			t.Errorf("after %v it took %d openings, want %d", step.after, len(got), step.openings)
		}
	}
}

func TestALiarTakesNoMoreThanItsSizeAndLosesLots(t *testing.T) {
	liar := func() *Branch {
		return branch(wire.OverIPv4, 2, wire.Waiters{Count: wire.MaxCount, First: wire.MaxCount, Longest: time.Hour, Mean: 2 * time.Hour})
	}
	if got, want := drain(start, liar(), one(time.Second, 0)), []int{0, 0, 1}; !slices.Equal(got, want) {
		t.Errorf("they went to the branches %v, want %v", got, want)
	}
	random, honest := rand.New(rand.NewPCG(1, 2)), 0
	for range 200 {
		i, _ := Choose(start, slices.All([]*Branch{liar(), one(time.Second, 0)}), &wire.Opening{ByLot: true}, random)
		honest += i
	}
	if honest < 70 || honest > 130 {
		t.Errorf("the honest waiter won %d of 200 lots, want about half", honest)
	}
}

func TestBranchesAddUp(t *testing.T) {
	var sum Figures
	later := start.Add(time.Second)
	one(9*time.Second, 1).Waiting(later, &sum)
	branch(wire.OverIPv4, 9, wire.Waiters{Count: 3, Longest: 49 * time.Second, Mean: 29 * time.Second}).Waiting(later, &sum)
	if got, want := sum[wire.OverIPv4], (wire.Waiters{Count: 4, First: 1, Longest: 50 * time.Second, Mean: 25 * time.Second}); got != want {
		t.Errorf("the sum is %+v, want %+v", got, want)
	}
}

// The liar says that it has just come, and a second later that it has waited for an hour.
func TestAnInventedWaitWinsNoTurn(t *testing.T) {
	honest, liar, later := one(time.Minute, 0), one(0, 0), start.Add(time.Second)
	liar.Told(later, &Figures{wire.OverIPv4: {Count: 1, Longest: time.Hour, Mean: time.Hour}}, 1)
	var seen error
	order := drain(later, honest, liar)
	if order[0] != 0 {
		seen = errors.New("the liar got the first opening")
	}
	knownbug.Open(t, "A changed program that lies about how long it has waited can get the full picture ahead of others.", seen)
}
