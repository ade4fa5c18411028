package registrar

import (
	"slices"

	"umbra/internal/archive/placement"
)

// Three addresses can be one person's, and nothing shows that. So the operator may name keepers that it trusts.
// An item is then archived only once one of those is among the three hosts that its entry binds.

func (r *Registrar) trusts(k *placement.Keeper) bool { return slices.Contains(r.Trusted, k.Key) }

// TrustedKeepers returns those of the trusted keepers that are up, and that count as hosts.
func (r *Registrar) TrustedKeepers() []*placement.Keeper {
	if len(r.Trusted) == 0 {
		return nil
	}
	present, _ := r.View(nil)
	return placement.Only(present, func(k *placement.Keeper) bool {
		return r.trusts(k) && k.Machine != r.Machine && r.Network.Counts(k.Addr)
	})
}

// hostsOf returns one keeper of each host that has acknowledged a shelf. If some keepers are trusted, it returns
// three at most, a trusted one first, so that no quorum of them lacks it.
func (r *Registrar) hostsOf(acked []*placement.Keeper) []*placement.Keeper {
	if len(r.Trusted) == 0 {
		return placement.Apart(acked)
	}
	hosts := placement.Apart(slices.Concat(placement.Only(acked, r.trusts), acked))
	return hosts[:min(len(hosts), placement.Quorum)]
}

// lacksTrusted reports whether a shelf's hosts are without a trusted keeper, and need one.
func (r *Registrar) lacksTrusted(hosts []*placement.Keeper) bool {
	return len(r.Trusted) > 0 && !slices.ContainsFunc(hosts, r.trusts)
}

// withTrusted adds the trusted keepers that get the stream to a chunk's committee.
func (r *Registrar) withTrusted(members []*placement.Keeper) []*placement.Keeper {
	return slices.Concat(members, placement.Only(r.TrustedKeepers(), func(k *placement.Keeper) bool {
		return k.Viewing && !slices.ContainsFunc(members, func(member *placement.Keeper) bool { return member.Key == k.Key })
	}))
}
