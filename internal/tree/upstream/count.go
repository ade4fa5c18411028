package upstream

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/census"
	"umbra/internal/tuning"
)

// counter adds the viewer to the count of people, and passes its subtree's counts on.
type counter struct {
	u        *Upstream
	relay    census.Relay
	person   bool
	losses   playout.LossMeter
	untold   uint32       // seconds that were lost, and are not in a count yet
	filled   uint32       // likewise, the lost seconds that the other picture played
	passedAt unit.Instant // when counts last went to a parent or to the origin
	repeatAt unit.Instant
	counted  census.Person // only the full node's is used

	// While the viewer has no parent, its counts go to one party: this server, or the origin if it is zero.
	server netip.AddrPort
	// heardServer has answered the viewer since that last had a parent.
	heardServer netip.AddrPort

	// From the origin's last answer.
	answeredAt netip.AddrPort
	retry      time.Duration // zero unless it queued the viewer

	// The origin counts a joiner that is queued before it has learnt the time. waitingSince is zero for any other.
	waiterID     uint32
	waitingSince unit.Instant
	waitToldAt   unit.Instant
}

// full returns the process's node in the full picture's tree.
func (c *counter) full() *Upstream {
	if c.u.node.Small() {
		return c.u.twin
	}
	return c.u
}

// clock returns a time that the origin's clock has reached, or zero. A process's two nodes use whichever of their clocks is nearer to it.
func (c *counter) clock(now unit.Instant) unit.Instant {
	reached := c.u.player.Clock.Reached(now)
	if c.u.node.Twin == nil || c.u.twin == nil { // the twin of an origin that has just stood down is a root
		return reached
	}
	// If they differ by more, one is from an earlier run of the origin.
	if other := c.u.twin.player.Clock.Reached(now); reached == 0 || other.Sub(reached) < tuning.CountLife {
		return max(reached, other)
	}
	return reached
}

// self returns the person's part of the count.
func (c *counter) self(now unit.Instant) (p wire.People) {
	if !c.person || c.u.node.Quitting {
		return p
	}
	switch c.u.player.StateOnScreen() {
	case playout.Live, playout.SourceIdle, playout.Ended:
		p.Watching = 1
	case playout.Behind:
		p.Behind = 1
	case playout.Queued:
		p.Queued = 1
	case playout.Joining: // the small node may be much younger than the person's wait
		if c.hasWaited(now) && c.full().player.State() == playout.Queued {
			p.Queued = 1
		}
	}
	return p
}

// hasWaited reports whether the person has been there for longer than joining takes.
func (c *counter) hasWaited(now unit.Instant) bool {
	return now.Sub(c.full().asker.born) > tuning.QueuedAfter
}

// speaks reports whether this node counts the person. Only one of a process's two does.
func (c *counter) speaks(now unit.Instant) bool {
	if c.u.node.Small() {
		return c.u.twin.countsInSmall(now)
	}
	return !c.u.countsInSmall(now)
}

// countSelf adds the person, and how the picture is, to the second that has begun. self is zero if the other node counts the person.
func (c *counter) countSelf(now, origin unit.Instant, self wire.People) {
	player := c.u.player
	var picture wire.Picture
	lost := c.losses.Read(now, player)
	filled := c.losses.Filled(player)
	if self.Watching+self.Behind > 0 {
		lag := player.Lag(now)
		if player.State() == playout.Live {
			lag = max(lag, min(player.Lateness(now), playout.MaxLag)) // it grows from the moment that the stream stops
		}
		// A gap is known all at once. It is told a second at a time, so that nobody loses more of a span than it was owed.
		c.untold += min(uint32(lost), census.MostLostAtOnce)
		c.filled += min(uint32(filled), census.MostLostAtOnce)
		picture = wire.Picture{Lost: min(c.untold, 1), Filled: min(c.filled, 1), LagSum: lag, MaxLag: lag}
		c.untold, c.filled = c.untold-picture.Lost, c.filled-picture.Filled
	} else if c.u.small() != nil {
		c.u.small().counter.untold += min(uint32(c.losses.BeforeOther(player, lost)), census.MostLostAtOnce)
	}
	c.relay.CountPlaying(origin, self, picture)
	if self.Queued > 0 {
		c.relay.CountStuck(c.stuck(now))
	} else if self.Watching > 0 && c.u.node.Small() && (c.u.twin.rest.forgone || c.u.twin.LineIsSlow(now)) {
		c.relay.CountStuck(wire.Stuck{TooSlow: 1})
	}
}

