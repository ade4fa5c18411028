package timeshift

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

const (
	// A chunk stands for a moment that is up to chunkReach after its own time.
	chunkReach = 1500 * time.Millisecond
	// longestLeadIn is the most by which a keyframe comes before the moment that it leads to.
	longestLeadIn = 20 * time.Second
	// A picture's rate is taken from this many chunks.
	rateSample = 16
)

// second is a chunk that the peer holds.
type second struct {
	chunk.Moment
	run      uint64
	size     uint32
	keyframe bool
	archived bool // the store has it from there
	verdict  verdict
	// resumes, unless it is zero, is the number of the last chunk before the time off air that this one ends.
	resumes uint64
}

// holdings lists what the store has of each picture, by number.
type holdings struct {
	lists [chunk.Pictures][]second
	most  int
	news
}

func secondOf(c *chunk.Chunk, v verdict) second {
	return second{Moment: c.Moment(), run: c.Run, size: c.Size, keyframe: c.Flags&chunk.Keyframe != 0, verdict: v}
}

func (h *holdings) addPlayed(picture chunk.Picture, c *chunk.Chunk) {
	s, live := secondOf(c, awaited), &h.live[picture]
	if live.endBegan > live.last.Time && live.endBegan < c.Time {
		// Only a viewer that played up to the end, and from the reopening on, knows that nothing else is missing.
		if live.endBegan.Sub(live.last.Time) < 2*chunkReach && c.Time.Sub(live.endedAt) < 2*chunkReach {
			s.resumes = live.last.Seq
		}
	}
	live.last = s.Moment
	h.add(picture, s)
}

func (h *holdings) add(picture chunk.Picture, s second) {
	list := h.lists[picture]
	if i, held := h.find(picture, s.Seq); !held {
		list = slices.Insert(list, i, s)
	}
	h.lists[picture] = list[max(0, len(list)-h.most):]
}

// setArchived leaves out a second whose number does not rise. One that has come live outlasts its listing only if
// a bulletin has shown it to be on air, since the archive may yet hear of an end.
func (h *holdings) setArchived(picture chunk.Picture, show []Archived) {
	live := slices.DeleteFunc(h.lists[picture], func(s second) bool { return s.archived })
	list, last := make([]second, 0, max(len(live), len(show))), uint64(0)
	for _, a := range show {
		if a.Seq <= last {
			continue
		}
		for ; len(live) > 0 && live[0].Seq < a.Seq; live = live[1:] {
			list = append(list, live[0])
		}
		s := second{Moment: a.Moment, size: a.Size, keyframe: a.Keyframe, archived: true, verdict: onAir}
		if a.AfterEnd {
			s.resumes = last
		}
		if last = a.Seq; len(live) > 0 && live[0].Seq == a.Seq {
			s.archived, s.run, s.resumes, live = live[0].verdict != onAir, live[0].run, cmp.Or(s.resumes, live[0].resumes), live[1:]
		}
		list = append(list, s)
	}
	h.lists[picture] = append(list, live...)
}

func (h *holdings) find(picture chunk.Picture, seq uint64) (int, bool) {
	return slices.BinarySearchFunc(h.lists[picture], seq, func(s second, seq uint64) int { return cmp.Compare(s.Seq, seq) })
}

func (h *holdings) forget(picture chunk.Picture, seq, oldest uint64) {
	h.lists[picture] = slices.DeleteFunc(h.lists[picture], func(s second) bool { return s.Seq == seq || s.Seq < oldest && !s.archived })
}

// after returns the index of the first second that lies beyond a place.
func (h *holdings) after(picture chunk.Picture, at wire.PastPlace) int {
	list := h.lists[picture]
	if at.Seq == 0 {
		return sort.Search(len(list), func(i int) bool { return list[i].Time > at.Time })
	}
	i, _ := h.find(picture, at.Seq+1)
	for i < len(list) && list[i].Repeats(at.Moment) {
		i++
	}
	return i
}

