package main

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
)

// chunkSpan is the part of the show that export is asked for. Both ends are included.
type chunkSpan struct {
	first, last uint64
	from, to    int64 // Unix nanoseconds
}

// parseSpan takes two ends, each of which is a chunk's number, a time or empty.
func parseSpan(from, to string) (chunkSpan, error) {
	s := chunkSpan{last: math.MaxUint64, to: math.MaxInt64}
	times, err := catalogue.ParseFilter("", "", timeOrNumber(from, &s.first), timeOrNumber(to, &s.last))
	if s.from = times.From; times.To != 0 {
		s.to = times.To
	}
	return s, err
}

// timeOrNumber stores a number, and returns any other text.
func timeOrNumber(text string, number *uint64) string {
	n, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if err != nil {
		return text
	}
	*number = n
	return ""
}

// fromChunkStart moves the span's first time back to the start of the show's chunk that was on air then, or of the earlier one in a fork.
// A chunk is on air until the next of its run begins, since an exposure can be long, and otherwise for at most a second.
func (s chunkSpan) fromChunkStart(all []catalogue.Item, opt chain.Options) chunkSpan {
	if s.from == 0 {
		return s
	}
	continuedAt := map[uint64]int64{}
	for _, it := range all {
		if it.Facts.Start != catalogue.Break {
			continuedAt[it.Seq-1] = it.Time
		}
	}
	opt.Read = nil
	show, from := chain.PartOf(all, opt).Show, s.from
	for i, it := range show {
		until := cmp.Or(continuedAt[it.Seq], it.Time+int64(time.Second))
		if i+1 < len(show) && show[i+1].Time > it.Time {
			until = min(until, show[i+1].Time)
		}
		if it.Time <= from && from < until {
			s.from = min(s.from, it.Time)
		}
	}
	return s
}

// cut returns those of the show's chunks that are in the span, and the span's first and last numbers. These reach
// into a gap that an end of the span falls in, but not beyond the ends of the show.
func (s chunkSpan) cut(show []catalogue.Item) (inside []catalogue.Item, first, last uint64) {
	const second = int64(time.Second)
	start, end := placeOf(show, s.first), placeOf(show, s.last)
	outside := func(it catalogue.Item) bool {
		return it.Seq < s.first || it.Seq > s.last || it.Time < s.from || it.Time > s.to || comesBefore(it.Place(), start) || comesBefore(end, it.Place())
	}
	if inside = slices.DeleteFunc(slices.Clone(show), outside); len(inside) == 0 {
		return nil, 0, 0
	}
	head, tail := inside[0], inside[len(inside)-1]
	first, last = head.Seq, tail.Seq
	earliest, latest := head.Time, tail.Time // a late chunk can have the highest number, and lie in the middle
	for _, it := range inside {
		earliest, latest = min(earliest, it.Time), max(latest, it.Time)
	}
	for _, it := range show {
		if it.Seq < head.Seq {
			first = max(it.Seq+1, s.first, head.Seq-min(head.Seq, uint64((earliest-s.from)/second)))
		} else if it.Seq > tail.Seq {
			return inside, first, min(it.Seq-1, s.last, tail.Seq+uint64((s.to-latest)/second))
		}
	}
	return inside, first, last
}

// times returns the span's ends as a filter has them, with zero for one that is open.
func (s chunkSpan) times() (from, to int64) {
	if s.to == math.MaxInt64 {
		return s.from, 0
	}
	return s.from, s.to
}

// endsWithin reports whether the show is known to reach the span's end.
func (s chunkSpan) endsWithin(show []catalogue.Item) bool {
	return slices.ContainsFunc(show, func(it catalogue.Item) bool { return it.Seq >= s.last || it.Time > s.to })
}

// halfSecond is more than two chunks of one second are dated apart.
const halfSecond = int64(time.Second / 2)

