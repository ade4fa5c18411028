package main

import (
	"maps"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/stream/chain"
)

// numbering is what export finds the gaps in.
type numbering struct {
	first, last uint64
	// spare has the senders' chunks that the show does not need. It has a longer one of that second, or another telescope's.
	spare  map[uint64]bool
	clocks chain.Clocks
}

// A gap is numbers that were not written, with both ends included.
type gap struct{ from, to uint64 }

func spareAmong(listed, show []catalogue.Item) map[uint64]bool {
	spare := map[uint64]bool{}
	for _, it := range listed {
		spare[it.Seq] = !it.Place().Sent().IsZero()
	}
	for _, it := range show {
		delete(spare, it.Seq)
	}
	return spare
}

// gaps leaves out those at which senders' own numbers or dates show that no second is missing. The chunks are in the file's order.
func (n numbering) gaps(written []chain.Place) (gaps []gap) {
	// The first and the last chunk count as joined to the file's ends.
	type joins struct{ before, after bool }
	joined := map[uint64]joins{}
	for i, at := range written {
		joined[at.Seq] = joins{i == 0 || n.isNextSecond(written[i-1], at), i == len(written)-1 || n.isNextSecond(at, written[i+1])}
	}
	numbers := append(slices.Sorted(maps.Keys(joined)), n.last+1)
	beginsLate := len(written) > 0 && written[0].SentLate() && written[0].Seq != numbers[0]
	joined[n.first-1], joined[n.last+1] = joins{after: n.spare[n.first] || beginsLate}, joins{before: n.spare[n.last]}
	last := n.first - 1
	for _, seq := range numbers {
		from := last + 1
		for n.spare[from] {
			from++
		}
		// If runs are ordered by time, the numbers from the file's last chunk to its first are the break between them.
		wraps := len(written) > 0 && last == written[len(written)-1].Seq && seq == written[0].Seq && written[0].Sent().IsZero()
		if seq > from && (wraps || !joined[last].after || !joined[seq].before) {
			gaps = append(gaps, gap{from, seq - 1})
		}
		last = seq
	}
	return gaps
}

// longestStep is the most by which one telescope's chunk can begin after another's with no room for a second between them.
const longestStep = 1500 * time.Millisecond

// isNextSecond goes by the dates where one sender's seconds follow another's, and where a late second lies beside a plain encoder's.
func (n numbering) isNextSecond(last, next chain.Place) bool {
	from, to := last.Sent(), next.Sent()
	if from.Tape == to.Tape || (from.IsZero() || to.IsZero()) && !last.SentLate() && !next.SentLate() {
		return to.Follows(from)
	}
	ahead, compared := n.clocks.Ahead(next, last.Clock())
	return compared && next.Time.Sub(last.Time)-ahead <= longestStep
}

// reportGaps prints them, and returns their count.
func (p *picked) reportGaps(gaps []gap) int {
	for _, g := range gaps {
		p.flags.print(p.cmd, map[string]any{"event": "gap", "from": g.from, "to": g.to}, "gap: chunks %d to %d", g.from, g.to)
	}
	return len(gaps)
}
