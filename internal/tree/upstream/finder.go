package upstream

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

const (
	// A late viewer whose parent still delivers may ask vainAtOnce peers that have nothing newer.
	vainAtOnce = 4
	// After that it asks one such peer in each vainEvery.
	vainEvery = 2 * time.Second
	// A parent is farAhead if it has so many slices, or about 3 s, that the viewer lacks.
	farAhead = 80
)

// finder is the search for a parent. A new parent is always delivering before the old one is let go.
type finder struct {
	search
	urgent     bool         // the parent cannot feed this node
	urgedAt    unit.Instant // when it last said so
	outpaced   bool         // in this search, a peer has had slices that this node lacks
	roomAt     unit.Instant // when the node next offers to make room
	vacateAt   unit.Instant // when it may next ask for a place to that end
	sheltered  bool         // the parent took the node in when it had to move
	restUntil  unit.Instant // the node does not climb before this
	pauseUntil unit.Instant // no trial starts before this, unless the node is cut off
	vainUntil  unit.Instant // each request that was in vain puts this off by vainEvery
	avoided    local.Blocklist
	refuge     refuge
}

func (f *finder) rescuing() bool { return f.active && f.intent >= wire.Rescue }

func (f *finder) mayClimb(now unit.Instant) bool {
	return !f.active && now >= f.restUntil && !f.u.node.Position.OnTrial
}

// avoid never shuns the origin, which may have the only place. A viewer that was frozen blames whatever parent it had.
func (f *finder) avoid(now unit.Instant, l *link) {
	if l.Peer.ID != f.u.node.Conns.OriginID {
		f.avoided.Add(l.Peer.ID, now.Add(tuning.AvoidFor))
	}
}

// forgive is for a viewer that must move and has nobody else to ask. The only place may be at a peer that failed it while coming back from an outage itself.
func (f *finder) forgive(now unit.Instant) {
	f.avoided.Expire(now.Add(tuning.AvoidFor - tuning.AvoidInNeedFor))
}

// acceptable reports whether a peer is worth asking. A silent parent is, because it may have restarted.
// So is one at the origin's address, which may have been avoided before the viewer knew that it had taken over.
func (f *finder) acceptable(id identity.ID, atOrigin bool) bool {
	return !id.IsZero() && (atOrigin || !f.avoided.Has(id)) && (id != f.u.Parent() || f.u.monitor.trouble == silent)
}

func (f *finder) restart(now unit.Instant, intent wire.Intent) {
	f.begin(now, intent)
	f.backoff, f.retryAt, f.outpaced = 0, now, false
}

// rescue starts a search for a parent that has failed. A viewer that must move and is in need already keeps its candidates and its claim.
func (f *finder) rescue(now unit.Instant) {
	if f.active && f.urgent && f.intent == wire.Need {
		f.backoff, f.retryAt = 0, now
		return
	}
	f.restart(now, wire.Rescue)
}

// callOff ends a rescue at once, unless the parent has asked this node to leave.
func (f *finder) callOff(now unit.Instant) {
	if !f.urgent {
		f.end(now)
	}
}

// onLeave starts a move that the parent asks for, or ends a trial with a candidate that has run out of room.
func (f *finder) onLeave(now unit.Instant, l *link, m *wire.Leave) {
	mustGo := m.Urgent || m.Search
	if l != f.u.parent.link {
		if mustGo && f.attemptOn(l) != nil && !f.cutOff() {
			f.abandon(now, l)
		}
		return
	}
	if mustGo && f.u.trial.mayFail() {
		f.u.trial.fail(now)
		return
	}
	if !f.active || mustGo && !f.urgent && f.intent < wire.Rescue {
		f.restart(now, wire.Displaced)
	}
	if mustGo {
		f.urgent, f.urgedAt, f.u.monitor.lead = true, now, 0
	}
	if mustGo && len(f.attempts)+len(f.queue) == 0 {
		f.forgive(now)
	}
	f.consider(m.Offers...)
	if !mustGo {
		f.askToVacate(now)
	}
}

// onAdvice passes on news of a better place, or climbs to it if the news is for this node.
func (f *finder) onAdvice(now unit.Instant, l *link, m *wire.Advice) {
	position := &f.u.node.Position
	switch depth := position.Depth(); {
	case l != f.u.parent.link:
	case m.Route != 0:
		f.u.down.Subtree.Advise(now, *m)
	case f.mayClimb(now) && now >= position.CalmUntil && int(m.Depth) == depth && int(m.To.Depth)+1 < depth:
		f.restUntil = now.Add(tuning.RestAfterMove)
		f.begin(now, wire.Climb)
		f.consider(m.To)
	}
}

