package main

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
)

// numbering is what export finds the gaps in.
type numbering struct {
	first, last uint64
	// spare has the chunks that the show does not need. It has their pictures in others, or has another telescope's in place of a sender's.
	spare  map[uint64]bool
	clocks chain.Clocks
	// listed has the span's chunks, whether they were written or not.
	listed []catalogue.Item
	// continued has, for each chunk of the show whose pictures are known to go on from those of the one before, that one's number.
	continued map[uint64]uint64
}

// A gap is numbers that were not written, with both ends included.
type gap struct{ from, to uint64 }

// take notes what a part of the show makes of the span's chunks.
func (n *numbering) take(listed []catalogue.Item, part chain.Part[catalogue.Item]) {
	n.listed, n.spare, n.continued = listed, map[uint64]bool{}, map[uint64]uint64{}
	for _, it := range listed {
		named := slices.ContainsFunc(part.Notes, func(note chain.Note) bool { return note.From <= it.Seq && it.Seq <= note.To })
		n.spare[it.Seq] = !named || !it.Place().Sent().IsZero()
	}
	for i, it := range part.Show {
		if delete(n.spare, it.Seq); part.Continues[i] {
			n.continued[it.Seq] = part.Show[i-1].Seq
		}
	}
}

// gaps takes the chunks in the file's order. Late seconds are numbered apart from the others, so the numbers between the two kinds stand for nothing.
func (n numbering) gaps(written []chain.Place) []gap {
	late := map[uint64]bool{}
	for _, it := range n.listed {
		late[it.Seq] = it.Place().SentLate()
	}
	unwritten := maps.Clone(late)
	for _, at := range written {
		late[at.Seq], unwritten[at.Seq] = at.SentLate(), false
	}
	all := slices.Sorted(maps.Keys(late))
	gaps := n.gapsBesideLate(written)
	for _, seq := range all {
		if unwritten[seq] && !n.spare[seq] {
			gaps = append(gaps, gap{seq, seq})
		}
	}
	lowest, highest := all[0], all[len(all)-1]
	if late[lowest] && n.first < lowest {
		gaps = append(gaps, gap{n.first, lowest - 1})
	}
	if late[highest] && n.last > highest {
		gaps = append(gaps, gap{highest + 1, n.last})
	}
	if live := slices.DeleteFunc(all, func(seq uint64) bool { return late[seq] }); len(live) > 0 {
		if late[lowest] && n.first <= lowest {
			n.first = live[0]
		}
		if late[highest] && n.last >= highest || len(written) > 0 && written[len(written)-1].SentLate() {
			n.last = live[len(live)-1]
		}
		return joinGaps(n.liveGaps(written), gaps)
	}
	return joinGaps(nil, gaps)
}

// joinGaps appends the late gaps to the others. Those that overlap or touch become one.
func joinGaps(live, late []gap) []gap {
	slices.SortFunc(late, func(a, b gap) int { return cmp.Compare(a.from, b.from) })
	all := live
	for i, g := range late {
		if last := len(all) - 1; i > 0 && g.from <= all[last].to+1 {
			all[last].to = max(all[last].to, g.to)
		} else {
			all = append(all, g)
		}
	}
	return all
}

// gapsBesideLate gives the seconds that are missing beside a late one the numbers that they would have had in its run.
func (n numbering) gapsBesideLate(written []chain.Place) (gaps []gap) {
	for i := 1; i < len(written); i++ {
		switch last, next := written[i-1], written[i]; {
		case n.isNextSecond(last, next):
		case last.SentLate():
			gaps = append(gaps, gap{last.Seq + 1, last.Seq + n.secondsBetween(last, next)})
		case next.SentLate():
			gaps = append(gaps, gap{next.Seq - min(next.Seq, n.secondsBetween(last, next)), next.Seq - 1})
		}
	}
	return gaps
}

// secondsBetween returns how many are missing between two chunks. It is 1 if their clocks were never compared.
func (n numbering) secondsBetween(last, next chain.Place) uint64 {
	if from, to := last.Sent(), next.Sent(); from.Tape == to.Tape && to.Number > from.Number+1 {
		return uint64(to.Number - from.Number - 1)
	}
	ahead, compared := n.clocks.Ahead(next, last.Clock())
	if !compared {
		return 1
	}
	return uint64(max(1, (next.Time.Sub(last.Time)-ahead).Round(time.Second)/time.Second-1))
}

// liveGaps leaves out those at which the records, or senders' own numbers or dates, show that no second is missing, and those in which the file has late seconds.
func (n numbering) liveGaps(written []chain.Place) (gaps []gap) {
	meets := func(last, next chain.Place) bool {
		return last.SentLate() || next.SentLate() || n.isNextSecond(last, next)
	}
	// The first and the last chunk count as joined to the file's ends.
	type joins struct{ before, after bool }
	joined, unbroken := map[uint64]joins{}, true
	for i, at := range written {
		if !at.SentLate() {
			joined[at.Seq] = joins{i == 0 || meets(written[i-1], at), i == len(written)-1 || meets(at, written[i+1])}
			unbroken = unbroken && joined[at.Seq].before
		}
	}
	numbers := append(slices.Sorted(maps.Keys(joined)), n.last+1)
	beginsLate := len(written) > 0 && written[0].SentLate()
	joined[n.first-1], joined[n.last+1] = joins{after: n.spare[n.first] || beginsLate}, joins{before: n.spare[n.last]}
	last := n.first - 1
	for _, seq := range numbers {
		from := last + 1
		for n.spare[from] {
			from++
		}
		// If runs are ordered by time, the numbers from the file's last chunk to its first are the break between them.
		wraps := !unbroken && last == written[len(written)-1].Seq && seq == written[0].Seq && written[0].Sent().IsZero()
		if seq > from && (wraps || !joined[last].after || !joined[seq].before) {
			gaps = append(gaps, gap{from, seq - 1})
		}
		last = seq
	}
	return gaps
}

// longestStep is the most by which one telescope's chunk can begin after another's with no room for a second between them.
const longestStep = 1500 * time.Millisecond

// isNextSecond reports whether no picture is missing between two chunks of the file. It goes by the dates where one sender's seconds follow another's, and where a late second lies beside a plain encoder's.
func (n numbering) isNextSecond(last, next chain.Place) bool {
	ahead, compared := n.clocks.Ahead(next, last.Clock())
	step := next.Time.Sub(last.Time) - ahead
	forks := compared && step <= 0 && chunk.EpochOf(last.Seq) != chunk.EpochOf(next.Seq) // the file steps back to the other origin's pictures
	if before, continues := n.continued[next.Seq]; continues && before == last.Seq || forks {
		return true
	}
	from, to := last.Sent(), next.Sent()
	if from.Tape == to.Tape || (from.IsZero() || to.IsZero()) && !last.SentLate() && !next.SentLate() {
		return to.Follows(from)
	}
	return compared && step <= longestStep
}

// reportGaps prints them, and returns their count.
func (p *picked) reportGaps(gaps []gap) int {
	for _, g := range gaps {
		p.flags.print(p.cmd, map[string]any{"event": "gap", "from": g.from, "to": g.to}, "gap: chunks %d to %d", g.from, g.to)
	}
	return len(gaps)
}
