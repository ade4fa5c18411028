package registrar

import (
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
)

// Unknown counts the times, in all runs, for which this origin and the other cannot say what they have lost.
// Each origin keeps both counts, so that neither an absence nor a lost disk turns one into zero.
type Unknown struct{ Own, Other int64 }

// unknown is what a Feed knows of losses that nobody can measure. The zero value is ready for concurrent use.
type unknown struct {
	mu     sync.Mutex
	times  Unknown
	newest uint64 // of the chunks of earlier runs that have been shown
	// listed has each origin's highest number in the catalogue, of the runs that were on air.
	listed [2]uint64
}

// CountUnknown raises the counts to at least these, and returns them.
func (f *Feed) CountUnknown(times Unknown) Unknown {
	u := &f.unknown
	u.mu.Lock()
	defer u.mu.Unlock()
	u.times = Unknown{max(u.times.Own, times.Own), max(u.times.Other, times.Other)}
	return u.times
}

// Unknown returns the sum of both origins' counts.
func (f *Feed) Unknown() int64 {
	times := f.CountUnknown(Unknown{})
	return times.Own + times.Other
}

// NewestEarlier returns the highest number that viewers or the catalogue show an earlier run to have used.
// It is zero with two origins, where the other one archives such a run's seconds or reports them.
func (f *Feed) NewestEarlier() uint64 {
	f.unknown.mu.Lock()
	defer f.unknown.mu.Unlock()
	return f.unknown.newest
}

// NewestListed returns a number for each origin that its live runs have already used, or zero.
func (f *Feed) NewestListed() [2]uint64 {
	f.unknown.mu.Lock()
	defer f.unknown.mu.Unlock()
	return f.unknown.listed
}

func (f *Feed) noteListed(at chain.Place) {
	if chain.RecordOf(at.Link).Late {
		return // the live run goes on beside it, with lower numbers
	}
	f.unknown.mu.Lock()
	defer f.unknown.mu.Unlock()
	newest := &f.unknown.listed[chunk.EpochOf(at.Seq)%2]
	*newest = max(*newest, at.Seq)
}

func (f *Feed) showEarlier(seq uint64) {
	f.unknown.mu.Lock()
	defer f.unknown.mu.Unlock()
	f.unknown.newest = max(f.unknown.newest, seq)
}

// findEarlierRuns looks at what viewers have shown, and at the entries that have come since the last call.
func (s *stream) findEarlierRuns(from catalogue.Heads) (reached catalogue.Heads) {
	alone := !s.checkpointer.isPaired()
	if h := s.feed.played.Load(); alone && h != nil {
		s.feed.showEarlier(h.Seq)
	}
	reached = s.Catalogue.Heads()
	chunks, _ := catalogue.Filter{Telescope: catalogue.Stream}.Matcher()
	err := s.Catalogue.Search(from, chunks, func(_ catalogue.Signed, items []catalogue.Item) bool {
		for _, it := range items {
			s.feed.noteListed(it.Place())
			run, seq, ok := catalogue.ParseChunkName(it.Name)
			if alone && ok && run != s.feed.run.Load() && !it.Place().SentLate() { // the disk has no record of a late run
				s.feed.showEarlier(seq)
			}
		}
		return true
	})
	if err != nil {
		return from
	}
	return reached
}
