package placement

import (
	"math"
	"math/rand/v2"

	"umbra/internal/archive/store"
)

const (
	usualSpare = 4e6  // bits a second, for a keeper that cannot tell
	ampleSpare = 16e6 // beyond this, one connection is the limit
	// steadyWeight makes a steady keeper a less likely first holder. A first holder keeps its whole
	// copy for good, and a steady keeper's room covers more of the night as halves.
	steadyWeight = 0.25
)

// Choose picks a random keeper for a shelf of the given size, on a different host from all in taken. It
// returns nil if there is none. Keepers with more room are likelier, so that disks fill evenly. So are
// those with more upload, because a holder must pass its copy on. share, if not nil, gives the fraction of
// a keeper's upload that this shelf would get; zero excludes the keeper.
// Until three of the taken are Proven, one that is goes before all that are not.
func Choose(candidates, taken []*Keeper, size int64, rng *rand.Rand, share func(*Keeper) float64) *Keeper {
	var best *Keeper
	var bestDraw float64
	wantProven := !ProvenQuorum(taken)
	for _, k := range candidates {
		part := 1.0
		if share != nil {
			part = share(k)
		}
		if part == 0 || !fits(k, size) {
			continue
		}
		// Taking the smallest of these exponential draws picks each keeper in proportion to its weight.
		draw := rng.ExpFloat64() / weight(k, part)
		better := best == nil || draw < bestDraw
		if wantProven && best != nil && k.Proven != best.Proven {
			better = k.Proven
		}
		if better && !OnHostOf(k, taken) {
			best, bestDraw = k, draw
		}
	}
	return best
}

func fits(k *Keeper, size int64) bool { return k.Open && k.Free >= store.FileBytes(size) }

// weight grows less than in proportion to room, so that one huge disk, or one
// huge claim, does not draw every shelf.
func weight(k *Keeper, part float64) float64 {
	spare := min(float64(k.Spare), ampleSpare)
	if spare <= 0 {
		spare = usualSpare
	}
	spare *= part
	free := min(float64(k.Free), 1e12)
	w := spare * spare * free / math.Sqrt(max(float64(k.Quota), free))
	if k.Uptime >= SteadyUptime {
		return w * steadyWeight
	}
	return w
}
