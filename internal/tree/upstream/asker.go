package upstream

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/census"
	"umbra/internal/tuning"
)

// maxOpenQuestions is how many unanswered questions an answer is still accepted for.
const maxOpenQuestions = 4

// asker asks the origin for a place and for the time.
type asker struct {
	u    *Upstream
	born unit.Instant

	due       unit.Instant // of the next question; zero if none is wanted
	notBefore unit.Instant
	backoff   unit.Backoff
	clockAt   unit.Instant // when the clock should next be set
	// The rescue that began at rescueOf may next ask at rescueAt.
	rescueOf, rescueAt unit.Instant

	open      []question
	firstOpen unit.Instant // when the oldest of a series of unanswered questions left
	target    int          // index of the origin's address in use

	doubtsAddress bool // a peer has reported an address that the origin has not
	witness       *chunk.Proof
	expectedSlots int // the least that the measurement under way will give

	// From the last answer.
	answered, queued bool
	mayUseScarce     bool
	rtt, wait        time.Duration
	ticket           wire.Ticket
	partners         []wire.Offer // to measure against while there is no parent
}

type question struct {
	nonce  uint64
	at     unit.Instant
	target int
}

func (a *asker) originAddr() netip.AddrPort {
	origins := a.u.node.Conns.Origins
	if len(origins) == 0 {
		return netip.AddrPort{}
	}
	return origins[a.target%len(origins)]
}

// tryNextAddress moves on to the origin's next address. A ticket is good only for the host that the
// origin saw, so a queued joiner stays in one address family until that has been silent for LastRetry.
func (a *asker) tryNextAddress(now unit.Instant) {
	is4, stay := a.originAddr().Addr().Is4(), a.queued && now.Sub(a.firstOpen) < tuning.LastRetry
	a.target++
	for stay && a.originAddr().Addr().Is4() != is4 {
		a.target++
	}
}

// askSoon asks as soon as the origin's last answer allows.
func (a *asker) askSoon(now unit.Instant) {
	if a.due == 0 {
		a.due = max(now, a.notBefore)
	}
}

// askForRescue asks for candidates, less often as the rescue goes on. When the origin fails, everyone
// runs out of slices at once, so viewers whose parent is alive spread their questions by the size of the audience.
func (a *asker) askForRescue(now, began unit.Instant, cutOff bool) {
	pause := min(now.Sub(began)/tuning.WaitPerRetry, tuning.OrphanRetry)
	if !cutOff {
		pause = tuning.OrphanRetry + a.crowdDelay()
		if a.u.standby.link == nil && len(a.u.parent.fallbacks.All()) == 0 {
			pause = min(pause, tuning.LastRetry) // a parent that names nobody else may also be lying about the audience
		}
	}
	switch {
	case a.rescueOf != began && !cutOff:
		a.rescueAt = now.Add(pause / 2)
	case a.rescueOf != began || now >= a.rescueAt:
		a.rescueAt = now.Add(pause)
		a.askSoon(now)
	}
	a.rescueOf = began
}

// crowdDelay returns a random delay that spreads a question which the whole audience has.
func (a *asker) crowdDelay() time.Duration {
	n := a.u.node
	return time.Duration(n.Rand.Float64() * float64(n.Position.Audience) / tuning.CrowdRate * float64(time.Second))
}

// newRun runs when the stream starts to come from a new run of the origin, whose clock may differ from the last one's.
func (a *asker) newRun(now unit.Instant) {
	if !a.clockAgrees() {
		a.clockAt = min(a.clockAt, now.Add(a.crowdDelay()))
		// The origin is back, so the questions that it missed are no reason to wait longer.
		a.due, a.firstOpen = min(a.due, max(a.clockAt, now)), 0
	}
}

// clockAgrees reports whether the clock was set by the run whose slices are coming.
func (a *asker) clockAgrees() bool {
	tip := a.u.node.Store.Tip()
	return tip != nil && tip.Run == a.u.player.Clock.Run
}

// checkAddress asks the origin for this node's address, after a peer has reported a new one.
func (a *asker) checkAddress(now unit.Instant) {
	a.doubtsAddress = true
	a.clockAt = min(a.clockAt, max(now, a.notBefore.Add(tuning.CheckAddressEvery)))
}

// expectSlots lets a joiner leave the queue on a rough upload figure, while the exact one is being taken.
func (a *asker) expectSlots(now unit.Instant, slots int) {
	if a.queued && a.expectedSlots == 0 && slots > 0 {
		a.expectedSlots, a.due = slots, now
	}
}

// slotsKnown makes a queued joiner that brings room ask at once, because it need not wait its turn.
func (a *asker) slotsKnown(now unit.Instant) {
	if asked := a.expectedSlots > 0 && len(a.open) > 0; a.queued && a.u.node.SafeSlots() > 0 && !asked {
		a.due = now
	}
	a.expectedSlots = 0
}

// purpose returns why the node would ask now, and whether it has a reason at all.
func (a *asker) purpose(now unit.Instant) (wire.Purpose, bool) {
	switch f := &a.u.finder; {
	case f.active && f.intent == wire.Join:
		return wire.ToJoin, true
	case f.rescuing() || f.active && f.urgent:
		return wire.ToReattach, true
	}
	return wire.ToSetClock, now >= a.clockAt || a.u.player.Clock.Now(now) == 0
}

