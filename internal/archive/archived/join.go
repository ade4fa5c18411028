package archived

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
	// Runs whose clocks are further apart overlap if at least leastTwins chunks, and half of those in the overlap, have the same pictures and are in no loop.
	leastTwins = 3
	// Pictures that come again within longestLoop chunks show that all those between them are of a still picture or a loop.
	longestLoop = 64
)

// A cut joins an epoch to the show before it: so many chunks of the show are kept, and the epoch goes on from its own chunk from.
type cut struct {
	keep, from int
	rivals     int // chunks left out that were on air, and whose pictures are not kept
}

// overlap says where each chunk of an epoch lies in the show before it.
type overlap struct {
	show, next []Place
	loops      map[uint32]bool // as loopsIn gives them
	before     []int           // for each of next, how many of show come before it in the source
	twin       []bool          // and whether the one after those has the same pictures
	twins      int             // of those that are in no loop
	short      bool            // the show's last chunk has only a part of its twin's pictures
}

// join chooses where the show changes to the next epoch.
func join(show, next []Place) cut {
	whole := cut{keep: len(show)}
	if len(show) == 0 {
		return whole
	}
	last, first := show[len(show)-1], next[0]
	switch {
	case first.Run == last.Run && first.Print != 0 && chunk.Follows(last.Seq, first.Seq) && first.Time.Sub(last.Time).Abs() < maxApart:
		return whole // the origin that took over found this place by content
	case first.Run != last.Run && first.epoch()%2 == last.epoch()%2:
		return whole // one origin has restarted, so it cannot have run beside itself
	}
	loops := loopsIn(lastEpoch(show), next)
	if first.Run == last.Run {
		return align(show, next, 0, loops).best()
	}
	// The two clocks may be far apart, so only equal pictures can show that what was on air comes twice.
	if offset, found := clockOffset(lastEpoch(show), next, loops); found {
		if o := align(show, next, offset, loops); offset.Abs() < maxApart || o.twins >= max(leastTwins, o.length()/2) && !playsAgain(show, next) {
			return o.best()
		}
	}
	c := align(show, next, 0, loops).best()
	if anySeen(show[c.keep:]) || anySeen(next[:c.from]) || !anySeen(show[:c.keep]) && !anySeen(next[c.from:]) {
		return whole
	}
	return c
}

func anySeen(chunks []Place) bool {
	return slices.ContainsFunc(chunks, func(p Place) bool { return !p.Unseen })
}

// playsAgain reports whether the epoch begins a new run that is dated after the show's last, has that one's very first pictures, and like it had viewers.
// A recording or a long loop does that, and its sound may be new. An origin that starts beside the other comes in part-way.
func playsAgain(show, next []Place) bool {
	startOf := func(run string) int { return slices.IndexFunc(show, func(p Place) bool { return p.Run == run }) }
	last := show[len(show)-1]
	run := show[startOf(last.Run):]
	opens := func(p Place) bool { return p.Print != 0 && p.Print == run[0].Print }
	return startOf(next[0].Run) < 0 && next[0].Time > last.Time && slices.ContainsFunc(next, opens) && anySeen(run) && anySeen(next)
}

func lastEpoch(show []Place) []Place {
	from := len(show) - 1
	for from > 0 && show[from-1].epoch() == show[from].epoch() {
		from--
	}
	return show[from:]
}

// loopsIn returns the prints that one origin has given to more than one second, and those of the loops that they are part of.
// Such pictures do not say which second a chunk holds, and the sound that goes with them may be new each time.
func loopsIn(epochs ...[]Place) map[uint32]bool {
	loops := map[uint32]bool{}
	for _, chunks := range epochs {
		last, marked := map[uint32]int{}, 0
		for i, p := range chunks {
			if before, again := last[p.Print]; again && p.Print != 0 {
				if i-before > longestLoop {
					before = i
				}
				for _, between := range chunks[max(before, marked) : i+1] {
					loops[between.Print] = true
				}
				marked = i
			}
			last[p.Print] = i
		}
	}
	return loops
}

// clockOffset returns what to add to the epoch's times to get those of the one before it, by the first pictures that both have once.
func clockOffset(before, next []Place, loops map[uint32]bool) (offset time.Duration, found bool) {
	times := map[uint32]unit.Instant{}
	for _, s := range before {
		times[s.Print] = s.Time
	}
	for _, n := range next {
		if at, same := times[n.Print]; same && n.Print != 0 && !loops[n.Print] {
			return at.Sub(n.Time), true
		}
	}
	return 0, false
}

