package registrar

import (
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/stream/chunk"
)

// A disk that had stopped taking writes before a power cut shows nothing of the seconds that followed. But viewers that return
// show the newest slice that they have. The chunks up to that one which neither the spool nor the catalogue has are lost.

// Played takes the verified header of a slice of an earlier run that a viewer has. It never blocks.
func (f *Feed) Played(h chunk.SliceHeader) {
	// Between sources, numbers may have been used up by no chunk.
	if h.Seq != 0 && h.Marks&(chunk.Idle|chunk.Ended) == 0 {
		f.played.Store(&h)
	}
}

// DroppedEarlier takes the first and last numbers of stretches that earlier runs dropped for the rate, and have counted. It must come before Played.
func (f *Feed) DroppedEarlier(stretches [][2]uint64) { f.dropped.Store(&stretches) }

func (f *Feed) wasDropped(seq uint64) bool {
	stretches := f.dropped.Load()
	return stretches != nil && slices.ContainsFunc(*stretches, func(s [2]uint64) bool { return s[0] <= seq && seq <= s[1] })
}

// countPlayed marks those chunks as lost. It waits until keepers have had time to supply them, and while three hosts that may
// have archived them are unheard. With two origins, the other one may have those seconds, so they are only asked for.
func (s *stream) countPlayed(tick int) {
	h := s.feed.played.Load()
	if h == nil || *h == s.counted || tick <= membership.SettleTicks || !s.Freshness.CaughtUp() || s.Recovering() {
		return
	}
	if s.diskCheck.isPending() && areQuorum(s.unheardSinceDisk()) {
		return
	}
	shown := rpc.ChunkRange{Run: h.Run, First: h.Seq - uint64(chunk.PlaceOf(h.Seq)), Last: h.Seq}
	known, err := s.newestKnown(shown)
	if err != nil {
		return
	}
	first, last := known+1, h.Seq
	if known == 0 {
		first = h.Seq // nothing says where that run began
		s.uncounted.want(h.Run, shown.First, first)
	}
	if h.Marks&chunk.Last == 0 {
		last-- // nobody need have had the whole of it
	}
	if s.counted = *h; s.checkpointer.isPaired() {
		s.uncounted.want(h.Run, min(first, last+1), last+1)
		return
	}
	for seq := first; seq <= last && seq < first+maxSpooled; seq++ {
		if !s.feed.wasDropped(seq) {
			s.spool.markLost(catalogue.ChunkName(h.Run, seq))
		}
	}
}

// newestKnown returns the highest number in a range that is archived, waits or is counted as lost, or zero.
func (s *stream) newestKnown(within rpc.ChunkRange) (newest uint64, err error) {
	note := func(r rpc.ChunkRange) {
		if r.Overlaps(within) {
			newest = max(newest, r.Last)
		}
	}
	noteName := func(name string) {
		if one, ok := rangeOf(name); ok {
			note(one)
		}
	}
	// The spool comes first, since a chunk leaves it after it has entered the catalogue.
	for _, r := range slices.Concat(s.spool.inherited, s.spool.ranges(maxSpooled).Waiting) {
		note(r)
	}
	for _, name := range s.spool.lost() {
		noteName(name)
	}
	chunks, _ := catalogue.Filter{Telescope: catalogue.Stream}.Matcher()
	err = s.Catalogue.Search(nil, chunks, func(_ catalogue.Signed, items []catalogue.Item) bool {
		for _, it := range items {
			noteName(it.Name)
		}
		return true
	})
	return newest, err
}