// stuck returns what keeps a queued viewer out, if that is not the lack of room.
func (c *counter) stuck(now unit.Instant) (why wire.Stuck) {
	u, bulletin := c.u, &c.u.node.Bulletins.Newest
	cause := u.WaitCause(now)
	// The free slots do not suit its kind of network, or it has had a place on trial and no other viewer could connect to it.
	unsuited := bulletin.Full.Has(nat.ClassOf(new(u.node.Conns.NAT.Self()))) || u.trial.doubtedUntil != 0
	switch {
	case cause == ForDownload:
		why.TooSlow = 1
	case now.Sub(u.asker.born) < playout.MaxLag:
	case cause == ForConnection, cause == ForRoom && bulletin.Room > 0 && unsuited:
		why.OutOfReach = 1
	}
	return why
}

func (c *counter) cutOff() bool { return c.u.parent.link == nil || c.u.monitor.trouble >= stuck }

// count has the person counted once in each second: by this node, by its twin, or by the origin while neither knows the time.
func (c *counter) count(now unit.Instant) {
	origin, speaks := c.clock(now), c.speaks(now)
	takes := speaks && c.full().counter.counted.Take(now, origin)
	switch {
	case takes:
		c.countSelf(now, origin, c.self(now))
	case c.relay.Due(origin):
		c.countSelf(now, origin, wire.People{})
	}
	switch {
	case origin != 0 || !speaks:
		if origin != 0 && c.waitingSince != 0 {
			c.countRestOfWait(now, origin, takes)
		}
		c.waitingSince = 0
	case c.waitingSince == 0 && c.hasWaited(now) && c.self(now).Queued > 0:
		c.waiterID, c.waitingSince = c.u.node.Rand.Uint32(), now
	}
}

// countRestOfWait has a waiter that has just learnt the time tell of its wait once more, since its last message lacks the newest seconds.
func (c *counter) countRestOfWait(now, origin unit.Instant, countedNow bool) {
	from := origin.Add(-now.Sub(c.waitingSince))
	if countedNow {
		origin = origin.Add(-time.Second)
	}
	c.relay.CountWait(c.waiterID, from, origin)
}

// advance needs no deadline of its own, because a node is called many times a second.
func (c *counter) advance(now unit.Instant, round bool) {
	u := c.u
	c.count(now)
	if c.cutOff() {
		c.chooseParty()
		c.report(now)
		return
	}
	c.passedAt, c.heardServer = now, netip.AddrPort{}
	if round {
		c.repeat(now)
	}
	if m := c.relay.Send(&u.parent.link.counted, u.indoors.counted, round); m != nil {
		u.node.Conns.Send(now, u.parent.link.Conn, m)
	}
}

// chooseParty has a viewer that spares the origin give its counts to a server that is known to be up.
func (c *counter) chooseParty() {
	var server netip.AddrPort
	if c.u.asker.sparesOrigin() {
		server = c.heardServer
	}
	if server == c.server {
		return
	}
	c.server = server
	c.relay.ForgetTold()
	if c.waitingSince != 0 {
		c.waitingSince = max(c.waitingSince, c.waitToldAt)
	}
}

// onEntryAnswer notes an answer from a peer other than the origin.
func (c *counter) onEntryAnswer(from netip.AddrPort, m *wire.Welcome) {
	if len(m.Servers) > 0 || slices.Contains(c.u.node.OwnServers(), from) {
		c.heardServer = from
	}
}

// report sends the counts that no question has taken along.
func (c *counter) report(now unit.Instant) {
	// Nearly every joiner has a parent in the small tree before its counts are too old, and the origin could not connect to them all.
	arriving := c.u.node.Small() && now.Sub(c.full().asker.born) < tuning.CountLife
	if arriving || now.Sub(c.passedAt) < c.pause() || c.waitingSince == 0 && !c.relay.Holds() {
		return
	}
	m := &wire.Ask{Version: wire.Version, Purpose: wire.ToBeCounted}
	c.fill(now, m)
	c.passedAt = now
	c.send(now, m)
}

