package failover

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
)

// Reopening is a wish to reopen the broadcast that came with an origin's start, and may have come with earlier ones too.
// It takes back an end from before that start which the other origin has, unless that one knows the wish to be an old one.
type Reopening struct {
	At unit.Instant // the start, or zero if there is no such wish
	// Used is the decision that has a value if the wish is an old one.
	Used decision.Key

	heard decision.Set // the other origin's pages so far
}

// weighReopening returns the decisions to carry out after a beacon, of which merged has the page. An end that may
// be taken back is not carried out, however briefly. It waits until all of the other origin's pages have come.
func (b *Broadcaster) weighReopening(merged decision.Set, m *wire.Beacon) decision.Set {
	r, e := &b.cfg.Reopening, &b.ending
	if r.At == 0 {
		return merged
	}
	heard, at := r.heard.Merge(merged.All()...), r.At
	whole := heard.Digest() == m.Decided
	ended, _ := heard.Ended()
	takenBack := ended && heard.Get(decision.End).At < at && heard.Get(r.Used).Value == ""
	if r.heard = heard; whole {
		*r = Reopening{}
	}
	switch {
	case !takenBack:
		return heard
	case !whole:
		return b.cfg.Decisions
	}
	e.until, e.untold = 0, true
	return heard.WithEnd(max(at, e.at+1), false)
}

// endedByStart reports whether it was the node's own Reopening that ended a stretch. All that the node has signed
// then comes after that stretch, however late it hears of the end and whatever the clocks say.
func (w *lateWord) endedByStart(off offair.Stretch) bool {
	return w.reopenedAt != 0 && off.To >= w.reopenedAt && off.To <= w.startedAt+1
}
