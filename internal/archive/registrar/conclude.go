package registrar

import (
	"context"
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
	// ackLife is the most time from the question to the announcement, however slow the lines are.
	ackLife   = 2 * time.Second
	maxRounds = 3
)

// conclude alone calls items archived. holders has, for each shelf, the keepers that have taken both it and
// the entry. It returns those that still count.
func (r *Registrar) conclude(ctx context.Context, signed catalogue.Signed, e *catalogue.Entry, holders [][]*placement.Keeper) (_ [][]*placement.Keeper, archived bool) {
	if hasQuorum(holders) {
		r.noteUnwritten(signed.Position())
		r.rememberEntry(signed.Position())
		r.tellDoubtHasEnded(ctx, holders[0])
	}
	for round := 1; hasQuorum(holders) && round <= maxRounds; round++ {
		asked := r.Now()
		answers := r.askToVouch(ctx, signed.Position(), holders)
		counted := make([][]*placement.Keeper, len(holders))
		for shelf, keepers := range holders {
			counted[shelf] = placement.Only(keepers, func(k *placement.Keeper) bool {
				a := answers[rpc.To(k)]
				// One that is late every time is given up, so that it can be replaced.
				return a.err == nil && !slices.Contains(a.lacks, shelf) && (round < maxRounds || a.at-asked <= ackLife) && !r.Roster.Distrusted(r.Now(), k.Key)
			})
		}
		holders = counted
		if age := r.Now() - asked; hasQuorum(holders) && (age <= promptRound || round > 1 && age <= ackLife) {
			r.unannounced.finish(e)
			r.checkpointer.sign(signed.Position())
			r.unmarkSigning(e)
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
	lacks []int
	err   error
	at    time.Duration // in node time
}

// askToVouch asks all holders at once. The calls are small, and their connections are open.
func (r *Registrar) askToVouch(ctx context.Context, entry catalogue.Position, holders [][]*placement.Keeper) map[rpc.Contact]*vouched {
	answers, calls := map[rpc.Contact]*vouched{}, task.NewGroup(ctx)
	for _, k := range slices.Concat(holders...) {
		if to := rpc.To(k); answers[to] == nil {
			a := new(vouched)
			answers[to] = a
			calls.Go(func() {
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
