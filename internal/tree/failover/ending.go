package failover

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/decision"
	"umbra/internal/tuning"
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
	epoch uint32
	// echo says that it is this origin's own, from its last run, and agreed with its decisions. It may then be as ignorant as they are.
	echo bool
	// shown equals at if the statement is a peer's slice.
	shown unit.Instant
	// endedBy is the latest version that the end in any peer's slice can have. concludedAt dates the last EndShown that was made of those.
	endedBy, concludedAt unit.Instant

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
		e.ended, e.at, e.epoch, e.since, e.echo = ended, m.Time, m.Epoch, m.Epoch, false
	}
}

// learnOfEnd takes the verified header of a peer's newest slice.
func (b *Broadcaster) learnOfEnd(now unit.Instant, h chunk.SliceHeader) {
	e, epoch := &b.ending, h.Pos.Epoch()
	if e.untold || epoch < e.since || slices.Contains(e.own, epoch) || b.cfg.Decisions.Unheard(chunk.Number(epoch, 0)) {
		return
	}
	// A higher run began while this one acted, and so knows less of the show.
	if b.origin != nil && (now >= e.until || b.duty() == wire.Acting && epoch > b.origin.Slicer.Epoch()) {
		return
	}
	if h.Marks&chunk.Ended != 0 {
		e.endedBy = max(e.endedBy, h.EndedBy())
	}
	if h.Time <= e.at {
		return
	}
	e.ended, e.at, e.epoch, e.shown = h.Marks&chunk.Ended != 0, h.Time, epoch, h.Time
	if e.echo = epoch == chunk.EpochOf(b.cfg.Reserved) && e.ended == b.cfg.Ended; b.origin != nil {
		b.adopt(e.correct(b.cfg.Decisions))
	}
}

// correct returns the decisions with the latest statement, if that is later and says otherwise.
// An origin that never heard of an end cannot have reopened the broadcast, whatever it has signed.
func (e *ending) correct(set decision.Set) decision.Set {
	ended, asOf := set.Ended()
	// An origin that missed a reopening goes on signing the end before it, however late.
	end := set.Get(decision.End)
	outdated := e.ended && e.shown == e.at && end.Value == "" && end.At > e.endedBy
	switch {
	case outdated && ended && asOf == e.concludedAt:
		return set.Merge(set.Next(e.at+1, decision.EndHeard, ""))
	case outdated || ended == e.ended || e.at <= asOf || e.echo || set.Unheard(chunk.Number(e.epoch, 0)):
		return set
	case e.shown == e.at:
		e.concludedAt = e.at
	}
	return set.Merge(decision.Decision{Key: decision.EndShown, Value: decision.EndValue(e.ended), Basis: decision.Decided, At: e.at})
}

// weighEnd returns the merged decisions, with what this node knows of an end or a reopening that is new among them.
func (b *Broadcaster) weighEnd(now unit.Instant, merged decision.Set) decision.Set {
	if merged.Get(decision.End) == b.cfg.Decisions.Get(decision.End) {
		if ended, asOf := merged.Ended(); b.EndUntold() && ended != b.cfg.Ended && b.cfg.Ended == (merged.Get(decision.End).Value != "") {
			return merged.Merge(merged.Next(max(now, asOf+1), decision.EndHeard, "")) // the other origin was shown what was signed without this decision
		}
		return merged
	}
	if b.origin != nil {
		merged = b.ending.correct(merged)
	}
	hasSigned := len(b.ending.own) > 0 || b.cfg.Reserved != 0
	if ended, _ := merged.Ended(); ended == b.cfg.Ended || ended != (merged.Get(decision.End).Value != "") || !hasSigned {
		return merged
	}
	if merged.Unheard(b.othersNumber()) { // this origin made the end, and has forgotten it
		return b.withHeardAlone(now, merged)
	}
	return merged.Merge(merged.Next(now, decision.EndHeard, ""))
}