// align places each chunk by its twin if it has one, and otherwise by the time since the last twin.
func align(show, next []Place, offset time.Duration, loops map[uint32]bool) *overlap {
	o := &overlap{show: show, next: next, loops: loops, before: make([]int, len(next)), twin: make([]bool, len(next))}
	byTime, afterTwin := len(show), 0
	for byTime > 0 && show[byTime-1].Time >= next[0].Time.Add(offset-halfChunk) {
		byTime--
	}
	for j, n := range next {
		for byTime < len(show) && show[byTime].Time < n.Time.Add(offset-halfChunk) {
			byTime++
		}
		i, same := o.counterpart(n, offset, afterTwin, byTime)
		if o.before[j], o.twin[j] = i, same; same {
			o.short = show[i].Print != n.Print
			if !loops[n.Print] {
				o.twins++
			}
			byTime, afterTwin, offset = i+1, i+1, show[i].Time.Sub(n.Time)
		}
	}
	for j := len(next) - 2; j >= 0; j-- {
		o.before[j] = min(o.before[j], o.before[j+1])
	}
	return o
}

// counterpart looks near show[near], and not before show[from], for the chunk that holds the same second as n. It returns near if there is none.
func (o *overlap) counterpart(n Place, offset time.Duration, from, near int) (index int, same bool) {
	const around = 2 * int(maxApart/time.Second)
	index, least := near, maxApart
	for i := max(from, near-around); i < min(len(o.show), near+around); i++ {
		s := o.show[i]
		counted, samePlace := s.Run == n.Run && n.CountsLike(s.Moment), s.Run == n.Run && chunk.PlaceOf(s.Seq) == chunk.PlaceOf(n.Seq)
		equal, apart := n.Print != 0 && s.Print == n.Print, (s.Time.Sub(n.Time) - offset).Abs()
		switch {
		case samePlace && (equal || counted && s.Print == 0 && n.Print == 0):
			return i, true
		case samePlace && counted && !same && apart < halfChunk && i == len(o.show)-1 && (i == from || n == o.next[0]):
			return i, true // the origin stopped within its last chunk, and the other has that second whole
		case samePlace && counted && !same && apart < halfChunk:
			index = i
		case equal && (!counted && !o.loops[n.Print] || apart < halfChunk) && apart < least: // places or dates tell the seconds of a still picture apart
			index, same, least = i, true, apart
		}
	}
	return index, same
}

// length returns how many chunks the two have side by side.
func (o *overlap) length() int {
	beside := slices.Index(o.before, len(o.show))
	if beside < 0 {
		beside = len(o.next)
	}
	return max(beside, len(o.show)-o.before[0])
}

// worth ranks what a cut keeps: the seconds that were on air, then all seconds, and then whether a player can start after it.
type worth int64

const (
	startable worth = 1 << (20 * iota)
	unseenSecond
	seenSecond
)

func worthOf(seen bool) worth {
	if seen {
		return seenSecond
	}
	return unseenSecond
}

// seenBefore counts, for each index, the chunks before it that viewers were given.
func seenBefore(chunks []Place) []int {
	counts := make([]int, len(chunks)+1)
	for i, p := range chunks {
		if counts[i+1] = counts[i]; !p.Unseen {
			counts[i+1]++
		}
	}
	return counts
}

// best returns the cut that keeps most. Twins may differ in their sound, so of several it takes the
// one that keeps most of the very chunks that viewers were given, and then the earliest.
func (o *overlap) best() (best cut) {
	start := o.before[0]
	tail := o.show[start:]
	old, twinned, rest := make([]worth, len(tail)+1), make([]bool, len(tail)), make([]worth, len(o.next)+1)
	for i, s := range tail {
		old[i+1] = worthOf(!s.Unseen)
	}
	for j, n := range slices.Backward(o.next) {
		own := worthOf(!n.Unseen)
		if i := o.before[j] - start; o.twin[j] {
			own = max(own, old[i+1])
			old[i+1], twinned[i] = own, true
		}
		rest[j] = rest[j+1] + own
	}
	if o.short {
		old[len(tail)] -= 2 * startable // its twin is better, even with no keyframe
	}
	for i := range tail {
		old[i+1] += old[i]
	}
	most, mostSeen, oldSeen, nextSeen := worth(-1<<62), 0, seenBefore(tail), seenBefore(o.next)
	for j := range len(o.next) + 1 {
		keep, kept := len(o.show), rest[j]
		if j < len(o.next) {
			if keep = o.before[j]; o.next[j].Keyframe {
				kept += startable
			}
		}
		// A cut between chunks that differ may give a part of a second twice, so it must gain more than that.
		if j > 0 && keep < len(o.show) && !o.twin[j] && !o.twin[j-1] {
			kept -= seenSecond + unseenSecond
		}
		seen := oldSeen[keep-start] + nextSeen[len(o.next)] - nextSeen[j]
		if kept += old[keep-start]; kept > most || kept == most && seen > mostSeen {
			most, mostSeen, best = kept, seen, cut{keep: keep, from: j}
		}
	}
	for i := best.keep - start; i < len(tail); i++ {
		best.rivals += rival(tail[i], twinned[i])
	}
	for j, n := range o.next[:best.from] {
		best.rivals += rival(n, o.twin[j])
	}
	return best
}

// rival returns 1 for a chunk whose pictures are known to have been on air, and to be in no other.
func rival(p Place, twinned bool) int {
	if twinned || p.Unseen || p.Print == 0 {
		return 0
	}
	return 1
}
