package failover

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/decision"
)

// learnEndFor is how long an origin that has begun to act listens for an end or a reopening that it has missed.
// Peers that lost it ask again at least four times as often.
const learnEndFor = time.Minute

// ending lets an origin find out whether the broadcast was ended or reopened while it was away, when the other origin
// cannot tell it. Peers show it what other runs signed, and the latest statement holds if no decision is later.
// So an old end, on a disk or at a peer, is overruled by any peer that has seen the show go on since.
type ending struct {
	// The latest statement.
	ended bool
	at    unit.Instant
	// echo says that it is this origin's own, from its last run, and agreed with its decisions. It may then be as ignorant as they are.
	echo bool

	since uint32       // runs below this epoch have nothing to add
	own   []uint32     // the epochs in which this node has signed
	until unit.Instant // while it acts, it listens until then
	// untold says that the last decision was made here, and has not reached the other origin. No run can know better.
	untold bool
}

// agreed takes a beacon from an origin that has the same decisions. If that one acts, its word replaces all statements.
func (e *ending) agreed(now unit.Instant, m *wire.Beacon, ended bool) {
	if e.untold { // all that it has signed until now was without the last decision
		e.ended, e.at, e.untold = ended, max(e.at, now), false
	}
	if m.Duty == wire.Acting {
		e.ended, e.at, e.since, e.echo = ended, m.Time, m.Epoch, false
	}
}

// learnOfEnd takes the verified header of a peer's newest slice.
func (b *Broadcaster) learnOfEnd(now unit.Instant, h chunk.SliceHeader) {
	e, epoch := &b.ending, h.Pos.Epoch()
	if e.untold || h.Time <= e.at || epoch < e.since || slices.Contains(e.own, epoch) {
		return
	}
	// A higher run began while this one acted, and so knows less of the show.
	if b.origin != nil && (now >= e.until || b.duty() == wire.Acting && epoch > b.origin.Slicer.Epoch()) {
		return
	}
	e.ended, e.at = h.Marks&chunk.Ended != 0, h.Time
	if e.echo = epoch == chunk.EpochOf(b.cfg.Reserved) && e.ended == b.cfg.Ended; b.origin != nil {
		b.adopt(e.correct(b.cfg.Decisions))
	}
}

// correct returns the decisions with the latest statement, if that is later and says otherwise.
func (e *ending) correct(set decision.Set) decision.Set {
	if ended, asOf := set.Ended(); ended == e.ended || e.at <= asOf || e.echo {
		return set
	}
	return set.Merge(decision.Decision{Key: decision.EndShown, Value: decision.EndValue(e.ended), Basis: decision.Decided, At: e.at})
}

// weighEnd returns the merged decisions, with what this node knows of an end or a reopening that is new among them.
func (b *Broadcaster) weighEnd(now unit.Instant, merged decision.Set) decision.Set {
	if merged.Get(decision.End) == b.cfg.Decisions.Get(decision.End) {
		if ended, asOf := merged.Ended(); b.ending.untold && ended != b.cfg.Ended && b.cfg.Ended == (merged.Get(decision.End).Value != "") {
			return merged.Merge(merged.Next(max(now, asOf+1), decision.EndHeard, "")) // the other origin was shown what was signed without this decision
		}
		return merged
	}
	if b.origin != nil {
		merged = b.ending.correct(merged)
	}
	hasSigned := len(b.ending.own) > 0 || b.cfg.Reserved != 0
	awaited := merged.WasUntold(b.othersNumber() + chunk.Places) // the next epoch is like this origin's
	if ended, _ := merged.Ended(); ended != b.cfg.Ended && ended == (merged.Get(decision.End).Value != "") && (hasSigned || awaited) {
		merged = merged.Merge(merged.Next(now, decision.EndHeard, ""))
	}
	return merged
}

// SetEnded carries out the operator's decision to end the broadcast or to reopen it, here and at the other origin. It outranks all that peers show.
func (b *Broadcaster) SetEnded(local unit.Instant, ended bool) {
	e := &b.ending
	e.until, e.untold = 0, true
	clock := b.clockOfEnd()
	b.saveClockOfEnd(clock)
	now := b.wake(local)
	b.late.beforeEnd = b.othersProgress()
	b.adopt(b.withUntold(now, b.cfg.Decisions.WithEndOn(clock, max(now, e.at+1), ended)))
}

// recallUntold finds at a start an end of this origin's that the other has never heard of. What that one has signed since shows no reopening.
func (b *Broadcaster) recallUntold() {
	set := b.cfg.Decisions
	if end := set.Get(decision.End).At; set.WasUntold(b.othersNumber()) && set.Get(decision.EndHeard).At < end {
		b.ending.untold, b.late.untoldEnd = true, end
	}
}

// EndUntold reports whether the last end or reopening was made here, and the other origin has not confirmed it.
func (b *Broadcaster) EndUntold() bool { return b.ending.untold }

// reopenKnownEnd carries out BroadcasterConfig.Reopen.
func (b *Broadcaster) reopenKnownEnd(now unit.Instant) {
	b.ending.until, b.ending.untold = 0, true
	b.adopt(b.cfg.Decisions.WithoutKnownEnd(now))
}

// followEnd has the node, which acts, end the broadcast or reopen it.
func (b *Broadcaster) followEnd(now unit.Instant) {
	s := b.origin.Slicer
	switch {
	case b.cfg.Ended == s.Ended():
	case b.cfg.Ended:
		b.Feed.releaseHeld(now) // the other origin will no longer take over to replace it
		s.End(now)
	default:
		s.Reopen()
	}
	s.SetOffAir(now, b.offAir())
}
