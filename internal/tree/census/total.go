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
	Queue Queue

	fromTree tallies
	waiting  tallies // the Queue as each second began
	direct   [wire.MaxTallies]batchSum
	// The origin has been listening from listenedFrom until listenedTo without a break.
	listenedFrom, listenedTo unit.Instant
}

// Restarted says that there may be an audience already, which the origin has yet to hear from.
func (t *Total) Restarted(now unit.Instant) { t.listenedFrom = now }

// Round notes that the origin is running, and reads the queue in the first round of each second.
func (t *Total) Round(now unit.Instant) {
	if t.stalled(now) {
		t.listenedFrom = now
	}
	if secondOf(now) != secondOf(t.listenedTo) {
		t.waiting.of(secondOf(now)).Queued = t.Queue.length(now)
	}
	t.listenedTo = now
}

func (t *Total) stalled(now unit.Instant) bool {
	return t.listenedTo != 0 && now.Sub(t.listenedTo) > tuning.CountStall
}

// Receive takes a child's Count.
func (t *Total) Receive(now unit.Instant, from *Link, m *wire.Count) {
	from.receive(secondOf(now), m, &t.fromTree)
}

// ReceiveBatches takes the counts of a viewer that has no parent.
func (t *Total) ReceiveBatches(now unit.Instant, batches []wire.Batch) {
	for _, b := range batches {
		if current(b.Second, secondOf(now)) {
			t.direct[b.Second%wire.MaxTallies].add(b)
		}
	}
}

// People returns the figures of the fullest recent second, or nil if the origin has not listened for long enough to know them.
// Those who are cut off take longest to be heard from, so a young second is used only if none of its figures is lower.
// Peers may lie, so no more than most of them are believed to be watching, or behind.
func (t *Total) People(now unit.Instant, most uint32) *wire.People {
	if t.stalled(now) || now.Sub(t.listenedFrom) < tuning.CountLife {
		return nil
	}
	var best wire.People
	for second := secondOf(now.Add(-tuning.CountLife)) + 1; second <= secondOf(now); second++ {
		p := t.peopleIn(second, most)
		p.Queued += t.waiting.of(second).Queued
		settled := now.Sub(unit.Instant(second)*unit.Instant(time.Second)) >= min(CrowdPause(sum(p)), tuning.OrphanRetry)+tuning.CountTravel
		if settled && sum(p) >= sum(best) || p.Watching >= best.Watching && p.Behind >= best.Behind && p.Queued >= best.Queued {
			best = p
		}
	}
	return &best
}

func sum(p wire.People) uint32 { return p.Watching + p.Behind + p.Queued }

func (t *Total) peopleIn(second, most uint32) wire.People {
	p := *t.fromTree.of(second)
	if d := &t.direct[second%wire.MaxTallies]; d.second == second {
		p.Watching, p.Behind, p.Queued = p.Watching+rounded(d.watching), p.Behind+rounded(d.behind), p.Queued+rounded(d.queued)
	}
	return wire.People{Watching: min(p.Watching, most), Behind: min(p.Behind, most), Queued: p.Queued}
}

func rounded(count float64) uint32 { return uint32(math.Round(min(count, wire.MaxCount))) }

// batchSum adds up one second's batches. It remembers their IDs in a bitmap, so it takes some new
// batches for repeats. It makes up for those by giving each counted batch more weight as the bitmap fills.
type batchSum struct {
	second                   uint32
	seen                     [tuning.CountCells / 8]byte
	filled                   int
	watching, behind, queued float64
}

func (s *batchSum) add(b wire.Batch) {
	if s.second != b.Second {
		*s = batchSum{second: b.Second}
	}
	cell, bit := &s.seen[b.ID%tuning.CountCells/8], byte(1)<<(b.ID%8)
	if *cell&bit != 0 {
		return
	}
	weight := tuning.CountCells / float64(tuning.CountCells-s.filled)
	*cell |= bit
	s.filled++
	s.watching += weight * float64(b.Watching)
	s.behind += weight * float64(b.Behind)
	s.queued += weight * float64(b.Queued)
}
