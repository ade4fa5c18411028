package failover

import (
	"cmp"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/decision"
)

// This file has how a Broadcaster keeps the operator's decisions, and exchanges them with the other origin.

// Decisions returns all that the node knows.
func (b *Broadcaster) Decisions() decision.Set { return b.cfg.Decisions }

// Decide merges decisions that were made here, and tells the other origin.
func (b *Broadcaster) Decide(decisions ...decision.Decision) {
	b.adopt(b.cfg.Decisions.Merge(decisions...))
}

// Learn merges decisions that another run has made, which keepers or viewers have brought.
func (b *Broadcaster) Learn(local unit.Instant, decisions ...decision.Decision) {
	b.learn(b.wake(local), b.cfg.Decisions.Merge(decisions...))
}

func (b *Broadcaster) learn(now unit.Instant, merged decision.Set) {
	if merged.Digest() == b.cfg.Decisions.Digest() {
		return
	}
	before := b.refused()
	merged = b.withOwnReopening(now, merged)
	merged = b.withHeard(now, b.weighEnd(now, merged)).KeepingEndOf(b.cfg.Decisions, now)
	news := b.newlyOffAir(merged)
	merged, placed := b.nameMissed(now, b.awaitClocks(now, merged, news))
	b.adopt(merged)
	b.tellArchive(news, placed)
	if refused := b.refused(); b.origin != nil && refused != nil && (before == nil || *before != *refused) {
		b.relay.Node().Store.Withhold(*refused, now)
		b.origin.RenewBulletin(now)
	}
}

// recallOffAir repeats at a start the times off air that an earlier process may have heard of late. Chunks of them may still be on its disk.
func (b *Broadcaster) recallOffAir() {
	if !b.mayHavePartner() && len(b.cfg.Decisions.Missed()) == 0 {
		return
	}
	stretches := b.cfg.Decisions.OffAir()
	if len(stretches) > 0 && stretches[0].To == unit.Never {
		_, stretches[0].To = b.cfg.Decisions.Ended() // nothing was signed once both origins had heard
	}
	b.tellArchive(stretches, stretches)
}

// adopt carries out a new set of decisions.
func (b *Broadcaster) adopt(set decision.Set) {
	if set.Digest() == b.cfg.Decisions.Digest() {
		return
	}
	b.cfg.Decisions, b.partner.nextPage = set, 0
	b.followDecisions()
	b.partner.hurry()
	if b.cfg.OnDecisions != nil {
		b.cfg.OnDecisions(set)
	}
}

// followDecisions applies those that the tree acts on. Viewers learn of them from the next slice.
func (b *Broadcaster) followDecisions() {
	b.cfg.Rate = cmp.Or(b.cfg.Decisions.Rate(), b.cfg.Rate)
	b.cfg.Ended, _ = b.cfg.Decisions.Ended()
	b.noteStretches()
	b.record.KnownEnd = b.cfg.Decisions.Get(decision.End).At
	if o := b.origin; o != nil {
		b.relay.Node().Rate = b.cfg.Rate
		o.Slicer.SetRate(b.cfg.Rate)
		b.followEnd(b.clock.last)
	}
}

func (b *Broadcaster) ended() bool { return b.cfg.Ended }

// takeDecisions takes those in the other origin's beacon. Each has a version, so the beacon may be a replay.
func (b *Broadcaster) takeDecisions(now unit.Instant, m *wire.Beacon) {
	merged := b.cfg.Decisions.Merge(decision.ReadPage(m.Decisions)...)
	b.learn(now, b.weighReopening(merged, m))
}

// mergeDecisions is takeDecisions for a beacon that is no replay, and so shows whether the two origins agree.
func (b *Broadcaster) mergeDecisions(now unit.Instant, m *wire.Beacon) {
	before := b.cfg.Decisions
	b.takeDecisions(now, m)
	b.noteConflicts(now, before)
	if b.partner.agrees() {
		b.partner.agreedAt = m.Time
		b.ending.agreed(now, m, b.cfg.Ended)
		b.confirm(now)
	}
}

// Untold reports whether the other origin answers, and has yet to confirm that it has this one's decisions.
func (b *Broadcaster) Untold(local unit.Instant) bool {
	return b.partner.present(b.wake(local)) && !b.partner.agrees()
}

// DecisionsKnownUntil returns the time up to which the node is sure to have all of the operator's decisions.
func (b *Broadcaster) DecisionsKnownUntil() unit.Instant {
	if !b.partner.paired() && (len(b.cfg.Origins) < 2 || !b.cfg.Restarted) {
		return unit.Never
	}
	return b.partner.agreedAt
}