// cutWithLate is cut, and adds the seconds that senders brought later for the span's time. Their numbers are above all that was on air then.
func (s chunkSpan) cutWithLate(show []catalogue.Item) (inside []catalogue.Item, first, last uint64) {
	inside, first, last = s.cut(show)
	if placeOf(show, s.first).SentLate() && uint64(len(inside)) == s.last-s.first+1 {
		return inside, first, last // one unbroken stretch of late seconds, as a note names it
	}
	isLate := func(it catalogue.Item) bool { return it.Place().SentLate() }
	for _, it := range show { // a late chunk's number does not say where it lies among the live ones, so its time stands for it
		if it.Seq == s.first && isLate(it) {
			s.first, s.from = 0, it.Time
		}
		if it.Seq == s.last && isLate(it) {
			s.last, s.to = math.MaxUint64, it.Time
		}
	}
	if s.first == 0 && s.last == math.MaxUint64 {
		return s.cut(show)
	}
	inside, first, last = s.cut(slices.DeleteFunc(slices.Clone(show), isLate))
	if len(inside) == 0 {
		return nil, 0, 0
	}
	if s.first != 0 {
		s.from = inside[0].Time - halfSecond
	}
	if s.last != math.MaxUint64 {
		s.to = inside[len(inside)-1].Time + halfSecond
	}
	for _, it := range show {
		if isLate(it) && s.from <= it.Time && it.Time <= s.to {
			inside = append(inside, it)
		}
	}
	return catalogue.Order(inside), first, last
}

// partOf returns the show for the chunks that were cut from the whole. Which telescope gets a time depends on what came before,
// so the whole show decides that, unless an end of the span is the number of a chunk that it leaves out.
func (s chunkSpan) partOf(inside, whole []catalogue.Item, opt chain.Options) chain.Part[catalogue.Item] {
	if len(inside) == len(whole) {
		return chain.PartOf(whole, opt)
	}
	unread := opt
	unread.Read = nil // senders' seconds are matched by their names
	notes, yields := chain.PartOf(whole, unread).Notes, map[sent.ID]bool{}
	for _, it := range whole {
		if slices.ContainsFunc(notes, func(n chain.Note) bool { return n.Kind == chain.Displaced && n.From <= it.Seq && it.Seq <= n.To }) {
			yields[it.Place().Sent()] = true
		}
	}
	delete(yields, sent.ID{})
	var kept, displaced []catalogue.Item
	named := yields[placeOf(whole, s.first).Sent()] || yields[placeOf(whole, s.last).Sent()]
	for _, it := range inside {
		if named || !yields[it.Place().Sent()] {
			kept = append(kept, it)
		} else {
			displaced = append(displaced, it)
		}
	}
	part := chain.PartOf(kept, opt)
	part.Notes = append(part.Notes, chain.NotesOn(chain.Displaced, displaced)...)
	part.BeginAtKeyframe(whole)
	return part
}

// doubtsAbout returns the doubts that concern an export of the span. The file can have chunks from before the span, since it begins at a keyframe.
func (s chunkSpan) doubtsAbout(file, show []catalogue.Item, all client.Doubts) client.Doubts {
	inside, _, _ := s.cutWithLate(catalogue.Order(slices.Concat(show, all.LeftOut)))
	return client.Doubts{Kept: alsoIn(file, all.Kept), LeftOut: alsoIn(inside, all.LeftOut)}
}

// alsoIn returns those of the chunks that the list has too.
func alsoIn(list, chunks []catalogue.Item) []catalogue.Item {
	listed := map[string]bool{}
	for _, it := range list {
		listed[it.Name] = true
	}
	return slices.DeleteFunc(slices.Clone(chunks), func(it catalogue.Item) bool { return !listed[it.Name] })
}

// placeOf returns the place of the chunk with a number, or zero.
func placeOf(show []catalogue.Item, seq uint64) archived.Place {
	if i := slices.IndexFunc(show, func(it catalogue.Item) bool { return it.Seq == seq }); i >= 0 {
		return show[i].Place()
	}
	return archived.Place{}
}

// comesBefore reports whether a is earlier in the source than b, and another origin's. Their numbers do not say: an origin
// that was cut off goes on with low ones, and one that takes over signs some seconds again. Those of one run share a clock.
func comesBefore(a, b archived.Place) bool {
	return a.Seq != 0 && b.Seq != 0 && a.Run == b.Run && chunk.EpochOf(a.Seq) != chunk.EpochOf(b.Seq) && b.Time.Sub(a.Time) > time.Second/2
}