// makeRoom moves to a free slot nearby that no scarce class can use, if such a class could use the node's own.
func (f *finder) makeRoom(now unit.Instant) {
	u, n, scarce := f.u, f.u.node, f.u.node.Position.Scarce
	if f.sheltered && u.parent.link != nil && f.mayClimb(now) && !u.monitor.late(now) {
		f.askToVacate(now)
	}
	if n.Small() { // those whom few relays can feed have no other picture to turn to
		scarce &^= wire.OverIPv4.Set() | wire.OpenIPv4.Set()
	}
	// The origin is reached at each of the link's addresses, so every class could use a slot there.
	if scarce == 0 || u.parent.link == nil || u.claim.newcomer() || n.Position.Depth() > 1 && scarce&nat.ServedBy(&u.parent.link.Peer.Contact) == 0 {
		f.roomAt = 0
		return
	}
	// A move costs time, which a late viewer does not have.
	if now < f.roomAt || !f.mayClimb(now) || now < n.Position.CalmUntil || u.monitor.late(now) {
		return
	}
	suits := func(o wire.Offer) bool {
		return o.Free > 0 && scarce&nat.ServedBy(&o.Contact) == 0 && n.Conns.CanReach(&o.Contact)
	}
	if !slices.ContainsFunc(u.parent.fallbacks.All(), suits) && !slices.ContainsFunc(n.Position.Outside.All(), suits) {
		return
	}
	if f.roomAt != 0 {
		offers := slices.DeleteFunc(append(u.parent.fallbacks.Best(), n.Position.Outside.Best()...), func(o wire.Offer) bool { return !suits(o) })
		f.restart(now, wire.Displaced)
		f.consider(offers...)
	}
	// Leaves go first, and a large crowd goes slowly enough for the bulletin to stop it.
	size := time.Duration(u.down.Subtree.Totals().Size)
	pause := unit.Jitter(n.Rand, tuning.MakeRoomEvery*min(size, tuning.LargeSubtree/4))
	if !n.Small() || size > 1 { // a small leaf does no harm by going when it need not have
		pause += size * (u.asker.crowdDelay() % tuning.LastRetry)
	}
	f.roomAt = now.Add(pause)
}

func (f *finder) advance(now unit.Instant) unit.Instant {
	if !f.active {
		return unit.Never
	}
	if f.urgent && f.u.monitor.trouble == healthy && now.Sub(f.urgedAt) > tuning.SuspectAfter {
		f.urgent = false // the parent repeats the request in each round for as long as it stands
	}
	if f.betterOffDetached() {
		f.u.node.Conns.Close(now, f.u.parent.link.Conn)
	}
	f.retryDue(now)
	if f.u.monitor.recovering && !f.urgent && f.hasAsked() {
		return f.nextDue(now)
	}
	if f.u.monitor.recovering && !f.urgent {
		return now.Add(time.Millisecond) // the monitor then calls the alarm off
	}
	if now < f.pauseUntil && !f.cutOff() && !f.hasAsked() && !f.leftBehind(now) {
		return f.pauseUntil
	}
	next := min(f.steer(now), f.proceed(now))
	if f.active && len(f.attempts) == 0 && next == unit.Never {
		return now // every candidate was unusable, so steer again
	}
	return next
}

// betterOffDetached reports whether the viewer has lost the stream under a parent that has sent it away, and could bring room.
// Only a peer that has no place is given one for that.
func (f *finder) betterOffDetached() bool {
	u := f.u
	unfed := f.urgent && u.parent.link != nil && u.monitor.trouble == stuck && u.player.State() == playout.Behind
	return unfed && u.down.Children.Len() == 0 && u.node.SafeSlots() > 0
}

