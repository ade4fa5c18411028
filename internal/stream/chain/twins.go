package chain

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

const (
	// Two origins date one second of the source at most maxApart apart, on one clock.
	maxApart = 8 * time.Second
	// A chunk that begins within halfChunk of another holds the same part of the source.
	halfChunk = 500 * time.Millisecond
	// Pictures that come again within longestLoop chunks show that all those between them are of a still picture or a loop.
	longestLoop = 64
)

// A slot is one second of the show. Its twins are the chunks that have all of it, in the order of their runs.
type slot struct {
	twins   []*second
	numbers []uint64 // theirs, and those of the chunks that have only its start
	seen    bool     // viewers were given it, or a part of it
	// While a run is merged, position is the slot's index in the show, and taken is the last run that had it.
	position int
	taken    *run
	// accounted says that one of its chunks is.
	accounted bool
}

// add takes a twin. If it has more or fewer pictures than the others, only the longer stay.
func (l *slot) add(n *second) {
	n.slot, l.taken, l.seen = l, n.run, l.seen || !n.Unseen
	l.numbers = append(l.numbers, n.Seq)
	switch {
	case len(l.twins) == 0 || l.twins[0].Print == n.Print:
		l.twins = append(l.twins, n)
	case n.Count >= l.twins[0].Count:
		l.twins = []*second{n}
	}
}

// twins reports whether n holds the same second as s, which is of an earlier run. Their dates differ by apart.
func twins(s, n *second, apart time.Duration) bool {
	samePlace := s.samePlace(n)
	switch {
	case !s.sent.IsZero() && !n.sent.IsZero():
		return s.sent == n.sent
	case s.Print == 0 || n.Print == 0: // the first three releases recorded no pictures
		return samePlace && n.CountsLike(s.Moment)
	case s.Print == n.Print: // only places or dates tell the seconds of a still picture apart
		return samePlace || apart < halfChunk || apart < maxApart && !s.inLoop() && !n.inLoop()
	case s.Count == 0 || n.Count == 0: // the fourth did not record that an origin had stopped within its last chunk
		return samePlace && apart < halfChunk && s == s.run.last() && (n.before == nil || s.before != nil && n.before.slot == s.before.slot)
	}
	return s.Opening == n.Opening && s.Count != n.Count && (apart < halfChunk || samePlace && !n.inLoop() && !s.inLoop())
}

func (s *second) samePlace(other *second) bool {
	return s.Run == other.Run && chunk.PlaceOf(s.Seq) == chunk.PlaceOf(other.Seq)
}

// inLoop reports whether the chunk's run has its pictures more than once, or has them within a loop.
// Such pictures do not say which second a chunk holds, and the sound that goes with them may be new each time.
func (s *second) inLoop() bool {
	r := s.run
	if r.loops != nil {
		return r.loops[s.Print]
	}
	r.loops = map[uint32]bool{}
	last, marked := map[uint32]int{}, 0
	for i := range r.seconds {
		print := r.seconds[i].Print
		if before, again := last[print]; again {
			if i-before > longestLoop {
				before = i
			}
			for marked = max(before, marked); marked <= i; marked++ {
				r.loops[r.seconds[marked].Print] = true
			}
		}
		last[print] = i
	}
	return r.loops[s.Print]
}

// calendar finds chunks by date.
type calendar map[unit.Instant][]*second

func (c calendar) add(s *second) {
	for page := s.at/unit.Instant(maxApart) - 1; page <= s.at.Add(s.length)/unit.Instant(maxApart)+1; page++ {
		c[page] = append(c[page], s)
	}
}

// near returns all that are within maxApart of a date, and some more.
func (c calendar) near(at unit.Instant) []*second { return c[at/unit.Instant(maxApart)] }

// twinOf returns the twin of n at its own place, or else the nearest in time, or nil.
func (c calendar) twinOf(n *second) (twin *second) {
	for _, s := range c.near(n.at) {
		apart := s.at.Sub(n.at).Abs()
		switch {
		case s.slot.taken == n.run || !twins(s, n, apart):
		case s.samePlace(n):
			return s
		case twin == nil || apart < twin.at.Sub(n.at).Abs():
			twin = s
		}
	}
	return twin
}

// displaces reports whether viewers were given another chunk at the time of x, by the dates of all its twins.
// One that the run of x has too is another second, whatever its date.
func (c calendar) displaces(x *second) bool {
	middle := x.at.Add(x.length / 2)
	elsewhen := func(y *second) bool { return middle < y.at || middle >= y.at.Add(y.shownFor()) }
	for _, y := range c.near(middle) {
		if y.slot.seen && x.mayDiffer(y) && !slices.ContainsFunc(y.slot.twins, elsewhen) && !y.slot.has(x.run) {
			return true
		}
	}
	return false
}

// shownFor is the chunk's length. No later date gives that of a run's last chunk, so it is reckoned by its count of pictures, at the pace of the one before.
func (s *second) shownFor() time.Duration {
	if s.next != nil && s.next.Follows(s.Place) || !s.countsOn() || s.Count == 0 {
		return s.length
	}
	return min(s.length, s.before.length*time.Duration(s.Count)/time.Duration(s.before.Count))
}

// hasNoHole reports whether the show goes on unbroken wherever a chunk that was signed late may belong.
// Its origin has then only cut the stream at other pictures.
func (c calendar) hasNoHole(late *second) bool {
	if late.run.fills != nil {
		return late.run.fills.goesOn()
	}
	return !slices.ContainsFunc(c.near(late.at), func(s *second) bool { return s.at.Sub(late.at).Abs() < maxApart && s.slot.seen && !s.slot.goesOn() })
}

// goesOn reports whether some run has the pictures that come directly after the slot's.
func (l *slot) goesOn() bool {
	return slices.ContainsFunc(l.twins, func(s *second) bool {
		return s.next != nil && s.next.countsOn() && s.next.Time.Sub(s.Time) < time.Second+halfChunk
	})
}

func (l *slot) has(r *run) bool {
	for _, s := range l.twins {
		if s.run == r {
			return true
		}
	}
	return false
}
