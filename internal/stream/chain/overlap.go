package chain

import (
	"math"
	"slices"
	"time"
)

// Two origins can cut one stream at different pictures, and their chunks then overlap without being twins.
// But twins begin with the same picture, and each chunk's count of pictures is signed. So counting on from
// a twin shows which pictures each chunk has, as far as neither run has a break or a hole.

// longestCut is the most that a chunk of several pictures lasts.
const longestCut = 1250 * time.Millisecond

// A reel is the pictures that can be counted from one chunk on.
type reel struct {
	first *second
	from  int // the number of a chunk's first picture in it
}

func (s *second) end() int { return s.reel.from + int(s.Count) }

// countsOn reports whether the chunk's first picture comes directly after the last of the one before it in its run.
func (s *second) countsOn() bool {
	return s.before != nil && s.Follows(s.before.Place) && !s.Break && s.before.Count > 0 && s.before.Count < math.MaxUint8
}

// count numbers the chunk's pictures by its own run.
func (s *second) count() {
	s.reel = reel{first: s}
	if s.countsOn() {
		s.reel = reel{s.before.reel.first, s.before.end()}
	}
}

// countAs numbers them as another run does, and likewise the chunks before it that had no such link.
func (s *second) countAs(other reel) {
	s.reel = other
	for ; s.countsOn() && s.before.reel.first.run == s.run; s = s.before {
		s.before.reel = reel{s.reel.first, s.reel.from - int(s.before.Count)}
	}
}

// beginsWithin reports whether the chunk's first picture is a later one of another run's chunk, by the counts and by the dates.
func (s *second) beginsWithin(other *second) bool {
	into, skew := s.at.Sub(other.at), s.run.skew+other.run.skew
	return s.reel.first == other.reel.first && s.run != other.run && other.reel.from < s.reel.from && s.reel.from < other.end() &&
		into > -halfChunk-skew && into < longestCut+skew
}

// mayDiffer reports whether two chunks that are no twins may be of different sources. Either no count links them, or it gives both the same first picture.
func (s *second) mayDiffer(other *second) bool {
	return !s.sameTape(other) && (s.reel.first != other.reel.first || s.reel == other.reel)
}

// beginsBefore reports whether the chunk's first picture comes before that of another run's chunk, by the counts and by the dates.
func (s *second) beginsBefore(other *second) bool {
	return s.reel.first == other.reel.first && s.run != other.run && s.reel.from < other.reel.from && s.at.Sub(other.at) < halfChunk+s.run.skew+other.run.skew
}

// inPictureOrder puts chunks that overlap in the order of their first pictures.
func inPictureOrder(chosen []*second) (sorted []*second) {
	for _, n := range chosen {
		i := len(sorted)
		for i > 0 && n.beginsBefore(sorted[i-1]) {
			i--
		}
		if i > 0 && sorted[i-1].reel == n.reel {
			i = len(sorted) // they would be twins if the runs still had the same pictures
		}
		sorted = slices.Insert(sorted, i, n)
	}
	return sorted
}

// withoutCovered leaves out each chunk whose pictures are all in its neighbours. Those that overlap in part stay, and players join them.
func withoutCovered(chosen []*second) (kept []*second) {
	for _, n := range inPictureOrder(chosen) {
		last := len(kept) - 1
		switch {
		case last >= 0 && n.beginsWithin(kept[last]) && n.end() <= kept[last].end():
			n.accounted = true
		case last >= 1 && kept[last].liesBetween(kept[last-1], n):
			kept[last].accounted = true
			kept[last] = n
		default:
			kept = append(kept, n)
		}
	}
	return kept
}

// liesBetween reports whether two chunks have all of this one's pictures between them.
func (s *second) liesBetween(before, after *second) bool {
	return s.beginsWithin(before) && after.beginsWithin(s) && after.reel.from <= before.end()
}
