package catalogue

import (
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// shareBlocks are read by one goroutine at a time.
const shareBlocks = 8

// inShares cuts the blocks into shares, and works on them on all cores.
func inShares[Result any](all blocks, work func(blocks) Result) (shares []blocks, results []Result) {
	shares = slices.Collect(slices.Chunk(all, shareBlocks))
	results = make([]Result, len(shares))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, share := range shares {
		group.Go(func() error {
			results[i] = work(share)
			return nil
		})
	}
	group.Wait()
	return shares, results
}

// matching returns the position of each row beyond from that matches, unless there are over maxCandidates.
func (bs blocks) matching(from Heads, m *Matcher) (_ []Position, few bool) {
	var total atomic.Int64
	_, found := inShares(bs, func(share blocks) (found []Position) {
		if total.Load() > maxCandidates {
			return nil
		}
		for name := range share.names(m.ranges(), &m.filter) {
			for i := range name {
				if r := &name[i]; r.at.Index >= from[r.at.Run] && m.matchesRow(r) {
					found = append(found, r.at)
				}
			}
		}
		total.Add(int64(len(found)))
		return found
	})
	return slices.Concat(found...), total.Load() <= maxCandidates
}

// count sets the page's totals. It then keeps only the blocks with matches
// from the query's offset on, and returns the offset within those.
func (p *pager) count(q Query, m *Matcher) (offset int) {
	type tally struct{ files, bytes int64 }
	shares, tallies := inShares(p.blocks, func(share blocks) (sum tally) {
		for r := range (&pager{blocks: share, records: p.records, extra: p.extra, asOf: p.asOf}).matches(q, m) {
			sum = tally{sum.files + 1, sum.bytes + r.size}
		}
		return sum
	})
	var kept blocks
	offset = q.Start.Offset
	for i, t := range tallies {
		if p.Files, p.Bytes = p.Files+t.files, p.Bytes+t.bytes; len(kept) == 0 && int64(offset) >= t.files {
			offset -= int(t.files)
		} else if t.files > 0 {
			kept = append(kept, shares[i]...)
		}
	}
	p.blocks = kept
	return offset
}