// follows reports whether next is the show's very next second after last. A run that takes over counts the places on.
func follows(last, next chunk.Moment) bool {
	return chunk.Follows(last.Seq, next.Seq) || next.Seq > last.Seq && next.Time > last.Time && next.Time.Sub(last.Time) < chunkReach
}

// next returns the index of the second that a viewer at a place can decode next in a picture, or -1. It may not be cleared yet.
func (h *holdings) next(picture chunk.Picture, at wire.PastPlace) int {
	list, i := h.lists[picture], h.after(picture, at)
	if at.Seq != 0 {
		if i == len(list) || !follows(at.Moment, list[i].Moment) && list[i].resumes != at.Seq || picture != at.Picture && !list[i].keyframe {
			return -1
		}
		return i
	}
	if i == 0 {
		return -1
	}
	reach := chunkReach
	if i < len(list) && list[i].Seq == list[i-1].Seq+1 && list[i].resumes == 0 { // it may be a long exposure, which only the player can tell
		reach = longestLeadIn
	}
	if at.Time.Sub(list[i-1].Time) > reach { // nothing may have been sent then
		if i == len(list) || !list[i].keyframe || list[i].Seq != list[i-1].Seq+1 && list[i].resumes != list[i-1].Seq {
			return -1
		}
		return i
	}
	for i--; !list[i].keyframe; i-- {
		if i == 0 || !follows(list[i-1].Moment, list[i].Moment) || at.Time.Sub(list[i-1].Time) > longestLeadIn {
			return -1
		}
	}
	return i
}

// cost returns the upload that a feed from a place takes in a picture, or zero if the peer cannot give that picture there.
func (h *holdings) cost(picture chunk.Picture, at wire.PastPlace) unit.Rate {
	i := h.next(picture, at)
	if i < 0 || !h.lists[picture][i].cleared() {
		return 0
	}
	return h.costNear(picture, i)
}

func (h *holdings) costNear(picture chunk.Picture, i int) unit.Rate {
	list := h.lists[picture]
	from := max(0, min(i, len(list)-rateSample))
	return tuning.Feed(rateOf(list[from:min(len(list), from+rateSample)]), partCost)
}

func rateOf(seconds []second) unit.Rate {
	var bytes int64
	for _, s := range seconds {
		bytes += int64(s.size)
	}
	return unit.RateOf(int(bytes/int64(len(seconds))), time.Second)
}

// nextKeyframe returns the time of the first one beyond a place that may be passed on, or zero.
func (h *holdings) nextKeyframe(at wire.PastPlace) (next unit.Instant) {
	for picture, list := range h.lists {
		list = list[h.after(chunk.Picture(picture), at):]
		if i := slices.IndexFunc(list, func(s second) bool { return s.keyframe && s.cleared() }); i >= 0 {
			next = min(cmp.Or(next, list[i].Time), list[i].Time)
		}
	}
	return next
}

// reachesLive reports whether a viewer at a place has all that can be passed on yet, and the rest is about to be.
func (h *holdings) reachesLive(at wire.PastPlace) bool {
	i := h.next(at.Picture, at)
	return at.Seq != 0 && i >= 0 && h.lists[at.Picture][i].verdict == awaited || at.Seq != 0 && at.Seq == h.live[at.Picture].last.Seq && h.live[at.Picture].flowing
}

// spans returns the longest stretches that may be passed on.
func (h *holdings) spans() (spans []wire.PastSpan) {
	for picture, list := range h.lists {
		var own []wire.PastSpan
		for i, s := range list {
			at := unixSeconds(s.Time)
			switch {
			case !s.cleared():
			case i > 0 && list[i-1].cleared() && (follows(list[i-1].Moment, s.Moment) || s.resumes == list[i-1].Seq):
				own[len(own)-1].To = at
			default:
				own = append(own, wire.PastSpan{Picture: chunk.Picture(picture), From: at, To: at})
			}
		}
		slices.SortStableFunc(own, func(a, b wire.PastSpan) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
		spans = append(spans, own[:min(len(own), wire.MaxPastSpans/len(h.lists))]...)
	}
	return spans
}

func unixSeconds(t unit.Instant) uint32 { return uint32(time.Duration(t) / time.Second) }