// steer gives the search more candidates when it needs them, or ends it. It returns when to call it next.
func (f *finder) steer(now unit.Instant) unit.Instant {
	u, trouble := f.u, f.u.monitor.trouble
	if needed := !u.node.Quitting && (u.parent.link == nil || f.urgent || trouble != healthy); !needed {
		if len(f.attempts)+len(f.queue) == 0 || f.intent >= wire.Rescue && !f.hasAsked() {
			f.end(now)
		}
		return unit.Never
	}
	// A newcomer that has lost its parent is a joiner again: at once if room is short, and else when it has lost its first chunk.
	// One that is still fed first tries the places that its parent has named, because it frees a slot for the one that it takes.
	moving := f.intent == wire.Displaced && trouble == healthy && len(f.attempts)+len(f.queue) > 0
	lost := f.cutOff() && !moving && u.node.Position.Short != 0 || u.parent.link == nil && u.player.Want(now) == 0
	if u.claim.joiner() && lost && u.down.Children.Len() == 0 && !f.hasAsked() && f.intent != wire.Join {
		f.clearQueue()
		f.intent, f.began = wire.Join, now
	}
	exhausted := len(f.queue) == 0 && !slices.ContainsFunc(f.attempts, func(a attempt) bool { return !a.unanswered(now) })
	// A permit is the quickest way to the small picture. But a viewer that has been watching does not queue for one.
	if f.intent == wire.Join && exhausted && u.claim.speaksForViewers() && u.asker.answered {
		f.intent, f.retryAt = wire.Need, now
	}
	if f.intent == wire.Join {
		if exhausted {
			u.asker.askSoon(now)
		}
		return now.Add(time.Second)
	}
	cutOff := f.cutOff()
	if f.intent != wire.Need && f.inNeed(now) {
		f.intent, f.retryAt = wire.Need, now
		u.monitor.lead = min(u.monitor.lead, tuning.CloseEnough)
	}
	if f.intent == wire.Need {
		cutOff = true
		if exhausted && f.farBehind(now) {
			f.forgive(now)
		}
		f.seekRefuge(now)
	}
	if now >= f.retryAt {
		f.tryFallbacks(now, cutOff)
	}
	if len(f.queue) == 0 && !f.hasAsked() || f.intent == wire.Need || cutOff && (u.node.Position.Short != 0 || len(u.node.OwnServers()) > 0) && u.standby.link == nil {
		u.asker.askForRescue(now, f.began, cutOff)
	}
	return min(f.retryAt, now.Add(tuning.QuickRound))
}

// tryFallbacks tries everyone that the node knows of, the standby first. A node whose
// parent is only starved or slow tries just one, and usually learns that nobody has more.
func (f *finder) tryFallbacks(now unit.Instant, cutOff bool) {
	u, again := f.u, f.backoff != 0
	f.tried = f.tried[:0]
	for _, o := range f.queue {
		f.markTried(o.ID)
	}
	f.reuse(now, u.standby.link)
	fallbacks := u.parent.fallbacks.Best()
	if cutOff {
		f.consider(fallbacks...)
		if again && u.monitor.trouble == silent {
			f.consider(wire.Offer{Contact: u.parent.last})
		}
		f.backOff(now, time.Second, 2*time.Second)
		return
	}
	if len(fallbacks) > 0 && (u.standby.link == nil || again) {
		f.consider(fallbacks[u.node.Rand.IntN(len(fallbacks))])
	}
	f.backOff(now, time.Second, 4*time.Second)
}

// takeOffers gives an active search the offers of an answer. Peers that it has tried are worth trying again.
func (f *finder) takeOffers(offers []wire.Offer) {
	if f.active {
		f.tried = f.tried[:0]
		f.consider(offers...)
	}
}

func (f *finder) answered(now unit.Instant, l *link, m *wire.Reply) {
	u := f.u
	switch {
	case m.Answer != wire.Granted:
		u.node.Counters.Refusals++
		if m.Answer == wire.Stale && u.monitor.trouble == slow {
			f.askedInVain(now)
		}
		f.outpaced = f.outpaced || m.Answer == wire.Full
		if m.Answer == wire.Stale && u.monitor.trouble == starved {
			f.clearQueue() // others have nothing newer either, so the break is further up
		} else if f.intent != wire.Climb {
			f.consider(m.Offers...)
		}
		f.abandon(now, l)
	case m.Heartbeat == nil || !u.validPath(l, m.Heartbeat.Path):
		u.node.Conns.Close(now, l.Conn)
	default:
		l.feed.heartbeat, l.feed.swap, f.attemptOn(l).granted = m.Heartbeat, m.Swap, now
		// A trial takes the stream twice, which a narrow line cannot carry. It also guards against
		// too little when the parent is failing and the node is a leaf, or the candidate is the origin.
		safe := u.down.Children.Len() == 0 || l.Peer.ID == u.node.Conns.OriginID
		if f.intent == wire.Join || u.node.Narrow || safe && u.monitor.trouble != healthy {
			f.adopt(now, l)
		}
	}
}

// judgeTrial moves to a candidate that has shown that it can do the job. An orphan needs a slice that
// it lacked, which none of its descendants can have. While the old parent still delivers, keeping up with it is enough.
func (f *finder) judgeTrial(now unit.Instant, l *link, slice *chunk.Slice, progress bool) {
	if a := f.attemptOn(l); a == nil || a.granted == 0 {
		return
	}
	n := f.u.node
	stillFed := now.Sub(f.u.monitor.progressAt) < n.Tuning.Silence && l.feed.head > n.Store.Head()
	closeEnough := tuning.CloseEnough
	// A move that the parent has asked for stays a planned one while that parent delivers, however long the search has taken.
	planned := f.intent == wire.Displaced || f.urgent && f.u.monitor.trouble == healthy
	if planned { // the stream makes a round trip to a far successor, so that can never draw level with the old parent
		closeEnough += tuning.Distance(l.RTT)
	}
	if progress || (planned || f.intent < wire.Rescue || stillFed) && n.Store.Tip().Time.Sub(slice.Time) < closeEnough {
		f.adopt(now, l)
	}
}