func (a *asker) advance(now unit.Instant) unit.Instant {
	if a.due == 0 {
		return unit.Never
	}
	if now < a.due {
		return a.due
	}
	n := a.u.node
	purpose, wanted := a.purpose(now)
	if !wanted || len(n.Conns.Origins) == 0 {
		a.due, a.backoff, a.firstOpen, a.notBefore = 0, 0, 0, now.Add(tuning.FirstRetry)
		return unit.Never
	}
	if a.firstOpen == 0 {
		a.firstOpen = now
	} else {
		a.tryNextAddress(now)
	}
	m := a.question(now, purpose)
	a.due = now.Add(tuning.FirstRetry/2 + a.backoff.Next(n.Rand, tuning.FirstRetry, a.longestRetry(now)))
	a.u.counter.addTo(now, m)
	a.open = bounded.Push(a.open, question{m.Nonce, now, a.target}, maxOpenQuestions)
	n.Counters.Asks++
	n.Conns.SendPlain(now, a.originAddr(), m)
	if a.queued && n.Bulletins.Newest.Ended { // the origin may well have been switched off
		a.due = max(a.due, now.Add(unit.Jitter(n.Rand, tuning.EndedRetry)))
	}
	return a.due
}

func (a *asker) question(now unit.Instant, purpose wire.Purpose) *wire.Ask {
	u, n := a.u, a.u.node
	m := &wire.Ask{
		Version: wire.Version, Nonce: n.Rand.Uint64(), Purpose: purpose, Ticket: a.ticket, Newest: a.witness,
		Slots: uint16(u.claim.reported(n.Allowed(max(a.expectedSlots, n.SafeSlots())))),
	}
	self := n.Conns.NAT.Self()
	// A peer that was admitted but has never connected to anyone may be behind a symmetric NAT, so it mostly asks for open relays.
	if u.claim.roundTrips == 0 && a.answered && !a.queued && n.Rand.IntN(tuning.OwnReachOneIn) > 0 {
		self = nat.AtWorst(self)
	}
	m.Reach, m.Other, m.Line = self.Reach, self.Other, n.Line
	m.CutOff = purpose == wire.ToReattach && u.finder.losingChunks(now)
	if newest := n.Store.Newest(); newest != nil && newest.Seq >= u.player.Played {
		m.Newest = new(newest.Proof())
	}
	return m
}

// longestRetry is short for the origin's own children, because all others wait for them after it
// restarts. It is long for a large crowd, and for one that has long gone unanswered.
func (a *asker) longestRetry(now unit.Instant) time.Duration {
	position := &a.u.node.Position
	if position.Depth() == 1 {
		return tuning.FirstRetry
	}
	return min(max(census.CrowdPause(position.Audience), now.Sub(a.firstOpen)/tuning.WaitPerRetry), tuning.LastRetry)
}

func (a *asker) onWelcome(now unit.Instant, m *wire.Welcome) {
	u, n := a.u, a.u.node
	i := slices.IndexFunc(a.open, func(q question) bool { return q.nonce == m.Nonce })
	if i < 0 || u.verifier.Statement(wire.WelcomeDomain, m.Signed(), m.Sig) != nil {
		return
	}
	q := a.open[i]
	// An answer that took too long says nothing of the time, and its offers are stale.
	if !u.player.Clock.Set(now, q.at, m.Time, m.Run) {
		return
	}
	a.open, a.due, a.backoff, a.firstOpen, a.target = slices.Delete(a.open, 0, i+1), 0, 0, 0, q.target
	a.answered, a.queued, a.mayUseScarce = true, m.Verdict == wire.Queued, m.MayUseScarce
	a.rtt, a.wait, a.ticket, a.partners = now.Sub(q.at), m.Wait, m.Ticket, m.Offers
	a.notBefore, a.clockAt = now.Add(max(m.Retry, 2*a.rtt)), now.Add(unit.Jitter(n.Rand, tuning.ClockEvery))
	u.counter.onWelcome(m)
	u.sharing.onWelcome(m)
	n.Rate, n.Conns.OriginID = m.Rate, m.Origin
	if n.Bulletins.Answered(&m.Bulletin) {
		u.followBulletin()
	}
	if n.Conns.NAT.SeenByOrigin(now, m.Observed, a.originAddr().Addr()) || a.doubtsAddress {
		a.doubtsAddress = false
		u.dualStack.askAgain()
	}
	if u.monitor.flowing(now) && !a.clockAgrees() {
		a.target++ // another run is feeding the tree, and may answer at another of the link's addresses
	}
	switch m.Verdict {
	case wire.Admitted:
		u.finder.takeOffers(m.Offers)
	case wire.Queued:
		u.player.Waiting = playout.Queued
		u.assistant.keep(now)
	default:
		u.player.Waiting = playout.Refused
	}
}

// round marks a joiner that has waited long as queued, and keeps the clock set.
func (a *asker) round(now unit.Instant) {
	player := a.u.player
	if player.Waiting == playout.Joining && now.Sub(a.born) > tuning.QueuedAfter {
		player.Waiting = playout.Queued
	}
	// A new run that seems late may only be on a clock that was set back.
	if a.clockAt != 0 && !a.clockAgrees() && a.u.node.Store.Head() != 0 && player.Lateness(now) > playout.MaxLag/2 {
		a.clockAt = min(a.clockAt, now.Add(a.crowdDelay()/4))
	}
	if a.answered && now >= a.clockAt {
		a.askSoon(now)
	}
}
