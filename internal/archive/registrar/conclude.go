package registrar

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// Holders take the bytes and the entry at different times, and one may lose its disk while another is still
// writing. So once all have both, the origin asks them all again. Each has then vouched before and after one
// instant, at which all copies existed together. Whatever happens later is a fault of an item that is archived.
const (
	// A round that took over promptRound is asked once more, in case one answer was held up while the others aged.
	promptRound = 500 * time.Millisecond
	// ackLife is the most time from the question to the announcement. Only the last round allows more, and only to a
	// holder that was slow in each round before: its ackLife begins when its answer is due.
	ackLife   = 2 * time.Second
	maxRounds = 3
)

// conclude alone calls items archived. holders has, for each shelf, the keepers that have taken both it and
// the entry. It returns those that still count.
func (r *Registrar) conclude(ctx context.Context, signed catalogue.Signed, e *catalogue.Entry, holders [][]*placement.Keeper) (_ [][]*placement.Keeper, archived bool) {
	quickest := map[rpc.Contact]time.Duration{}
	for round := 1; hasQuorum(holders) && round <= maxRounds; round++ {
		var delays map[rpc.Contact]time.Duration
		if round == maxRounds {
			delays = maps.Clone(quickest)
			maps.DeleteFunc(delays, func(_ rpc.Contact, took time.Duration) bool { return took <= ackLife/2 })
		}
		answers := r.askToVouch(ctx, signed.Position(), holders, delays)
		var age time.Duration
		counted, now := make([][]*placement.Keeper, len(holders)), r.Now()
		for shelf, keepers := range holders {
			counted[shelf] = placement.Only(keepers, func(k *placement.Keeper) bool {
				to := rpc.To(k)
				a := answers[to]
				quickest[to] = min(a.at-a.asked, cmp.Or(quickest[to], math.MaxInt64))
				due := min(a.asked+delays[to], a.at)
				// One that is late even so is given up, so that it can be replaced.
				counts := a.err == nil && !slices.Contains(a.lacks, shelf) && (round < maxRounds || a.at-due <= ackLife) && !r.Roster.Distrusted(now, k.Key)
				if counts {
					age = max(age, now-due)
				}
				return counts
			})
		}
		holders = counted
		if hasQuorum(holders) && (age <= promptRound || round > 1 && age <= ackLife) {
			r.checkpointer.sign(signed.Position())
			r.unannounced.remove(e)
			r.noteTaken(e)
			r.archived(Archived{e, holders})
			return holders, true
		}
	}
	return holders, false
}

// vouched is a holder's answer to rpc.Vouch.
type vouched struct {
	lacks     []int
	err       error
	asked, at time.Duration // in node time
}

// askToVouch asks all holders so that their answers come together, if those in delays take so long. The calls are
// small, and their connections are open.
func (r *Registrar) askToVouch(ctx context.Context, entry catalogue.Position, holders [][]*placement.Keeper, delays map[rpc.Contact]time.Duration) map[rpc.Contact]*vouched {
	var longest time.Duration
	for _, delay := range delays {
		longest = max(longest, delay)
	}
	answers, calls := map[rpc.Contact]*vouched{}, task.NewGroup(ctx)
	for _, k := range slices.Concat(holders...) {
		if to := rpc.To(k); answers[to] == nil {
			a := new(vouched)
			answers[to] = a
			calls.Go(func() {
				if wait := longest - delays[to]; wait > 0 {
					task.Sleep(ctx, wait)
				}
				a.asked = r.Now()
				a.lacks, a.err = rpc.Vouch.Call(ctx, r.ackEndpoint, to, entry)
				a.at = r.Now()
			})
		}
	}
	calls.Wait()
	return answers
}

func hasQuorum(holders [][]*placement.Keeper) bool {
	return !slices.ContainsFunc(holders, func(keepers []*placement.Keeper) bool { return len(keepers) < placement.Quorum })
}
