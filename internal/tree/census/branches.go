package census

import "umbra/internal/net/wire"

// The origin cannot check a child's sum, and an honest child can have nearly everybody below it. So no claim is cut down.
// The figures say instead how many people are left without the largest claim, which no liar with one place in a tree can raise beyond the truth.

// largestBranch has, for each recent second, the most people that one child has counted.
type largestBranch [wire.MaxTallies]struct{ second, people uint32 }

// note takes what a child has passed on so far.
func (b *largestBranch) note(now uint32, child *Link) {
	for i := range child.passed {
		t := &child.passed[i]
		most := &b[placeOf(t.Second)]
		if !current(t.Second, now) {
			continue
		}
		if most.second != t.Second {
			most.second, most.people = t.Second, 0
		}
		most.people = max(most.people, everybody(t.People))
	}
}

// besideLargest returns the people of a second whom the other children have counted. Anybody can send the counts of those who have no parent, so they are left out too.
func (t *Total) besideLargest(second uint32) uint32 {
	all, ok := t.fromTree.at(second)
	most := t.largest[placeOf(second)]
	if !ok || most.second != second {
		return 0
	}
	return everybody(all.People) - min(most.people, everybody(all.People))
}
