package failover

import (
	"cmp"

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

// A ReopeningStart is the time from a Reopening to the start of the process that had it. The zero value is none.
type ReopeningStart struct {
	From unit.Instant `json:"from"`
	To   unit.Instant `json:"to"`
}

// lastReopeningStart returns that of a process which starts now, or else that of an earlier one.
func lastReopeningStart(now unit.Instant, cfg BroadcasterConfig) (last ReopeningStart) {
	if cfg.Reopening.At != 0 {
		return ReopeningStart{cfg.Reopening.At, now + 1}
	}
	for _, c := range cfg.SignedClocks {
		last = cmp.Or(c.After, last)
	}
	return last
}

// ended reports whether it was this start that ended a stretch. All that was signed since then
// comes after that stretch, however late the node hears of the end and whatever the clocks say.
func (s ReopeningStart) ended(off offair.Stretch) bool {
	return s.From != 0 && off.To >= s.From && off.To <= s.To
}
