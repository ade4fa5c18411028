package chain

import "slices"

// What it costs to take one twin after another. Each outweighs any likely number of those above it.
const (
	// jumpCost is for a change of runs, at which a player starts afresh.
	jumpCost = 1
	// unseenCost is for a copy that viewers were not given, which may lack sound.
	unseenCost = 1 << 2
	// returnCost is for going back to an earlier run.
	returnCost = 1 << 20
	// undecodableCost is for a change of runs between keyframes.
	undecodableCost = 1 << 30
)

// A path is the cheapest choice of twins that ends with a given one.
type path struct {
	last   *second
	before *path
	cost   int64
}

// choose takes one twin from each slot, at the least cost. Of equal choices, it changes to the later run soonest.
func choose(show []*slot) (chosen []*second) {
	paths := []path{{}}
	for _, l := range show {
		next := make([]path, len(l.twins))
		for i, s := range l.twins {
			next[i] = cheapest(paths, s)
		}
		paths = next
	}
	for p := cheapest(paths, nil).before; p.last != nil; p = p.before {
		chosen = append(chosen, p.last)
	}
	slices.Reverse(chosen)
	return chosen
}

func cheapest(paths []path, s *second) (best path) {
	for i := range paths {
		if cost := paths[i].cost + stepCost(paths[i].last, s); i == 0 || cost <= best.cost {
			best = path{s, &paths[i], cost}
		}
	}
	return best
}

// stepCost takes nil for the start and for the end of the show.
func stepCost(last, s *second) (cost int64) {
	if s != nil && s.Unseen {
		cost = unseenCost
	}
	if s == nil || last == nil || s.Follows(last.Place) {
		return cost
	}
	if s.run.rank < last.run.rank {
		cost += returnCost
	}
	if !s.Keyframe {
		cost += undecodableCost
	}
	return cost + jumpCost
}