// repeat sends the origin again what the viewer told it while it was cut off. If its own line had stalled,
// those datagrams all left at once when the stall ended, and most were lost. The origin counts each batch only once.
func (c *counter) repeat(now unit.Instant) {
	if batches := c.relay.Told(); len(batches) > 0 && now >= c.repeatAt {
		c.repeatAt = now.Add(census.CrowdPause(c.u.node.Position.Audience) - tuning.SlowRound)
		c.send(now, &wire.Ask{Version: wire.Version, Purpose: wire.ToBeCounted, Batches: batches})
	}
}

func (c *counter) send(now unit.Instant, m *wire.Ask) {
	n := c.u.node
	m.Broadcast = n.Broadcast
	if c.server.IsValid() {
		n.Conns.SendPlain(now, c.server, m)
		return
	}
	for _, to := range n.Conns.Origins {
		if to == c.u.asker.originAddr() || !c.addressWorks() {
			n.Conns.SendPlain(now, to, m)
		}
	}
}

// addressWorks reports whether the origin's address in use is the one that last answered. Any other may be out of this node's reach.
func (c *counter) addressWorks() bool { return c.answeredAt == c.u.asker.originAddr() }

// pause is the time between reports. It grows with the queue or the audience, to spare the origin's line.
func (c *counter) pause() time.Duration {
	if c.server.IsValid() {
		return time.Second
	}
	if c.retry > 0 || c.waitingSince != 0 {
		return max(tuning.QueueReport, c.retry/(tuning.MostQueueRetry/tuning.LongQueueReport))
	}
	if c.u.asker.sparesOrigin() { // nearly all have another parent by then
		return max(playout.MaxLag, census.CrowdPause(c.u.node.Position.Audience))
	}
	audience := c.u.node.Position.Audience
	if audience > 0 && c.relay.HoldsNew() { // a small crowd can afford to be counted without delay
		return min(census.CrowdPause(audience), max(tuning.ReportGap, time.Duration(audience)*time.Second/tuning.CrowdRate))
	}
	return census.CrowdPause(audience)
}

// addTo has a message to the origin take the counts along, if they are for the origin.
func (c *counter) addTo(now unit.Instant, m *wire.Ask) {
	m.Broadcast = c.u.node.Broadcast
	if c.server.IsValid() {
		return
	}
	c.fill(now, m)
	if c.addressWorks() {
		c.passedAt = now
	}
}

// fill adds the counts that have no parent to go to.
func (c *counter) fill(now unit.Instant, m *wire.Ask) {
	if c.cutOff() {
		m.Batches = c.relay.Batches(c.u.node.Rand)
	}
	if c.waitingSince != 0 {
		m.Waiter, c.waitToldAt = &wire.Waiter{ID: c.waiterID, Waited: min(now.Sub(c.waitingSince), tuning.CountLife)}, now
	}
}

func (c *counter) onWelcome(m *wire.Welcome) {
	c.answeredAt = c.u.asker.originAddr()
	if c.retry = 0; m.Verdict == wire.Queued {
		c.retry = min(m.Retry, tuning.MostQueueRetry)
	}
}

// onTime takes the first time that the origin has signed for the viewer. The origin may have counted it in this second, so it counts itself from the next.
func (c *counter) onTime(now unit.Instant) {
	if full := c.full(); full.counter.counted == (census.Person{}) {
		full.counter.counted.Take(now, c.clock(now))
	}
}

func (s source) Count(_ unit.Instant, from *census.Link, m *wire.Count) {
	s.counter.relay.Receive(from, m)
}

// TakeCounts has a server pass on the counts of a viewer that has no parent.
func (u *Upstream) TakeCounts(now unit.Instant, m *wire.Ask) {
	if full := u.node.Full(); m.Purpose == wire.ToBeCounted && m.IsFor(u.node.Broadcast) && (full.Named || len(full.Serving) > 0) {
		u.counter.relay.ReceiveAsk(u.counter.clock(now), m)
	}
}
