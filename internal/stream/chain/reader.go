package chain

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
)

// If two runs share no cut, nothing that is signed links their pictures. A few of their chunks must then be read.

// A Reader returns a chunk's media.EachPicture, or nil if it cannot get that chunk.
type Reader func(Place) []uint32

// searched is the chunks in which a picture is looked for, counted from the one with its date. One origin's feed may be up to maxApart later.
var searched = []int{0, -1, 1, -2, 2, -3, 3, -4, 4, -5, 5, -6, 6, -7, 7, -8, 8}

// A bearing is where another run has a chunk's first picture.
type bearing struct {
	reel reel
	at   unit.Instant
}

// finder compares the pictures of two reels once, where their dates first overlap.
type finder struct {
	read  Reader
	tried map[[2]*second]bool
	// unread says that a chunk could not be read, and uncompared has the chunks for which no bearing was then found.
	unread     bool
	uncompared []*second
}

// bearingOf returns that of a chunk which has no twin, if an earlier run has pictures of it that no count links with it yet.
func (f *finder) bearingOf(n *second, earlier calendar) (_ bearing, found bool) {
	if f.read == nil || n.run.late || !n.sent.IsZero() {
		return bearing{}, false
	}
	middle := n.at.Add(n.length / 2)
	for _, s := range earlier.near(middle) {
		reels := [2]*second{s.reel.first, n.reel.first}
		if middle < s.at || middle >= s.at.Add(s.length) || reels[0] == reels[1] || f.tried[reels] || n.run.continues(s) || !s.canLink() || !n.canLink() {
			continue
		}
		f.tried[reels], f.unread = true, false
		if ahead, found := f.search(s, n); found {
			at := s.at.Add(s.length * time.Duration(ahead) / time.Duration(s.Count))
			n.run.skew += at.Sub(n.at).Abs()
			return bearing{reel{s.reel.first, s.reel.from + ahead}, at}, true
		}
		if f.unread {
			f.uncompared = append(f.uncompared, n)
		}
	}
	return bearing{}, false
}

// canLink is false for a chunk of one picture, which would be a twin, and for pictures that come again.
func (s *second) canLink() bool { return s.Count > 1 && !s.inLoop() }

// search returns by how many pictures n begins after s.
func (f *finder) search(s, n *second) (ahead int, found bool) {
	for _, steps := range searched {
		ahead, found = f.searchFrom(s, steps, n)
		if !found && steps > 0 { // n may be from before the other run began
			ahead, found = f.searchFrom(n, steps, s)
			ahead = -ahead
		}
		if found {
			return ahead, true
		}
	}
	return 0, false
}

// searchFrom compares wanted with the chunk that is so many steps from s, and returns by how many pictures it begins after s.
func (f *finder) searchFrom(s *second, steps int, wanted *second) (ahead int, found bool) {
	for ; steps < 0 && s.countsOn(); steps++ {
		s = s.before
		ahead -= int(s.Count)
	}
	for ; steps > 0 && s.next != nil && s.next.countsOn(); steps-- {
		ahead += int(s.Count)
		s = s.next
	}
	if steps != 0 {
		return 0, false
	}
	own, others := f.read(s.Place), f.read(wanted.Place)
	f.unread = f.unread || own == nil || others == nil
	if into, found := indexOfStart(own, others); found {
		return ahead + into, true
	}
	into, found := indexOfStart(others, own)
	return ahead - into, found
}

// indexOfStart returns where later begins among the pictures, if all from there on agree. A picture that either has twice shows nothing.
func indexOfStart(pictures, later []uint32) (index int, found bool) {
	if len(later) == 0 || slices.Contains(later[1:], later[0]) {
		return 0, false
	}
	index = slices.Index(pictures, later[0])
	if index < 0 || slices.Contains(pictures[index+1:], later[0]) {
		return 0, false
	}
	shared := min(len(pictures)-index, len(later))
	return index, slices.Equal(pictures[index:index+shared], later[:shared])
}
