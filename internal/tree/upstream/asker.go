package upstream

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/census"
	"umbra/internal/tuning"
)

// Bounds on the unanswered questions that an answer is still accepted for, and on the entry peers that a viewer remembers.
const (
	maxOpenQuestions = 12
	maxEntries       = wire.MaxEntries
)

// maxOpenAtDesk takes the place of maxOpenQuestions at an entry peer, which may ask others for permits hundreds of times a second.
const maxOpenAtDesk = 256

// asker asks for a place. It asks entry peers one after another, and the origin at a pace of its own, so no entry peer can hold it up for long.
type asker struct {
	u       *Upstream
	born    unit.Instant
	process uint8 // see wire.Ask; it is taken from the first nonce

	origin, entry turn
	entries       []netip.AddrPort // the next to ask first
	repeated      netip.AddrPort   // the last one that was given a second chance
	entryIsNext   bool             // the first of them comes before the viewer's own servers
	askingSince   unit.Instant     // zero while no question is wanted
	serverTurn    int
	unanswered    int // questions to either, since one last answered
	referrals     int // followed since the last question was wanted
	// The rescue that began at rescueOf may next ask at rescueAt.
	rescueOf, rescueAt unit.Instant
	urgent             bool

	open          []question
	firstOpen     unit.Instant   // when the oldest of a series of unanswered questions to the origin left
	referredBy    netip.AddrPort // the origin that last named entry peers and no place
	referredTimes uint           // in a row
	answeredFrom  netip.AddrPort // the origin that last answered, at answeredAt
	answeredAt    unit.Instant
	target        int // index of the origin's address in use

	observer      netip.AddrPort // the peer that last told the node its address
	checkedAt     unit.Instant   // when the node last doubted that address
	compared      bool           // a second peer has told it too
	witness       *chunk.Proof   // what an earlier process saved
	overruled     *chunk.Proof   // an end that an origin has seen, and answered that the broadcast is open
	end           heardEnd
	failed        []identity.Tag // relays whose permits did not work
	expectedSlots int            // the least that the measurement under way will give
	brought       bool           // its last question for a place said that it brings room
	wasOpen       bool           // and that anyone can reach it

	toldOfSmall bool           // an answer has said that there is a small picture
	smallAt     netip.AddrPort // the last entry peer that said that it is in that picture's tree
	guesses     bool           // the viewer has given the full picture up, and none of its entry peers is known to be in this tree
	hurried     bool           // the next question is for open relays
	hurriedOnce bool           // no later one will be
	spread      bool           // the question to the origin has been put off once

	// From the last answer.
	answered, queued bool
	rtt, wait        time.Duration
	ticket           wire.Ticket
	introducers      []netip.AddrPort // open peers that a server has named
	partners         []wire.Offer     // to measure against while there is no parent
}

// turn is when the origin, or the next entry peer, is asked.
type turn struct {
	due       unit.Instant // zero if no question is wanted
	notBefore unit.Instant
	backoff   unit.Backoff
}

func (t *turn) ask(at unit.Instant) {
	if at = max(at, t.notBefore); t.due == 0 || t.backoff == 0 {
		t.due = min(at, cmp.Or(t.due, at))
	}
}

