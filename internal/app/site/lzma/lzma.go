// Package lzma packs bytes as a bare LZMA stream, with no header and no end marker. The page unpacks that with 2 kB of script.
//
// It searches for the cheapest mix of literals and copies, which the LZMA library for Go does not. journal/fast-start.md has the difference.
package lzma

import "slices"

const (
	shortestCopy = 2
	longestCopy  = 273
	// A copy this long is taken without a look at other ways.
	longEnough = 128
	// Prices change with every step that is written, so a plan looks no further than this.
	planAhead = 512
)

// step is a copy of earlier bytes, or with no distance one literal byte.
type step struct{ length, distance int }

// Pack returns data as a stream. In LZMA's terms, lc is 2, and lp and pb are 0.
func Pack(data []byte) []byte {
	m := &model{data: data}
	p := planner{model: m, finder: newFinder(data)}
	out, h := newRangeCoder(), history{distances: [4]int{1, 1, 1, 1}}
	for at := 0; at < len(data); {
		for _, s := range p.plan(at, h) {
			m.step(out, at, h, s)
			at, h = at+s.length, h.after(s)
		}
	}
	return out.finish()
}

// way is the cheapest known way to a position.
type way struct {
	price   price
	last    step
	history history
}

// planner finds the cheapest steps by dynamic programming.
type planner struct {
	model  *model
	finder *finder
	ways   []way // by their distance from the plan's start
	steps  []step
}

func (p *planner) plan(start int, h history) []step {
	p.ways = append(p.ways[:0], way{history: h})
	end := 0
	for end == 0 || end < min(len(p.ways)-1, planAhead) {
		longest := p.leave(start, end)
		end++
		if longest >= longEnough {
			end += longest - 1
			break
		}
	}
	p.steps = p.steps[:0]
	for ; end > 0; end -= p.ways[end].last.length {
		p.steps = append(p.steps, p.ways[end].last)
	}
	slices.Reverse(p.steps)
	return p.steps
}

// leave tries every step from the i-th position of the plan, and returns the length of the longest.
func (p *planner) leave(start, i int) int {
	at, from, data := start+i, p.ways[i], p.model.data
	try := func(s step) {
		for len(p.ways) <= i+s.length {
			p.ways = append(p.ways, way{price: unreached})
		}
		total := from.price + p.model.step(nil, at, from.history, s)
		if total < p.ways[i+s.length].price {
			p.ways[i+s.length] = way{total, s, from.history.after(s)}
		}
	}
	try(step{length: 1})
	if last := from.history.distances[0]; last <= at && data[at] == data[at-last] {
		try(step{1, last})
	}
	// A recent distance is cheaper than a new one, and a near one than a far one. So each is tried only for the lengths that those before it do not reach.
	longest := shortestCopy - 1
	lengthen := func(s step) {
		for longest < s.length {
			longest++
			if longest >= longEnough {
				longest = s.length
			}
			try(step{longest, s.distance})
		}
	}
	for _, distance := range from.history.distances {
		if distance <= at {
			lengthen(step{common(data, at-distance, at, 0), distance})
		}
	}
	for _, s := range p.finder.copiesAt(at) {
		lengthen(s)
	}
	return longest
}
