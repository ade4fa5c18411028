package failover

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// This file has how two origins find out which of them serves the audience. That one acts, whatever its rank.

// contacts are the peers that were heard lately, up to maxWitnesses of them.
type contacts []contact

type contact struct {
	addr netip.AddrPort
	at   unit.Instant
}

func (cs *contacts) note(now unit.Instant, addr netip.AddrPort) {
	*cs = bounded.Push(slices.DeleteFunc(*cs, func(c contact) bool { return c.addr == addr }), contact{addr, now}, maxWitnesses)
}

// within counts those that were heard in the last d.
func (cs contacts) within(now unit.Instant, d time.Duration) (count int) {
	for _, c := range cs {
		if now.Sub(c.at) <= d {
			count++
		}
	}
	return count
}

// service is what an origin knows of who can reach it. The other origin does not count.
type service struct {
	askers  contacts // they asked it for a place, or told it of a stall
	callers contacts // they have called it, and got its answer
	cookie  uint64   // which callers send back
	// lendUntil is how long it takes children while it stands by, because a viewer was in need.
	lendUntil unit.Instant

	// rival is an epoch above the one in which this node acts, or zero. The node has known of it since rivalAt.
	rival   uint32
	rivalAt unit.Instant
	// holds says that this node serves the audience and the rival does not.
	holds bool
	// awaitsLeap says that the rival's counts for gateways are still below this run's.
	awaitsLeap bool
}

// fed counts the children that were heard lately.
func (b *Broadcaster) fed(now unit.Instant) (count int) {
	for _, ch := range b.relay.Down().Children.Progress() {
		if ch.Peer != b.partner.last.From && now.Sub(ch.HeardAt) <= tuning.WitnessFor {
			count++
		}
	}
	return count
}

// reached counts the peers that have lately shown that they reach this node.
func (b *Broadcaster) reached(now unit.Instant) int {
	s := &b.service
	return b.fed(now) + s.askers.within(now, tuning.WitnessFor) + s.callers.within(now, tuning.CallLasts)
}

// hearAsker notes a peer that wants something of this node.
func (b *Broadcaster) hearAsker(now unit.Instant, from netip.AddrPort, inNeed bool) {
	if !b.partner.paired() || from == b.partner.addr {
		return
	}
	if b.service.askers.note(now, from); inNeed {
		b.service.lendUntil = now.Add(tuning.LendFor)
	}
}

// onCall answers a viewer's call, and counts the viewer once it has shown that it got the answer.
func (b *Broadcaster) onCall(now unit.Instant, from netip.AddrPort, m *wire.Call) {
	switch s := &b.service; {
	case !b.partner.paired():
	case m.Cookie == s.cookie && !b.partner.present(now):
		b.sendEndBy(now, from)
	case m.Cookie == s.cookie && (b.origin == nil || b.partner.last.Duty == wire.StandingBy): // a rival's viewers are not this run's audience
		s.callers.note(now, from)
	case m.Cookie == 0 && mayCheck(now, &b.partner.checks):
		b.relay.Node().Conns.SendPlain(now, from, &wire.Call{Nonce: m.Nonce, Cookie: s.cookie})
	}
}

// setSlots decides how many children a node that stands by takes. The stronger origin relays like any viewer, since its
// children stay when it takes the show back. The weaker one keeps its slots free for a takeover, and lends them only to viewers in need.
// Otherwise it feeds the children that it has, which climb to the acting origin's free slots in time.
func (b *Broadcaster) setSlots(now unit.Instant) {
	stronger := b.partner.heardAt != 0 && b.cfg.Upload > b.partner.last.Upload
	if stronger || now < b.service.lendUntil {
		b.limits = local.ViewerLimits
		b.limits.Reserve = tuning.OriginReserve
	} else {
		b.limits = local.LeafLimits
		b.limits.MinSlots = b.relay.Down().Children.Staying()
	}
	b.limits.Lends = !stronger
}

// favourPartner lets the stronger origin have the stream from this one, whose children can then move to it.
func (b *Broadcaster) favourPartner() {
	if other := &b.partner.last; other.Upload > b.cfg.Upload {
		b.relay.Node().Favoured = other.From
	}
}

// keepRoom holds a permit back from joiners for each viewer that the other origin feeds, but for no more than this one could feed itself.
// Otherwise the audience would grow to need both origins' uploads, and the loss of either would leave viewers without a place.
func (b *Broadcaster) keepRoom(now unit.Instant) {
	permits := 0
	if b.partner.present(now) {
		permits = min(int(b.partner.last.Children), b.relay.Node().MostFed())
	}
	b.origin.Withhold(permits)
}

// callDepth returns how far down the tree viewers should call both origins. The ones at the top do before a
// hand-back. If the other origin is the only one there, those below it show whether they can reach this one.
// While the origins do not hear each other, callers carry word of an end between them.
func (b *Broadcaster) callDepth(now unit.Instant) uint8 {
	switch p := &b.partner; {
	case !p.present(now):
		return 1
	case p.last.Duty != wire.StandingBy:
	case b.fed(now) == 0:
		return 2
	case p.last.Upload > b.cfg.Upload && p.last.Silence < tuning.SourceLostAfter:
		return 1
	}
	return 0
}

// noteEpoch takes signed word that a run has reached an epoch. A node that is outranked by it stands by
// at once if it has neither an audience nor a source. Otherwise it first hears how well that run serves.
func (b *Broadcaster) noteEpoch(now unit.Instant, epoch uint32) {
	outranked := b.origin != nil && epoch > b.origin.Slicer.Epoch() && !b.relay.Node().Quitting
	switch b.evidence.noteEpoch(epoch); {
	case !outranked:
	case b.duty() == wire.Listening || !b.partner.paired() || b.fed(now) == 0 && !b.hasSteadySource(now):
		b.standBy(now)
	case epoch > b.service.rival:
		b.service.rival, b.service.rivalAt, b.service.holds = epoch, now, false
	}
}