type question struct {
	nonce    uint64
	at       unit.Instant
	to       netip.AddrPort
	purpose  wire.Purpose
	reach    wire.Reach  // of the joiners that a restock is for
	vacates  identity.ID // the parent that has invited the node to move, if that is why it asks
	toOrigin bool
	target   int
	shown    *chunk.Proof // to the origin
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

// askSoon asks as soon as the last answers allow. A joiner tries entry peers first, unless only the origin has permits for it.
func (a *asker) askSoon(now unit.Instant) {
	f, originAt := &a.u.finder, now
	if len(a.entries) > 0 {
		a.entry.ask(now)
		if f.intent == wire.Join && !a.guesses {
			originAt = max(now, f.began.Add(tuning.EntriesFirst+2*a.setupTime()))
		}
	}
	a.origin.ask(originAt)
}

// setupTime returns how much longer the node takes to reach a new peer than one datagram does.
func (a *asker) setupTime() time.Duration {
	if a.u.node.Conns.NAT.Traits().Browser {
		return tuning.ProgramSetup
	}
	return 0
}

// askForRescue asks for candidates, less often as the rescue goes on. When the origin fails, everyone runs out
// of slices at once, so viewers that have no sign of the stream elsewhere spread their questions by the size of the audience.
func (a *asker) askForRescue(now, began unit.Instant, urgent bool) {
	pause := min(now.Sub(began)/tuning.WaitPerRetry, tuning.OrphanRetry/2)
	if !urgent {
		pause = tuning.OrphanRetry + a.crowdDelay()
		if a.u.standby.link == nil && len(a.u.parent.fallbacks.All()) == 0 {
			pause = min(pause, tuning.LastRetry) // a parent that names nobody else may also be lying about the audience
		}
	}
	switch {
	case a.rescueOf != began && !urgent:
		a.rescueAt = now.Add(pause / 2)
	case a.rescueOf != began || now >= a.rescueAt || a.rescueAt > now.Add(2*pause) && urgent:
		a.rescueAt = now.Add(pause)
		a.askSoon(now)
	}
	a.rescueOf, a.urgent = began, urgent
}

// crowdDelay returns a random delay that spreads a question which the whole audience has.
func (a *asker) crowdDelay() time.Duration {
	n := a.u.node
	return time.Duration(n.Rand.Float64() * float64(n.Position.Audience) / tuning.CrowdRate * float64(time.Second))
}

// permitFailed notes a relay that could not be reached with its permit, or did not deliver.
func (a *asker) permitFailed(relay identity.ID) {
	a.failed = bounded.Push(a.failed, relay.Tag(), wire.MaxFailed)
}

// expectSlots lets a joiner leave the queue on a rough upload figure, while the exact one is being taken.
func (a *asker) expectSlots(now unit.Instant, slots int) {
	if a.queued && a.expectedSlots == 0 && slots > 0 {
		a.expectedSlots = slots
		a.skipQueue(now)
	}
}

// slotsKnown makes a queued joiner that brings room ask at once.
func (a *asker) slotsKnown(now unit.Instant) {
	if asked := a.expectedSlots > 0 && len(a.open) > 0; a.queued && a.u.node.SafeSlots() > 0 && !asked {
		a.skipQueue(now)
	}
	a.expectedSlots = 0
}

func (a *asker) skipQueue(now unit.Instant) {
	a.origin, a.entry, a.referrals, a.spread = turn{}, turn{}, 0, false
	a.askSoon(now)
}

// purpose returns why the node would ask for a place now, and whether it would.
func (a *asker) purpose() (wire.Purpose, bool) {
	f := &a.u.finder
	if a.u.indoors.StayIn {
		return wire.ToReattach, false
	}
	if f.active && f.intent == wire.Join {
		return wire.ToJoin, true
	}
	return wire.ToReattach, f.rescuing() || f.active && f.urgent
}

func (a *asker) advance(now unit.Instant) unit.Instant {
	if a.origin.due == 0 && a.entry.due == 0 {
		return unit.Never
	}
	n := a.u.node
	purpose, wanted := a.purpose()
	if !wanted || a.u.standing.quiet(now) {
		a.origin, a.entry, a.firstOpen, a.referrals, a.spread = turn{}, turn{}, 0, 0, false
		return unit.Never
	}
	if len(a.entries) == 0 {
		a.entry.due = 0
	} else if a.entry.due != 0 && now >= a.entry.due {
		// One silent server suggests that several have failed, and a joiner has no time to wait for each.
		if !a.answered && a.unanswered > 0 && a.unanswered < len(a.entries)-1 && !n.Small() {
			a.askEntry(now, purpose)
		}
		a.entry.due = now.Add(tuning.FirstRetry/2 + a.setupTime() + a.entry.backoff.Next(n.Rand, tuning.FirstRetry, a.patientRetry(now, tuning.FirstRetry)))
		a.askEntry(now, purpose)
	}
	if a.origin.due != 0 && now >= a.origin.due && a.sparesOrigin() {
		a.origin.due = 0
	}
	if a.origin.due != 0 && now >= a.origin.due && !a.spread && a.leavesItToEntries() {
		at := now.Add(min(a.crowdDelay()/time.Duration(max(1, a.u.down.Subtree.Totals().Size)), tuning.LastRetry))
		a.origin, a.spread = turn{due: at, notBefore: at}, true
	}
	if a.origin.due != 0 && now >= a.origin.due {
		a.askOrigin(now, purpose)
		a.origin.due = now.Add(tuning.FirstRetry/2 + a.setupTime() + a.origin.backoff.Next(n.Rand, tuning.FirstRetry, a.longestRetry(now)))
		if a.queued && n.Bulletins.Newest.Ended && now.Sub(a.firstOpen) >= tuning.EndedRetry { // the origin may well have been switched off
			a.origin.due = max(a.origin.due, now.Add(unit.Jitter(n.Rand, tuning.EndedRetry)))
		}
	}
	// While the parent is alive, the whole audience may have this question. Only askForRescue repeats it then, at the crowd's pace.
	if purpose == wire.ToReattach && !a.urgent {
		a.origin.due, a.entry.due = 0, 0
	}
	return min(cmp.Or(a.origin.due, unit.Never), cmp.Or(a.entry.due, unit.Never))
}

// leavesItToEntries reports whether the node puts off its first question to the origin, the longer the larger the crowd is.
// With a small picture the origin keeps no queue that matters, so entry peers have all that a viewer needs.
func (a *asker) leavesItToEntries() bool {
	return len(a.entries) > 0 && a.u.HearsOfSmall() && a.u.node.Position.Depth() != 1
}

func (a *asker) askEntry(now unit.Instant, purpose wire.Purpose) {
	a.askingSince = cmp.Or(a.askingSince, now)
	a.send(now, question{to: a.nextToAsk(now), purpose: purpose})
	a.unanswered++
}

// nextEntry returns the entry peer whose turn it is, and puts it last.
func (a *asker) nextEntry() netip.AddrPort {
	to := a.entries[0]
	a.entries = append(a.entries[1:], to)
	return to
}

// askOrigin sends the origin one question. If the last one has no answer, it goes to the origin's next address.
func (a *asker) askOrigin(now unit.Instant, purpose wire.Purpose) {
	if len(a.u.node.Conns.Origins) == 0 {
		return
	}
	if a.firstOpen == 0 {
		a.firstOpen = now
	} else {
		a.tryNextAddress(now)
	}
	a.send(now, question{to: a.originAddr(), purpose: purpose, toOrigin: true, target: a.target})
}

// bringing returns the slots that the node says that it brings.
func (a *asker) bringing(now unit.Instant) int {
	n := a.u.node
	return a.u.claim.reported(now, n.Allowed(max(a.expectedSlots, n.SafeSlots())))
}

// followTwin has a new node in the small picture's tree first ask a peer that the full one has a way to. Its other entry peers come last.
func (a *asker) followTwin(full *asker) {
	a.toldOfSmall, a.guesses = true, full.u.rest.forgone && !full.smallAt.IsValid() && len(a.entries) == 0
	for _, entry := range full.entries {
		if !slices.Contains(a.entries, entry) {
			a.entries = append(a.entries, entry)
		}
	}
	if full.askingSince != 0 || len(full.u.node.OwnServers()) == 0 {
		a.putFirstIfValid(full.smallAt)
	}
}

func (a *asker) putFirstIfValid(entry netip.AddrPort) {
	if entry.IsValid() {
		a.putFirst(entry)
	}
}

func (a *asker) send(now unit.Instant, q question) {
	u, n := a.u, a.u.node
	q.nonce, q.at = n.Rand.Uint64(), now
	m := &wire.Ask{
		Version: wire.Version, Nonce: q.nonce, Purpose: q.purpose, Self: n.Conns.NAT.Self(), WantsTime: u.timekeeper.asking(now, q.nonce),
		Slots: uint16(a.bringing(now)),
	}
	// A peer that was admitted but has never connected to anyone may be behind a symmetric NAT, so it mostly asks for open relays.
	if u.claim.roundTrips == 0 && q.to == a.observer && !a.queued && len(a.entries) < 2 && n.Rand.IntN(tuning.OwnReachOneIn) > 0 || a.hurried && q.purpose == wire.ToJoin {
		a.hurried = false
		m.Self = nat.AtWorst(m.Self)
	}
	if q.purpose == wire.ToRestock {
		m.Self.Reach, m.Self.Other = q.reach, nil
	}
	if q.purpose == wire.ToJoin {
		a.brought, a.wasOpen = m.Slots > 0, n.Conns.NAT.Open()
	}
	if q.toOrigin {
		a.process = cmp.Or(a.process, uint8(q.nonce))
		m.Audience, m.Process = n.Position.Audience, a.process
		if ago := now.Sub(a.answeredAt); q.to == a.answeredFrom && ago < time.Minute {
			m.Answered = max(ago, time.Millisecond)
		}
		q.shown = u.Witness()
		if c := u.player.Newest(); c != nil && c.Counts.Sequence != 0 {
			m.Played = c.SignedHeader()
		}
		m.Ticket, m.Newest, m.Failed, a.failed = a.ticket, q.shown, a.failed, nil
		u.counter.addTo(now, m)
	}
	most := maxOpenQuestions
	if n.Joiners > 0 {
		most = maxOpenAtDesk
	}
	a.open = bounded.Push(a.open[max(0, len(a.open)-most):], q, most)
	n.Counters.Asks++
	n.Conns.SendPlain(now, q.to, m)
}

// longestRetry is short for the origin's own children, because all others wait for them after it restarts. It is long for a large crowd.
func (a *asker) longestRetry(now unit.Instant) time.Duration {
	position := &a.u.node.Position
	if position.Depth() == 1 {
		return tuning.FirstRetry
	}
	return min(max(census.CrowdPause(position.Audience), now.Sub(a.firstOpen)/tuning.WaitPerRetry), tuning.LastRetry)
}

// patientRetry returns a pause of at least the given length, which grows as the search goes on.
func (a *asker) patientRetry(now unit.Instant, least time.Duration) time.Duration {
	return min(max(least, now.Sub(a.u.finder.began)/(2*tuning.WaitPerRetry)), tuning.LastRetry)
}

// answeredBy returns the question that has the given nonce, and closes it.
func (a *asker) answeredBy(nonce uint64) (q question, ok bool) {
	i := slices.IndexFunc(a.open, func(q question) bool { return q.nonce == nonce })
	if i < 0 {
		return q, false
	}
	q = a.open[i]
	a.open = slices.Delete(a.open, i, i+1)
	if q.toOrigin {
		a.firstOpen, a.target = 0, q.target
	}
	return q, true
}

func (a *asker) onOutdated(now unit.Instant, m *wire.Outdated) {
	// A run that has given this viewer the time speaks its version, so the question was damaged on its way.
	if m.Run == a.u.player.Clock.Run || a.u.verifier.Statement(wire.OutdatedDomain, m.Signed(), m.Sig) != nil {
		return
	}
	if _, ok := a.answeredBy(m.Nonce); ok {
		a.u.player.Waiting, a.entries, a.origin = playout.Refused, nil, turn{notBefore: now.Add(m.Retry)}
	}
}

func (a *asker) onWelcome(now unit.Instant, m *wire.Welcome) {
	u, n := a.u, a.u.node
	q, ok := a.answeredBy(m.Nonce)
	if !ok {
		return
	}
	if q.purpose == wire.ToRestock {
		u.Restocked(now, m.Offers)
		return
	}
	if !a.answered {
		n.ServersSilent = q.toOrigin && len(u.supply.named) > 0 && now.Sub(q.at) < time.Second
		a.abandonOthers(len(m.Servers) > 0)
	}
	// An answer that took over a second was held up, as by an origin that was frozen, and says nothing of the path.
	a.answered, a.rtt = true, min(max(now.Sub(q.at)-a.setupTime(), now.Sub(q.at)/4), time.Second)
	compared := a.observe(now, q, m.Observed)
	named := a.takeServers(q.to, m)
	if !named {
		named = a.learnEntries(now, m.Entries, q.purpose == wire.ToLookAround)
	}
	if !q.toOrigin {
		a.unanswered = 0
		u.counter.onEntryAnswer(q.to, m)
	}
	if n.Rate == 0 || m.Rate != 0 && q.toOrigin && u.detached() { // it has no slices to learn of a change from
		n.Rate = m.Rate
	}
	if q.toOrigin {
		a.answeredFrom, a.answeredAt = q.to, now
		u.counter.onWelcome(m)
	}
	a.toldOfSmall = m.Small != wire.NoSmall || a.toldOfSmall
	if m.Small == wire.SmallHere && m.Verdict != wire.Referred && !q.toOrigin {
		a.smallAt = q.to
	}
	if u.Notes != nil {
		u.Notes.Learn(q.to, q.toOrigin, m)
	}
	if m.End != nil {
		a.end.take(m.End, u.verifier)
	}
	// An answer with offers has no room for a bulletin. The signed time brings one, and shows whether the broadcast has been reopened.
	if q.toOrigin && m.End == nil && m.Bulletin == nil && n.Bulletins.Newest.Ended {
		u.timekeeper.due = now
	}
	if m.Bulletin != nil {
		u.timekeeper.heardOf(now, m.Bulletin.Run)
		u.onBulletin(m.Bulletin)
		if q.shown != nil && q.shown.SaysEnded() && !n.Bulletins.Newest.Ended {
			a.overruled = q.shown
		}
	}
	switch purpose, wanted := a.purpose(); {
	case !q.vacates.IsZero() && q.vacates == u.Parent() && !wanted:
		u.finder.vacate(now, m.Offers)
	case q.purpose != purpose || !wanted:
	case m.Verdict == wire.Admitted && len(m.Offers) > 0:
		a.queued, a.origin.due, a.entry, a.referredBy = false, 0, turn{}, netip.AddrPort{}
		a.pause(now, q, m)
		// Each new peer costs a browser a handshake. So if these offers fail, it gives the peer that made them a second chance.
		if a.setupTime() > 0 && !q.toOrigin && q.to != a.repeated {
			a.repeated = q.to
			a.putFirst(q.to)
		}
		u.finder.takeOffers(m.Offers)
	case m.Verdict == wire.Queued && m.Small != wire.NoSmall && !n.Small() && !a.queued && !a.brought:
		a.sentToSmall(now, q, m)
	default:
		a.turnedAway(now, q, m, named, compared)
	}
}

// sentToSmall handles the answer that first tells a joiner to wait on the small picture. It asks nobody else while it starts to join that.
// If it then finds that it brings room, it comes back to the same peer, to which a browser still has a connection.
func (a *asker) sentToSmall(now unit.Instant, q question, m *wire.Welcome) {
	a.queued, a.partners, a.ticket, a.u.player.Waiting = true, m.Offers, cmp.Or(m.Ticket, a.ticket), playout.Queued
	a.origin = turn{notBefore: now.Add(tuning.EntriesFirst)}
	a.entry = a.origin
	if servers := a.u.node.OwnServers(); len(servers) > 0 { // the first is its directory, so it has a connection there too
		a.partners = append([]wire.Offer{openAt(servers[0])}, a.partners...)
	} else if !q.toOrigin {
		a.putFirst(q.to)
	}
	a.u.assistant.keep(now)
}

// pause ends the turn of the peer that has answered.
func (a *asker) pause(now unit.Instant, q question, m *wire.Welcome) {
	if q.toOrigin {
		a.origin = turn{notBefore: now.Add(max(m.Retry, 2*a.rtt))}
		a.ticket, a.referrals = cmp.Or(m.Ticket, a.ticket), 0
	} else if a.referrals++; a.referrals >= tuning.FreeReferrals {
		a.entry = turn{notBefore: now.Add(unit.Jitter(a.u.node.Rand, a.patientRetry(now, tuning.FirstRetry)))}
	} else {
		a.entry = turn{}
	}
}

// turnedAway handles an answer that has no place in it. A joiner that the origin will soon see again asks entry peers only to learn its NAT.
func (a *asker) turnedAway(now unit.Instant, q question, m *wire.Welcome, named, compared bool) {
	if m.Verdict == wire.Referred && q.toOrigin {
		if m = (&wire.Welcome{Retry: a.patientRetry(now, tuning.EntriesFirst)}); !named && len(a.u.node.Conns.Origins) > 1 {
			a.tryNextAddress(now) // this may be the origin that stands by
			m.Retry = tuning.FirstRetry
		} else if a.referredAgain(q.to) && len(a.u.node.Conns.Origins) > 1 {
			a.tryNextAddress(now) // likewise, and the entry peers that it names may have gone
		}
	}
	if named && !q.toOrigin && len(a.entries) > 2 { // it has none, and each further question would take its time from others
		a.entries = slices.DeleteFunc(a.entries, func(e netip.AddrPort) bool { return e == q.to })
	}
	if a.pause(now, q, m); q.toOrigin && named && m.Verdict == wire.Referred {
		a.entry = turn{}
	}
	if m.Verdict == wire.Queued {
		a.queued, a.partners = true, m.Offers
		a.u.assistant.keep(now)
	}
	if m.Verdict == wire.Queued && q.toOrigin {
		a.u.player.Waiting, a.wait = playout.Queued, m.Wait
		if m.Retry < tuning.EntriesFirst && compared && m.Bulletin != nil && m.Bulletin.Short != 0 && m.Small == wire.NoSmall {
			a.entries = a.entries[:0]
		}
	}
	if q.toOrigin || !named || m.Bulletin != nil && m.Bulletin.Short != 0 {
		a.origin.ask(now)
	}
	a.entry.ask(now)
}

// referredAgain counts a referral, and reports whether it is the 2nd, 4th or 8th in a row from one origin, and so on.
// The other origin is thus tried ever less often, since it may be dead.
func (a *asker) referredAgain(by netip.AddrPort) bool {
	if by != a.referredBy {
		a.referredBy, a.referredTimes = by, 0
	}
	a.referredTimes++
	return a.referredTimes > 1 && bits.OnesCount(a.referredTimes) == 1
}

// learnEntries takes the entry peers that an answer names, and reports whether there were any. The node refers its own joiners to those that it asked for.
func (a *asker) learnEntries(now unit.Instant, named []netip.AddrPort, forOthers bool) (any bool) {
	n := a.u.node
	for _, addr := range slices.Backward(named) {
		if !n.Conns.MayContact(addr) {
			continue
		}
		if any = true; forOthers {
			n.Entries.Add(now, wire.Entry{Addr: addr, Room: tuning.MostEntryRoom})
		}
		a.putFirst(addr)
	}
	return any
}

func (a *asker) putFirst(entry netip.AddrPort) {
	a.entries = slices.Insert(slices.DeleteFunc(a.entries, func(e netip.AddrPort) bool { return e == entry }), 0, entry)
	a.entries, a.entryIsNext = a.entries[:min(len(a.entries), maxEntries)], true
}

// observe takes the node's address as an answer gives it, and reports whether two peers have now seen it, which shows its NAT.
// An entry peer is believed about the host only if it is the first to answer.
func (a *asker) observe(now unit.Instant, q question, addr netip.AddrPort) (compared bool) {
	own := a.u.node.Conns.NAT
	if a.observer.IsValid() && q.to != a.observer && nat.WayIn(new(own.Self()), addr.Addr()) != nil {
		a.compared = true
		if own.SeenByPeer(now, addr, false) && !q.toOrigin {
			a.checkAddress(now)
		}
	}
	if q.toOrigin || !a.observer.IsValid() {
		if a.observer = q.to; own.SeenByOrigin(now, addr, q.to.Addr()) {
			a.u.dualStack.askAgain()
		}
	}
	return a.compared || a.u.claim.roundTrips > 0
}

// checkAddress asks the origin for this node's address, after a peer has reported a new one.
func (a *asker) checkAddress(now unit.Instant) {
	if a.checkedAt == 0 || now.Sub(a.checkedAt) >= tuning.CheckAddressEvery {
		a.checkedAt = now
		a.u.dualStack.askAgain()
		a.askOrigin(now, wire.ToLookAround)
	}
}

// hurry has a joiner that has been without any picture for too long ask once for open relays, which are the quickest to reach.
func (a *asker) hurry(now unit.Instant) {
	u, f := a.u, &a.u.finder
	if !u.node.Small() || a.hurriedOnce || !f.active || f.intent != wire.Join || f.hasAsked() || !u.counter.person || !u.twin.claim.newcomer() {
		return
	}
	if now.Sub(u.twin.asker.born) >= tuning.HurryAfter && len(f.attempts) > 0 {
		a.hurriedOnce, a.hurried = true, true
		a.putFirstIfValid(a.smallAt)
		a.entry = turn{due: now}
	}
}

// round marks a joiner that has waited long as queued. One that has more to offer than it last said asks at once.
func (a *asker) round(now unit.Instant) {
	n := a.u.node
	if purpose, _ := a.purpose(); a.queued && purpose == wire.ToJoin && a.u.claim.reported(now, n.SafeSlots()) > 0 && (!a.brought || !a.wasOpen && n.Conns.NAT.Open()) && a.firstOpen == 0 {
		a.skipQueue(now)
	}
	a.hurry(now)
	a.u.enlist(now)
	if _, wanted := a.purpose(); !wanted || a.u.standing.quiet(now) {
		a.askingSince, a.entryIsNext = 0, false
	}
	if main, other := n.Conns.NAT.Doubted(); main || other {
		a.checkAddress(now)
	}
	if player := a.u.player; player.Waiting == playout.Joining && now.Sub(a.born) > tuning.QueuedAfter {
		player.Waiting = playout.Queued
	}
	if _, wanted := a.purpose(); !wanted && now.Sub(a.firstOpen) > tuning.OrphanRetry && !a.u.timekeeper.wanted(now) {
		a.firstOpen = 0 // the question was not one that is repeated
	}
}
