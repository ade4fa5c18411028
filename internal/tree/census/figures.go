package census

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// Figures are the people who counted themselves in one second. Nobody does that twice, so nobody is in two figures.
type Figures struct {
	wire.People        // Watching is of the full picture alone
	Small       uint32 // watch the small picture
	SmallByNeed uint32 // those of them who have a slow line, or save data
	Phones      Phones
	Caveats
}

// Phones counts the phones that watch, those of them that relay, and the viewers that those feed.
type Phones struct{ Watching, Relaying, Fed uint32 }

// Caveats are what must be said beside the counts of people, so that they do not mislead.
type Caveats struct {
	// Age is how long ago the people were counted.
	Age time.Duration
	// Unheard is how many more were counted in another second of the last fifteen. They may have come or left, or their counts may have been lost.
	Unheard uint32
	// Changing is by how many each figure may be off, because people were changing between them. Their clocks
	// differ a little, so one second can count both those who were about to leave a picture and those who had just come to it.
	Changing uint32
	// BesideLargest is how many of the people are left without the child that counts most in each picture, and without those who have no parent.
	BesideLargest uint32
	// Unanswered are browsers that the origin has had no room to connect, and so to count. The node's driver fills it in.
	Unanswered int
	// Stuck are those of the queue whom more room would not help.
	wire.Stuck
}

// Read returns the figures of one recent second, or nil if the origin has not listened for long enough to know them. small may be nil.
//
// The oldest second has had the most time for its counts to arrive, but a relay may have died with some.
// So a later one is taken if none of its figures is lower, or if it has more people and has had time enough.
func Read(now unit.Instant, full, small *Total) *Figures {
	if !full.listening(now) || small != nil && !small.listening(now) {
		return nil
	}
	var best Figures
	var shown uint32
	for second := secondOf(now.Add(-tuning.CountLife)) + 1; second <= secondOf(now); second++ {
		f := figuresOf(second, full, small)
		f.Age = now.Sub(startOf(second))
		if f.covers(best) || f.settled() && f.everybody() > best.everybody() {
			best, shown = f, second
		}
	}
	before := figuresOf(shown-1, full, small)
	if best.Changing = best.changeFrom(before); small != nil {
		// As many may have left the small picture as have come to it, and the counts then stay the same.
		came := small.tallyOf(shown).Came
		left := max(before.Small+came, best.Small) - best.Small
		best.Changing = max(best.Changing, came, left)
	}
	if best.BesideLargest = full.besideLargest(shown); small != nil {
		best.BesideLargest += small.besideLargest(shown)
	}
	best.Unheard = max(mostLately(now, full, small), best.everybody()) - best.everybody()
	return &best
}

func figuresOf(second uint32, full, small *Total) Figures {
	f, s := full.tallyOf(second), wire.Tally{}
	if small != nil {
		s = small.tallyOf(second)
	}
	sum := Figures{
		People: wire.People{Watching: f.Watching, Behind: f.Behind + s.Behind, Queued: f.Queued + s.Queued},
		Small:  s.Watching, SmallByNeed: min(s.TooSlow, s.Watching),
	}
	if small != nil && second >= full.bridgedFrom && second < full.bridgedTo {
		sum.Watching = min(f.Hollow, f.Watching)
		sum.Small += f.Watching - sum.Watching
	}
	inFull, inSmall := givenIn(f), givenIn(s)
	sum.Phones = Phones{min(f.Phones, f.Watching) + min(s.Phones, s.Watching), inFull.Givers + inSmall.Givers, inFull.Fed + inSmall.Fed}
	sum.TooSlow = min(f.TooSlow+s.TooSlow-sum.SmallByNeed, sum.Queued)
	sum.OutOfReach = min(f.OutOfReach+s.OutOfReach, sum.Queued-sum.TooSlow)
	return sum
}

func (f Figures) everybody() uint32 { return everybody(f.People) + f.Small }

// changeFrom returns the most by which a figure differs from another second's. Whoever changes is in one of these three before or after.
func (f Figures) changeFrom(other Figures) uint32 {
	distance := func(a, b uint32) uint32 { return max(a, b) - min(a, b) }
	return max(distance(f.Small, other.Small), distance(f.Behind, other.Behind), distance(f.Queued, other.Queued))
}

// covers reports whether no figure is lower than the other's.
func (f Figures) covers(other Figures) bool {
	return f.Watching >= other.Watching && f.Small >= other.Small && f.Behind >= other.Behind && f.Queued >= other.Queued
}

// settled reports whether those who have no parent, and so take longest to be heard from, have had their turn.
func (f Figures) settled() bool {
	return f.Age >= min(CrowdPause(f.everybody()), tuning.OrphanRetry)+2*tuning.CountTravel
}

// mostLately returns the most people that any recent second has counted. It adds the trees up, so that one who changes trees is not missed.
func mostLately(now unit.Instant, full, small *Total) (most uint32) {
	for age := range uint32(RecentSeconds + tuning.CountSeconds) {
		people := full.countedIn(secondOf(now) - age)
		if small != nil {
			people += small.countedIn(secondOf(now) - age)
		}
		most = max(most, people)
	}
	return most
}

// countedIn returns all who were counted in a recent second.
func (t *Total) countedIn(second uint32) uint32 {
	if second < t.ledger.next {
		return t.ledger.people[second%RecentSeconds]
	}
	return everybody(t.tallyOf(second).People)
}

func everybody(p wire.People) uint32 { return admitted(p) + p.Queued }