// hasSteadySource is false just after a line has come back, when the encoder may only be sending what it had queued.
func (b *Broadcaster) hasSteadySource(now unit.Instant) bool {
	return b.Feed.steadyFor(now) > tuning.SourceLostAfter
}

// meetRival takes a beacon from an origin that acts. A run with no source or no audience does not displace one that has both.
// Nor does one that began without a word from this origin, unless it has the larger audience.
func (b *Broadcaster) meetRival(now unit.Instant, m *wire.Beacon) {
	if b.noteEpoch(now, m.Epoch); b.origin == nil || m.Epoch != b.service.rival {
		return
	}
	fed, source, theirSource := b.fed(now), b.hasSteadySource(now), m.Steady
	theirAudience := m.Reached > 0 && (m.TookOver || int(m.Reached) > fed)
	if source != theirSource {
		b.service.holds = source
	} else {
		b.service.holds = !theirAudience
	}
	// A rival that took this run's audience and has no source would only give it back, and may never get the seconds between.
	stranded := source && !theirSource && m.TookOver && m.Run == b.clock.run
	// Gateways on this side lose nothing if the rival has leapt above this run's counts before they move.
	b.service.awaitsLeap = fed > 0 && source && m.Counts.Sequence != 0 && !m.Counts.Clears(b.cfg.Counter.Counts())
	if !b.service.holds && !b.service.awaitsLeap || fed == 0 && !stranded {
		b.standBy(now)
	}
}

// settleRivalry outranks a rival that does not serve, when a hand-back would. It gives way to one that has sent no beacon in time.
func (b *Broadcaster) settleRivalry(now unit.Instant) {
	switch s := &b.service; {
	case s.rival == 0:
	case s.rival < b.origin.Slicer.Epoch():
		s.rival = 0
	case s.holds:
		// The rival's viewers must get nothing that this run made after an end that it has yet to hear of.
		if b.partner.agrees() && now.Sub(b.releasedAt) >= tuning.HandBackDrain {
			b.origin.Slicer.GoOnAbove(now, b.highestEpoch(), b.owed(now))
		}
	case s.awaitsLeap && now.Sub(s.rivalAt) < tuning.PartnerLostAfter:
	case now.Sub(s.rivalAt) > tuning.SecondThought:
		b.standBy(now)
	}
}

// owed returns the chunks to sign again: the open one, and those that the rival's viewers lack and can still play in time. They never
// return to an earlier epoch. This node's own viewers are sent them too, so if those are more, it does so only for a short hole.
func (b *Broadcaster) owed(now unit.Instant) []*slicer.Take {
	m, takes := &b.partner.last, b.Feed.buffer.Takes()
	since := b.partner.stoodAt.Add(-tuning.LateAtTakeover)
	lacked := slices.DeleteFunc(slices.Clone(takes), func(t *slicer.Take) bool {
		shown := chunk.EpochOf(m.Seq) == m.Epoch && t.Made.Sub(m.Began) < time.Second/2
		return t.Whole && (shown || !t.FreshSince(now, since))
	})
	open := slices.DeleteFunc(takes, func(t *slicer.Take) bool { return t.Whole })
	if m.Reached == 0 || m.Run != b.clock.run || len(lacked)-len(open) > tuning.ReliefChunks && int(m.Reached) < b.fed(now) {
		return open
	}
	return lacked
}

// unreached reports whether viewers reach this node, which stands by, and not the origin that acts. A viewer
// that is stalled tells both, so those that are only short of a place count for that origin as much as against it.
func (e *evidence) unreached(now unit.Instant) bool {
	other := &e.other.last
	outnumbered := func(after unit.Instant) bool {
		stalled, all := e.confirming(now, after, false)
		all += e.callers.within(now, min(now.Sub(after), tuning.WitnessFor))
		return stalled > 2*int(other.Reached) || all > 0 && other.Reached == 0
	}
	switch {
	case e.feed.steadyFor(now) == 0 && other.Silence < tuning.SourceLostAfter:
		e.suspectedAt = 0
	case e.suspectedAt == 0 && outnumbered(e.other.dutyAt):
		e.suspectedAt = now
	case other.Reached > 0 && !outnumbered(0):
		e.suspectedAt = 0
	}
	return e.suspectedAt != 0 && outnumbered(e.suspectedAt.Add(tuning.SecondThought))
}

// Witness tells a node that stands by of a keeper or a station that has turned to it. Such a peer may be in no tree.
func (b *Broadcaster) Witness(local unit.Instant, from netip.AddrPort) {
	if now := b.wake(local); b.viewer != nil {
		b.evidence.hear(witness{addr: from, at: now, ofArchive: true})
	}
}

// WitnessOfSmall is Witness for a viewer of the small picture. It counts only after a long silence, since the origins compare their service by the full picture alone.
func (b *Broadcaster) WitnessOfSmall(local unit.Instant, from netip.AddrPort, m *wire.Ask) {
	if b.viewer == nil || !m.IsFor(b.cfg.Broadcast) {
		return
	}
	now := b.wake(local)
	if now.Sub(b.evidence.silentSince()) >= tuning.LoneWitnessAfter {
		b.Witness(local, from)
	}
}

// firstLacked returns the first chunk that no witness has, if that is before the given one.
func (e *evidence) firstLacked(signed uint64) uint64 {
	var lacks uint64
	for _, w := range e.witnesses {
		lacks = max(lacks, w.lacks)
	}
	if chunk.EpochOf(lacks) != e.epoch {
		return signed
	}
	return min(lacks, signed)
}
