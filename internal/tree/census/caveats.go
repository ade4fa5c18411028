package census

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// Caveats are what must be said beside the counts of people, so that they do not mislead.
type Caveats struct {
	// Unheard is how many fewer are counted than in some second of the last fifteen. They may have left, or their counts may have been lost.
	Unheard uint32
	// Unanswered are browsers that the origin has had no room to connect, and so to count. The node's driver fills it in.
	Unanswered int
	// Stuck are those of the queue whom more room would not help.
	wire.Stuck
	// AllSlow is TooSlow with those who are not in the queue. In the small picture's tree, these could not use the full one.
	AllSlow uint32
}

// Caveats returns those of the figures that People has returned.
func (t *Total) Caveats(now unit.Instant, shown wire.People) (c Caveats) {
	for second := secondOf(now.Add(-tuning.CountLife)); second <= secondOf(now); second++ {
		tally := t.tallyOf(second)
		c.TooSlow, c.OutOfReach = max(c.TooSlow, tally.TooSlow), max(c.OutOfReach, tally.OutOfReach)
	}
	c.AllSlow, c.TooSlow = c.TooSlow, min(c.TooSlow, shown.Queued)
	c.OutOfReach = min(c.OutOfReach, shown.Queued-c.TooSlow)
	c.Unheard = Unheard(now, everybody(shown), t)
	return c
}

// Unheard returns Caveats.Unheard for the people of several trees together, so that one who changes trees is not missed.
func Unheard(now unit.Instant, shown uint32, trees ...*Total) uint32 {
	most := shown
	for age := range uint32(RecentSeconds + tuning.CountSeconds) {
		var people uint32
		for _, t := range trees {
			people += t.countedIn(secondOf(now) - age)
		}
		most = max(most, people)
	}
	return most - shown
}

// countedIn returns all who were counted in a recent second.
func (t *Total) countedIn(second uint32) uint32 {
	if second < t.ledger.next {
		return t.ledger.people[second%RecentSeconds]
	}
	return everybody(t.tallyOf(second).People)
}

func everybody(p wire.People) uint32 { return admitted(p) + p.Queued }
