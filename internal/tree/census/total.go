package census

import (
	"math"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// Total is the origin's part of the count. Its size is fixed.
type Total struct {
	// SourceCutOff says that the source has fallen silent without stopping. The audience is then owed the seconds that do not come.
	SourceCutOff bool

	fromTree tallies
	largest  largestBranch
	direct   [wire.MaxTallies]batchSum
	ledger   ledger
	outages  outages
	shared   *outages // the full picture's, in the small one's Total
	// The people in this tree have seen the small picture from the second bridgedFrom until before bridgedTo.
	bridgedFrom, bridgedTo uint32
	// The origin has been listening from listenedFrom until listenedTo without a break.
	listenedFrom, listenedTo unit.Instant
}

// Restarted says that there may be an audience already, which the origin has yet to hear from.
func (t *Total) Restarted(now unit.Instant) {
	t.listenedFrom, t.outages.ownFrom = now, secondOf(now)+tuning.CountSeconds
}

// Bridging says that a bridge is reaching the people in this tree. They see the small picture until the next full chunk has come whole,
// so they have seen it all along if the outage began before the last bridge was over.
func (t *Total) Bridging(now, outageBegan unit.Instant) {
	if secondOf(outageBegan) > t.bridgedTo {
		t.bridgedFrom = secondOf(now) + 1
	}
	t.bridgedTo = secondOf(now) + 2
}

// Round notes that the origin is running.
func (t *Total) Round(now unit.Instant) {
	if t.stalled(now) {
		t.listenedFrom = now
	}
	t.listenedTo = now
}

func (t *Total) stalled(now unit.Instant) bool {
	return t.listenedTo != 0 && now.Sub(t.listenedTo) > tuning.CountStall
}

// Receive takes a child's Count.
func (t *Total) Receive(now unit.Instant, from *Link, m *wire.Count) {
	from.receive(secondOf(now), m, &t.fromTree)
	t.largest.note(secondOf(now), from)
}

// ReceiveAsk takes the counts of a viewer that has no parent.
func (t *Total) ReceiveAsk(now unit.Instant, m *wire.Ask) {
	for b := range batchesIn(now, m) {
		t.direct[b.Second%wire.MaxTallies].add(b)
	}
}

// People returns those of this tree alone, or nil. See Read.
func (t *Total) People(now unit.Instant) *wire.People {
	f := Read(now, t, nil)
	if f == nil {
		return nil
	}
	return &f.People
}

// HasGateway reports whether one has counted itself in the last few seconds.
func (t *Total) HasGateway(now unit.Instant) bool {
	for _, tally := range t.fromTree {
		if tally.Gateways > 0 && current(tally.Second, secondOf(now)) {
			return true
		}
	}
	return false
}

// listening reports whether the origin has been running for all the seconds that it could show.
func (t *Total) listening(now unit.Instant) bool {
	return !t.stalled(now) && now.Sub(t.listenedFrom) >= tuning.CountLife
}

func admitted(p wire.People) uint32 { return p.Watching + p.Behind }

func (t *Total) tallyOf(second uint32) wire.Tally {
	p, _ := t.fromTree.at(second)
	if d := &t.direct[second%wire.MaxTallies]; d.second == second {
		for i, count := range counts(&p) {
			*count += rounded(d.counts[i])
		}
		p.LagSum, p.MaxLag = p.LagSum+time.Duration(min(d.lagSum, float64(mostLagSum))), max(p.MaxLag, d.maxLag)
	}
	p.Watching, p.Behind = min(p.Watching, wire.MaxCount), min(p.Behind, wire.MaxCount)
	return p
}

func rounded(count float64) uint32 { return uint32(math.Round(min(count, wire.MaxCount))) }

// batchSum adds up one second's batches. It remembers their IDs in a bitmap, so it takes some new
// batches for repeats. It makes up for those by giving each counted batch more weight as the bitmap fills.
type batchSum struct {
	second uint32
	seen   [tuning.CountCells / 8]byte
	filled int
	large  map[uint32]bool // the IDs of batches that count many people, each of which must be counted exactly
	counts [tallyCounts]float64
	lagSum float64
	maxLag time.Duration
}

// maxLarge bounds the large batches of one second.
const maxLarge = 1 << 13

// weigh returns how much a batch counts, which is nothing if it is a repeat.
func (s *batchSum) weigh(b wire.Batch) float64 {
	cell, bit := &s.seen[b.ID%tuning.CountCells/8], byte(1)<<(b.ID%8)
	switch {
	case s.large[b.ID]:
		return 0
	case admitted(b.People) >= tuning.LargeSubtree && len(s.large) < maxLarge:
		if s.large == nil {
			s.large = map[uint32]bool{}
		}
		s.large[b.ID] = true
		return 1
	case *cell&bit != 0:
		return 0
	}
	*cell |= bit
	s.filled++
	return tuning.CountCells / float64(tuning.CountCells-s.filled+1)
}

func (s *batchSum) add(b wire.Batch) {
	if s.second != b.Second {
		*s = batchSum{second: b.Second}
	}
	weight := s.weigh(b)
	if weight == 0 {
		return
	}
	for i, count := range counts(&b.Tally) {
		s.counts[i] += weight * float64(*count)
	}
	s.lagSum += weight * float64(b.LagSum)
	s.maxLag = max(s.maxLag, b.MaxLag)
}