// ownNumber returns one that is like this origin's. The two take turns at the epochs.
func (b *Broadcaster) ownNumber() uint64 { return b.othersNumber() + chunk.Places }

// withHeardAlone adds to a set that the other origin has yet to hear of the end.
func (b *Broadcaster) withHeardAlone(at unit.Instant, set decision.Set) decision.Set {
	return set.Merge(set.Next(at, decision.EndHeard, decision.HeardOnlyBy(b.ownNumber())))
}

// withHeard adds to a set that this origin has heard of the end, if the set says that it has not.
func (b *Broadcaster) withHeard(now unit.Instant, set decision.Set) decision.Set {
	if !set.Unheard(b.ownNumber()) {
		return set
	}
	_, asOf := set.Ended()
	return set.Merge(set.Next(max(now, asOf+1, b.ending.at), decision.EndHeard, ""))
}

// SetEnded carries out the operator's decision to end the broadcast or to reopen it, here and at the other origin. It outranks all that peers show.
func (b *Broadcaster) SetEnded(local unit.Instant, ended bool) { b.setEnded(local, local, ended) }

// setEnded is SetEnded for a decision that was made at an earlier time of the machine. It keeps that date, and gets a version of the present.
func (b *Broadcaster) setEnded(local, madeAt unit.Instant, ended bool) {
	e := &b.ending
	e.until, e.untold = 0, true
	clock, ahead := b.clockOfEnd()
	b.saveClockOfEnd(clock)
	now := b.wake(local)
	set := b.cfg.Decisions
	if set.Unheard(b.othersNumber()) { // the other origin may be cut off, though it has not been missed yet
		set = b.withUntoldReport(now, set)
	}
	b.late.beforeEnd = b.othersProgress()
	set = set.WithEndAbove(decision.Date{Clock: clock, At: now.Add(ahead - local.Sub(madeAt)), Assumed: !b.hasMet(clock)}, max(e.at, now.Add(ahead)-1), ended)
	if ended && b.mayHavePartner() {
		set = b.withHeardAlone(set.Get(decision.End).At, set)
	}
	b.unconfirmed = unconfirmed{b.unconfirmed.made.Merge(set.Get(decision.End)), madeAt}
	b.adopt(b.withUntold(now, set))
}

// EndUntold reports whether the last end or reopening was made here, and the other origin has not confirmed it.
func (b *Broadcaster) EndUntold() bool {
	return b.ending.untold || b.cfg.Decisions.Unheard(b.othersNumber())
}

// ExpectsPartner reports whether another origin may be running. An operator who gives a backup up takes its address out of the link.
func (b *Broadcaster) ExpectsPartner() bool {
	return b.partner.paired() || b.cfg.Decisions.Get(decision.Backup).Value != "" && len(b.cfg.Origins) > 1
}

// endUnsure reports whether the other origin may have the show on air: it is silent, or has had time to confirm the end and has not.
func (b *Broadcaster) endUnsure(now unit.Instant) bool {
	overdue := b.EndUntold() && now.Sub(b.Date(b.unconfirmed.endMadeAt)) > unheardAfter
	return b.ExpectsPartner() && (overdue || !b.partner.present(now))
}

// apart reports whether the other origin has been silent for long enough to have ended the show unheard.
func (b *Broadcaster) apart(now unit.Instant) bool {
	return b.ExpectsPartner() && (b.partner.heardAt == 0 || now.Sub(b.partner.heardAt) > tuning.ApartAfter)
}

// reopenKnownEnd carries out BroadcasterConfig.Reopen.
func (b *Broadcaster) reopenKnownEnd(now unit.Instant) {
	b.ending.until, b.ending.untold = 0, true
	b.adopt(b.cfg.Decisions.WithoutKnownEnd(now))
}

// followEnd has the node, which acts, end the broadcast or reopen it.
func (b *Broadcaster) followEnd(now unit.Instant) {
	s := b.origin.Slicer
	s.EndVersion = b.cfg.Decisions.EndedBy()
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
