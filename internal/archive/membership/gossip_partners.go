package membership

import (
	"net/netip"
	"slices"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

const (
	// A peer that has found nobody tries so many addresses of each kind in each
	// round: from the link, of present keepers, and of those that are silent or only heard of.
	alonePartners = 3
	// It also looks the link's names up again this often.
	aloneResolveTicks = 4
	// Any other peer tries a silent keeper and an address from the link in one round
	// of searchOdds, which is how the two sides of a healed partition find each other.
	searchOdds = 4
	// A small group tries more often, so that together its keepers search about this often in a round.
	// A keeper that returns after all that it knew have left can be found in no other way.
	groupSearches = 4
)

// Observation is this node's address as another peer saw it.
type Observation struct {
	By   rpc.Contact // that peer, at the address where it answered
	Addr netip.AddrPort
}

// Observed returns the latest Observation. It is nil until a peer has answered.
func (g *Gossip) Observed() *Observation { return g.observed.Load() }

// partners chooses whom to gossip with in this round. The link's addresses are
// drawn apart from all others, so that a long list of old addresses cannot
// crowd out the few that work.
func (g *Gossip) partners() []rpc.Contact {
	keepers, _ := g.node.Roster.View(g.node.Now(), nil)
	policy := g.node.Policy(false)
	var present []rpc.Contact
	silent := slices.DeleteFunc(g.node.Network.LearntKeepers(), func(c rpc.Contact) bool {
		return slices.ContainsFunc(keepers, func(k *placement.Keeper) bool { return k.Addr == c.Addr })
	})
	for _, k := range keepers {
		switch {
		case k.Key == g.node.Self || !k.Open:
		case policy.Present(k):
			present = append(present, rpc.To(k))
		default:
			silent = append(silent, rpc.To(k))
		}
	}
	silent = append(silent, g.node.Roster.Former()...)
	linked := g.node.Network.LinkKeepers()
	if g.node.Freshness.alone() || len(present) == 0 {
		// Only the first few may find a free slot, so the order is random too.
		all := slices.Concat(task.Sample(g.node.Env, linked, alonePartners), task.Sample(g.node.Env, present, alonePartners), task.Sample(g.node.Env, silent, alonePartners))
		return task.Sample(g.node.Env, all, len(all))
	}
	partners := slices.Clone(task.Sample(g.node.Env, present, 1))
	if g.node.Env.Rand().IntN(min(searchOdds, 1+len(present)/groupSearches)) == 0 {
		linked = slices.DeleteFunc(linked, func(c rpc.Contact) bool {
			return slices.ContainsFunc(present, func(known rpc.Contact) bool { return known.Addr == c.Addr })
		})
		partners = slices.Concat(partners, task.Sample(g.node.Env, silent, 1), task.Sample(g.node.Env, linked, 1))
	}
	if rec := g.node.Roster.Disputed(); rec != nil {
		partners = append(partners, rpc.To(&rec.Keeper))
	}
	return partners
}