// trialFailed runs when a candidate has had its time to deliver.
func (f *finder) trialFailed(now unit.Instant, l *link) {
	f.avoid(now, l)
	if l.feed.fed {
		f.pauseUntil = now.Add(tuning.TrialPause)
	}
	f.pauseOnSlowLine(now)
}

// pauseOnSlowLine puts off the next trial if the node's own line is too slow, because no other parent could do better.
func (f *finder) pauseOnSlowLine(now unit.Instant) {
	if f.u.shortfall.proven() {
		f.pauseUntil = now.Add(tuning.SlowLinePause)
	}
}

// askedInVain slows the search of a late viewer that finds others no less late. Otherwise, when all
// are late, they would spend on each other's requests the time and upload that they need to catch up.
func (f *finder) askedInVain(now unit.Instant) {
	f.vainUntil = max(f.vainUntil, now).Add(vainEvery)
	f.pauseUntil = max(f.pauseUntil, f.vainUntil.Add(-vainAtOnce*vainEvery))
}

// leftBehind reports whether the viewer is about to give seconds up, though its line has room and the parent is far ahead of it.
// Others are then no longer as late as it is, however many of its requests were in vain while they were.
func (f *finder) leftBehind(now unit.Instant) bool {
	u, l := f.u, f.u.parent.link
	longInVain := f.vainUntil.Sub(now) > (vainAtOnce+1)*vainEvery
	return longInVain && l != nil && l.feed.head > u.node.Store.Head()+farAhead && f.maySkip(now) && !u.shortfall.strained()
}

// cutOff reports whether the parent has stopped delivering, or is about to.
func (f *finder) cutOff() bool {
	trouble := f.u.monitor.trouble
	return f.urgent || trouble == silent || trouble == stuck && !f.u.shortfall.proven()
}

// inNeed reports whether a viewer that has been playing will soon lose chunks, though its own line would carry them and others have them.
func (f *finder) inNeed(now unit.Instant) bool {
	u := f.u
	switch {
	case u.claim.joiner():
		return false
	case f.cutOff() && now.Sub(f.began) >= tuning.NeedAfter+tuning.MoveTrips*u.line.distance():
		return true
	}
	return f.farBehind(now) && !u.shortfall.proven() && (u.monitor.trouble >= slow || f.outpaced)
}

func (f *finder) farBehind(now unit.Instant) bool {
	return f.u.player.Lateness(now) > tuning.FarBehind+f.u.line.repairTime()
}

// maySkip reports whether the viewer gives up the slices that a peer lacks, to have its newer ones.
func (f *finder) maySkip(now unit.Instant) bool {
	if f.u.indoors.mustSkip(now) {
		return true
	}
	return f.active && f.intent == wire.Need && f.u.player.Lateness(now) > tuning.SkipAfter+f.u.line.repairTime()
}

// adopt makes l the parent, and only then lets the old one go.
func (f *finder) adopt(now unit.Instant, l *link) {
	u, n, trouble := f.u, f.u.node, f.u.monitor.trouble
	if !u.parent.last.ID.IsZero() {
		f.countMove()
	}
	if f.intent != wire.Join && l.Peer.ID == n.Conns.OriginID {
		u.showEnd(now, l)
	}
	if trouble != healthy || f.urgent {
		n.Position.CalmUntil = now.Add(tuning.CalmFor)
	}
	f.sheltered = f.intent >= wire.Rescue
	f.forget(l)
	u.standby.release(l)
	old := u.parent.replace(l)
	u.monitor.judgement = judgement{since: now}
	f.end(now)
	f.pauseOnSlowLine(now)
	f.urgent, f.backoff, f.retryAt, f.restUntil = false, 0, 0, now.Add(tuning.RestAfterMove)
	// The peer that gives way to this node gets a slot here, or else the one that this node leaves.
	// While room is short that one is kept in any case, because this node must go back if the peer cannot move.
	keepOld := l.feed.swap && (u.down.Children.Staying() >= n.Slots() || n.Position.Short != 0)
	if old != nil {
		if trouble == stuck || trouble == slow {
			f.avoid(now, old)
		}
		n.Conns.CloseWith(now, old.Conn, &wire.Bye{Failed: trouble == stuck, Swap: keepOld})
	}
	u.parent.onHeartbeat(now, l, l.feed.heartbeat)
	u.standby.parentChanged(now)
	n.Rounds.Now(now)
}

func (f *finder) countMove() {
	c := &f.u.node.Counters
	c.Moves++
	switch f.intent {
	case wire.Climb:
		c.Climbs++
	case wire.Displaced:
		c.Displaced++
	default:
		c.Rescues++
	}
}
