package promotion

import (
	"cmp"
	"math"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// Weight is what a peer brings to a place: the viewers below it now, and those that it can add.
func Weight(r *wire.Rank) int64 { return int64(r.Size) + int64(r.Slots) }

// score is how fast a peer spreads the stream: the logarithm of its fan-out, over the time that it adds to a path.
func score(r *wire.Rank) float64 {
	return math.Log1p(float64(r.Slots)) / (r.Hop + tuning.HopFloor).Seconds()
}

// Compare orders peers by their claim to a place: by score, then subtree, then age.
func Compare(a, b *wire.Rank) int {
	return cmp.Or(cmp.Compare(score(a), score(b)), cmp.Compare(a.Size, b.Size), cmp.Compare(a.Age, b.Age))
}

// stronger reports whether a's score is far enough above b's to be worth a move.
func stronger(a, b *wire.Rank) bool { return a.Slots > 0 && score(a) >= tuning.ScoreMargin*score(b) }

// Outranks reports whether a may take b's place: it is stronger, or as strong and much
// heavier. The margins keep two peers from trading places without end.
func Outranks(a, b *wire.Rank, probation time.Duration) bool {
	if b.Size >= tuning.LargeSubtree && a.Age < probation {
		return false
	}
	return stronger(a, b) || a.Slots > 0 && !stronger(b, a) && Weight(a) > 2*Weight(b)
}

// MaySink reports whether a joiner may take a holder's place under a relay at the given depth. That puts the holder's whole branch
// one level lower, so in a rush on a thin tree, a joiner would otherwise come between each relay and the next.
func MaySink(holder *wire.Rank, depth int) bool {
	return holder.Size <= tuning.SmallBranch || depth <= tuning.ShallowDepth
}

// Deserves reports whether a peer of the given rank may have a place, which is free or held by a lesser peer.
func Deserves(r *wire.Rank, p *wire.Place, probation time.Duration) bool {
	return Weight(r) > Weight(&p.Holder) && (p.Holder.Size == 0 || Outranks(r, &p.Holder, probation))
}
