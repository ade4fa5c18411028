package registrar

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/base/task"
)

// An origin can miss a decision: it was parted from the one that decided, or its disk was rolled back. It then learns the
// decision from keepers. This file has the two rules that make the keepers who were told overlap with those who are asked.

// heardEnough is the rule for the origin that asks. earlier are the keepers that have answered and that it knew before it could
// miss anything. unheard are all that it knows of by now, and that have not answered.
func heardEnough(earlier, unheard []*placement.Keeper) bool {
	return areQuorum(earlier) || len(earlier) > 0 && !areQuorum(unheard)
}

// toldEnough is the rule for the origin that decides: the untold keepers must never satisfy heardEnough by themselves. So they are
// fewer than three hosts, and each fell silent only after three of the told had come, whom it names to whoever asks.
func toldEnough(told, untold []*placement.Keeper, knownFor func(*placement.Keeper) time.Duration) bool {
	knowsTooFew := func(u *placement.Keeper) bool {
		return !areQuorum(placement.Only(told, func(k *placement.Keeper) bool { return knownFor(k) > u.Silence }))
	}
	return areQuorum(told) && !areQuorum(untold) && !slices.ContainsFunc(untold, knowsTooFew)
}

func areQuorum(keepers []*placement.Keeper) bool {
	return placement.CountHosts(keepers, placement.Quorum) == placement.Quorum
}

// lastHeard returns the keepers that count, however long they have been silent. The latest to be heard of comes first.
func (r *Registrar) lastHeard() []*placement.Keeper {
	keepers, _ := r.Roster.View(r.Now(), nil)
	keepers = placement.Only(keepers, func(k *placement.Keeper) bool { return k.Open })
	slices.SortStableFunc(keepers, func(a, b *placement.Keeper) int { return cmp.Compare(a.Silence, b.Silence) })
	return keepers
}

// callUntil calls keepers in their order, until the answers so far are enough. It returns the keepers for which the call worked.
func (r *Registrar) callUntil(ctx context.Context, keepers []*placement.Keeper, call func(context.Context, *placement.Keeper) bool,
	enough func(worked, failed []*placement.Keeper) bool) (worked []*placement.Keeper) {
	var mu sync.Mutex
	var failed []*placement.Keeper
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	calls := task.NewGroup(ctx)
	for i, k := range keepers {
		if !r.paceKeepers(ctx, i) {
			break
		}
		calls.Go(func() {
			list := &failed
			if call(ctx, k) {
				list = &worked
			}
			mu.Lock()
			defer mu.Unlock()
			*list = append(*list, k)
			if enough(worked, failed) {
				stop()
			}
		})
	}
	calls.Wait()
	return worked
}

func otherThan(keepers, these []*placement.Keeper) []*placement.Keeper {
	return placement.Only(keepers, func(k *placement.Keeper) bool {
		return !slices.ContainsFunc(these, func(other *placement.Keeper) bool { return other.Key == k.Key })
	})
}

// hostNames names the first few hosts for a message.
func hostNames(keepers []*placement.Keeper) string {
	const most = 5
	var names []string
	for _, k := range keepers[:min(len(keepers), most)] {
		names = append(names, k.Host())
	}
	if len(keepers) > most {
		names = append(names, fmt.Sprintf("and %d more", len(keepers)-most))
	}
	return strings.Join(names, ", ")
}
