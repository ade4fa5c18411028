package playout

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

const (
	// keepFor is how long slices are kept, for a new child that has just lost its parent.
	keepFor = 8 * time.Second
	// maxHeld bounds a Store. It covers keepFor at chunk.MaxRate.
	maxHeld = 1 << 13
	// midChunk is half of a chunk's usual length.
	midChunk = 500 * time.Millisecond
)

// Store holds the recent slices of one run. The zero value is empty.
type Store struct {
	base chunk.Pos      // of held[0]
	held []*chunk.Slice // nil where a slice has not come; never nil at the end
	head chunk.Pos      // the first slice lacking; all from base up to it are held
	tip  *chunk.Slice   // the one before head, or the first to come after a jump

	// earlier holds the last epoch's slices for a few seconds after a takeover, or those from before a bridge, for children that have yet to get them.
	earlier *Store
}

// Base returns the oldest position that the store can serve.
func (s *Store) Base() chunk.Pos { return s.base }

// Head returns the first position after Base that the store lacks, or zero if it is empty.
func (s *Store) Head() chunk.Pos { return s.head }

// End returns the position after the newest slice.
func (s *Store) End() chunk.Pos { return s.base + chunk.Pos(len(s.held)) }

// Tip returns the newest slice with none missing before it, or nil if the store is empty.
func (s *Store) Tip() *chunk.Slice { return s.tip }

// Behind returns how much older than the tip a slice is. It is zero for nil, and for a newer one.
func (s *Store) Behind(sl *chunk.Slice) time.Duration {
	if sl == nil {
		return 0
	}
	return max(0, s.tip.Time.Sub(sl.Time))
}

// Newest returns the highest slice, or nil.
func (s *Store) Newest() *chunk.Slice { return s.At(s.End() - 1) }

// At returns the slice at pos, or nil.
func (s *Store) At(pos chunk.Pos) *chunk.Slice {
	if i := pos - s.base; i < chunk.Pos(len(s.held)) {
		return s.held[i]
	} else if s.earlier != nil {
		return s.earlier.At(pos)
	}
	return nil
}

// Has reports whether the store holds the slice at pos.
func (s *Store) Has(pos chunk.Pos) bool { return s.At(pos) != nil }

// From returns the first held slice at or after pos, or nil.
func (s *Store) From(pos chunk.Pos) *chunk.Slice {
	if e := s.earlier; e != nil && pos >= e.base && pos < e.End() {
		return e.From(pos)
	}
	for pos = max(pos, s.base); pos < s.End(); pos++ {
		if sl := s.held[pos-s.base]; sl != nil {
			return sl
		}
	}
	return nil
}

// Add stores a slice, and reports whether it was new. A later epoch replaces
// the store's. So does a slice that is far ahead, or, if skip is set, one in a
// later chunk than the head: the store then gives up what lies before that chunk.
// Slices of an earlier epoch, or of a rival run with the same epoch, are refused.
func (s *Store) Add(sl *chunk.Slice, skip bool) bool {
	if !s.lacks(sl) {
		return false
	}
	if s.tip != nil && !s.inEpoch(sl) {
		last := *s
		if last.earlier, *s = nil, (Store{}); sl.Run == last.tip.Run {
			s.earlier = &last
		}
	}
	if s.leapsTo(sl) && !skip {
		s.leap(sl)
	}
	if start := sl.ChunkStart(); !s.inEpoch(sl) || start > s.head && (skip || sl.Pos-s.head >= maxHeld) {
		s.skipTo(start, sl)
	}
	for s.End() <= sl.Pos {
		s.held = append(s.held, nil)
	}
	s.held[sl.Pos-s.base] = sl
	s.advance()
	return true
}

// skipTo gives up all before pos. The tip is the given slice until the one at pos has come.
func (s *Store) skipTo(pos chunk.Pos, tip *chunk.Slice) {
	s.dropBefore(pos)
	s.head, s.tip = pos, tip
	s.advance()
}

func (s *Store) advance() {
	for next := s.At(s.head); next != nil; next = s.At(s.head) {
		s.head, s.tip = s.head+1, next
	}
}

func (s *Store) inEpoch(sl *chunk.Slice) bool {
	return s.tip != nil && sl.Pos.Epoch() == s.head.Epoch()
}

// lacks reports whether Add would take the slice.
func (s *Store) lacks(sl *chunk.Slice) bool {
	return sl.Pos >= s.head && (!s.inEpoch(sl) || sl.Run == s.tip.Run && s.At(sl.Pos) == nil)
}

// Trim forgets what is too old to be of use.
func (s *Store) Trim() {
	pos := s.base
	for pos+1 < s.head && (s.tip.Time.Sub(s.At(pos).Time) > keepFor || s.head-pos > maxHeld) {
		pos++
	}
	if pos > s.base {
		s.earlier = nil
	}
	s.dropBefore(pos)
}

// Forget gives up the slices that were signed before some time, but never the tip.
func (s *Store) Forget(before unit.Instant) {
	pos := s.base
	for pos+1 < s.head && s.At(pos).Time < before {
		pos++
	}
	s.earlier = nil
	s.dropBefore(pos)
}

func (s *Store) dropBefore(pos chunk.Pos) {
	drop := int(min(pos-s.base, chunk.Pos(len(s.held))))
	kept := copy(s.held, s.held[drop:])
	clear(s.held[kept:])
	s.base, s.held = pos, s.held[:kept]
}

// LiveStart returns where a new viewer should begin: at the chunk that is
// arriving, or at the one before if the arriving one is younger than young.
func (s *Store) LiveStart(young time.Duration) chunk.Pos {
	if s.tip == nil {
		return 0
	}
	start := max(s.tip.ChunkStart(), s.base)
	first, before := s.At(start), s.At(start-1)
	if first != nil && before != nil && s.tip.Time.Sub(first.Time) < young && before.ChunkStart() >= s.base {
		return before.ChunkStart()
	}
	return start
}

// Since returns where the first chunk begins that is no older than the given time. If there is none, or the time is on another clock, it is LiveStart.
func (s *Store) Since(t unit.Instant) chunk.Pos {
	for pos := s.base; pos < s.head && s.tip.Time.Sub(t) < MaxLag; pos++ {
		if sl := s.At(pos); sl.Index == 0 && sl.Time >= t {
			return pos
		}
	}
	return s.LiveStart(0)
}

// Resume returns where to go on for a peer that lacks the slice at head, and whose next chunk began at about the given time.
// If this store is in a later epoch, that is its own chunk of that time. A time that fits none is on another clock.
func (s *Store) Resume(head chunk.Pos, began unit.Instant) chunk.Pos {
	if head.Epoch() >= s.head.Epoch() || s.At(head) != nil {
		return min(head, s.End())
	}
	for _, sl := range s.held {
		// A chunk that the source gave all at once is whole long before its second is half over.
		reached := sl != nil && (sl.Time.Sub(began) > midChunk || sl.Marks&chunk.Last != 0 && !sl.IsHollow && sl.ChunkTime().Sub(began) > -midChunk)
		if reached && s.tip.Time.Sub(began) < MaxLag+2*midChunk {
			return max(sl.ChunkStart(), s.base)
		}
	}
	return s.LiveStart(0)
}

// span returns the slices from..to, both included, or nil if the oldest are gone. to is below Head.
func (s *Store) span(from, to chunk.Pos) []*chunk.Slice {
	if from < s.base {
		return nil
	}
	return s.held[from-s.base : to-s.base+1]
}
