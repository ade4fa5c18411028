package registrar

import (
	"sync"

	"umbra/internal/archive/catalogue"
)

// Unknown counts the times, in all runs, for which this origin and the other cannot say what they have lost.
// Each origin keeps both counts, so that neither an absence nor a lost disk turns one into zero.
type Unknown struct{ Own, Other int64 }

// unknown is what a Feed knows of losses that nobody can measure. The zero value is ready for concurrent use.
type unknown struct {
	mu     sync.Mutex
	times  Unknown
	newest uint64 // of the chunks of earlier runs that have been shown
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

func (f *Feed) showEarlier(seq uint64) {
	f.unknown.mu.Lock()
	defer f.unknown.mu.Unlock()
	f.unknown.newest = max(f.unknown.newest, seq)
}

// findEarlierRuns looks at what viewers have shown, and at the entries that have come since the last call.
func (s *stream) findEarlierRuns(from catalogue.Heads) (reached catalogue.Heads) {
	if s.checkpointer.isPaired() {
		return from
	}
	if h := s.feed.played.Load(); h != nil {
		s.feed.showEarlier(h.Seq)
	}
	reached = s.Catalogue.Heads()
	chunks, _ := catalogue.Filter{Telescope: catalogue.Stream}.Matcher()
	err := s.Catalogue.Search(from, chunks, func(_ catalogue.Signed, items []catalogue.Item) bool {
		for _, it := range items {
			run, seq, ok := catalogue.ParseChunkName(it.Name)
			if ok && run != s.feed.run.Load() && !it.Place().SentLate() { // the disk has no record of a late run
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
