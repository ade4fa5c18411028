package downstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/tree/ledger"
	"umbra/internal/tuning"
)

// A server looks at all its children once for each slice and in each round. This file keeps it from doing so for each request,
// since the orphans of another server bring thousands of those in a second.

const (
	// sampled is how many children stand for all of a server's.
	sampled = 64
	// looksPerSecond is how many children a server looks at for requests that could take one's place. That is about a tenth of a core.
	looksPerSecond = 2_000_000
)

func (cs *Children) many() bool { return tuning.MayBeServer && len(cs.list) > tuning.ManyChildren }

// some returns all the children. Of a server's, it returns the largest subtrees and a random run of the rest.
func (cs *Children) some() group {
	if !cs.many() {
		return cs.list
	}
	from := sampled + cs.node.Rand.IntN(len(cs.list)-2*sampled+1)
	return slices.Concat(cs.list[:sampled], cs.list[from:from+sampled])
}

// newest returns all the children. Of a server's, it returns the last to come among the smallest.
func (cs *Children) newest() group {
	if !cs.many() {
		return cs.list
	}
	return cs.list[len(cs.list)-sampled:]
}

// lowest returns all the children. Of a server's, it returns so many of each kind that are the first to go.
func (cs *Children) lowest(count int, kinds ...func(*child) bool) (lowest group) {
	if !cs.many() || count < sampled {
		return cs.list
	}
	for _, match := range kinds {
		kind := slices.DeleteFunc(slices.Clone(cs.list), func(ch *child) bool { return !ch.staying() || !match(ch) })
		slices.SortFunc(kind, func(a, b *child) int { return ledger.Compare(&a.lease, &b.lease) })
		lowest = append(lowest, kind[:min(count, len(kind))]...)
	}
	return lowest
}

// mayLook reports whether there is the time to look at all the children for one request.
func (cs *Children) mayLook(now unit.Instant) bool { return cs.affords(now, &cs.looks) }

// forOpening returns the children among which to find a waiter: all, if there is the time.
func (cs *Children) forOpening(now unit.Instant) group {
	if cs.affords(now, &cs.looksForWaiters) {
		return cs.list
	}
	return cs.some()
}

func (cs *Children) affords(now unit.Instant, looks *unit.Bucket) bool {
	return !cs.many() || looks.Take(now, 8*looksPerSecond, len(cs.list), tuning.ReportGap)
}
