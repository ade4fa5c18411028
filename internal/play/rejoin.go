package play

import (
	"slices"
	"time"

	"umbra/internal/play/record"
	"umbra/internal/stream/chunk"
)

const (
	// For rejoinFor after a gap, chunks are passed over that come rejoinLate later than the median of the last usualOf did.
	rejoinFor  = 2 * time.Second
	rejoinLate = 750 * time.Millisecond
	usualOf    = 8
)

// rejoin takes players back to live after a gap. The tree then fetches all that it can still play in time,
// but a player shows whatever it is given, and would keep those seconds as delay for good.
type rejoin struct {
	epoch   uint32
	picture chunk.Picture   // the small one comes a second later than the full one
	delays  []time.Duration // of the epoch's last chunks, by two clocks that need not agree
	gapAt   time.Time       // of the first gap since players were given a chunk
}

// passesOver takes each event, and reports whether it is a chunk that players should not get.
func (r *rejoin) passesOver(e event) bool {
	if e.kind == record.Gap && e.picture == r.picture && r.gapAt.IsZero() {
		r.gapAt = e.at
	}
	if e.chunk == nil {
		return false
	}
	if epoch := chunk.EpochOf(e.chunk.Seq); epoch != r.epoch || e.picture != r.picture {
		*r = rejoin{epoch: epoch, picture: e.picture} // the delays of another origin or picture say nothing of this one's
	}
	delay := e.at.Sub(time.Unix(0, int64(e.chunk.Time)))
	if len(r.delays) > 0 && e.at.Sub(r.gapAt) < rejoinFor && delay-slices.Sorted(slices.Values(r.delays))[len(r.delays)/2] > rejoinLate {
		return true
	}
	r.delays, r.gapAt = append(r.delays[max(0, len(r.delays)+1-usualOf):], delay), time.Time{}
	return false
}
