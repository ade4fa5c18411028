package keeper

import (
	"context"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// pollTimeout is how long a holder may delay a repair by its silence.
const pollTimeout = 2 * time.Second

// pollResult is the holders' own answers about a shelf. Asking them takes two round trips, where gossip
// would take many ticks.
type pollResult map[identity.Key]*rpc.PollReply // nil for one that did not answer

// pollHolders asks a shelf's known holders whether they have it, and then any further holders that they
// name. A keeper counts as a new holder only if it says so itself.
func (k *repairer) pollHolders(ctx context.Context, s shelfView) pollResult {
	called := pollResult{}
	next := placement.Only(s.present, func(other *placement.Keeper) bool {
		return slices.Contains(s.others, other) || slices.ContainsFunc(s.listed.Holders, func(h catalogue.Holder) bool { return h.Key == other.Key })
	})
	for range 2 {
		next = next[:min(len(next), rpc.MaxPolled)]
		replies := make([]*rpc.PollReply, len(next))
		wave, cancel := task.WithTimeout(ctx, pollTimeout)
		group := task.NewGroup(ctx)
		for i, other := range next {
			group.Go(func() {
				if reply, err := rpc.PollHolder.Call(wave, k.Endpoint, rpc.To(other), s.id); err == nil {
					replies[i] = &reply
				}
			})
		}
		group.Wait()
		cancel()
		var named []identity.Key
		for i, reply := range replies {
			if called[next[i].Key] = reply; reply == nil {
				continue
			}
			if named = append(named, reply.Holders...); reply.Held {
				k.Hint(next[i].Key, s.id)
				// No guarantee depends on a half, so another holder's report of one is enough.
				for _, h := range reply.Halves[:min(len(reply.Halves), rpc.MaxPolled)] {
					k.Hint(h.Keeper, store.HalfRef{Whole: s.id, Kind: h.Kind}.Alias())
				}
			}
		}
		next = placement.Only(s.present, func(other *placement.Keeper) bool {
			_, asked := called[other.Key]
			return !asked && slices.Contains(named, other.Key)
		})
	}
	return called
}

func (r pollResult) holds(other *placement.Keeper) bool {
	return r[other.Key] != nil && r[other.Key].Held
}
func (r pollResult) lacks(other *placement.Keeper) bool {
	return r[other.Key] != nil && !r[other.Key].Held
}

// busy reports whether another holder is at work on the shelf.
func (r pollResult) busy(self identity.Key) bool {
	for key, reply := range r {
		if reply != nil && reply.Held && placement.Yields(self, key, placement.RepairStage(reply.Stage)) {
			return true
		}
	}
	return false
}

func (k *server) answerPoll(_ context.Context, _ rpc.Contact, id store.ID) (reply rpc.PollReply, err error) {
	if reply.Held = k.confirms(id); !reply.Held {
		k.publish(true)
	}
	// Read the stage first. A repair records its new copies before it ends, so the caller sees either the
	// repair or its result.
	k.withQueue(func(a *placement.RepairQueue) { reply.Stage = uint8(a.Stage(id)) })
	_, known := k.locate(catalogue.Shelf{ID: id, Size: k.store.Size(id)})
	for _, h := range known[0].Halves[:min(len(known[0].Halves), rpc.MaxPolled)] {
		reply.Halves = append(reply.Halves, rpc.HalfAt{Keeper: h.Key, Kind: h.Kind})
	}
	present := placement.Only(known[0].Holders, k.Policy(false).Present)
	for _, other := range present[:min(len(present), rpc.MaxPolled)] {
		reply.Holders = append(reply.Holders, other.Key)
	}
	return reply, nil
}
