// Package count adds a viewer to the count of people, and passes its subtree's counts on.
package count

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/census"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/standing"
	"umbra/internal/tuning"
)

// Origin is the viewer's way to the origin.
type Origin interface {
	OriginAddr() netip.AddrPort
	// SparesOrigin reports whether the viewer leaves the origin alone.
	SparesOrigin() bool
}

// Viewer is what a Counter needs to know of the rest of its node.
type Viewer interface {
	// Speaks reports whether this node counts the person. Only one of a process's two does.
	Speaks(now unit.Instant) bool
	// Stuck returns what keeps a queued viewer out, if that is not the lack of room.
	Stuck(now unit.Instant) wire.Stuck
	// NeedsSmall reports whether the node gets the small picture for a person who would not take the full one.
	NeedsSmall(now unit.Instant) bool
	// Children yields what each child has passed on.
	Children(yield func(*census.Link) bool)
}

// Config is what a Counter works with.
type Config struct {
	Node     *local.Node
	Player   *playout.Player
	Parent   *parent.Parent
	Standing *standing.Standing
	Origin   Origin
	Viewer   Viewer
}

// Counter is one node's part in the count.
type Counter struct {
	Config
	Relay census.Relay

	counterpart *Counter
	losses      playout.LossMeter
	untold      uint32       // seconds that were lost, and are not in a count yet
	filled      uint32       // likewise, the lost seconds that the other picture played
	passedAt    unit.Instant // when counts last went to a parent or to the origin
	repeatAt    unit.Instant

	// Only the full node's are used.
	counted census.Person
	outage  census.Outage
	sent    int64 // the steps of relayed bytes that have been counted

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

// Pair makes c, which is new, the small picture's counterpart of full.
func (c *Counter) Pair(full *Counter) {
	c.counterpart, full.counterpart, c.passedAt = full, c, c.Standing.Born
}

// full returns the counter in the full picture's tree.
func (c *Counter) full() *Counter {
	if c.Node.Small() {
		return c.counterpart
	}
	return c
}

// clock returns a time that the origin's clock has reached, or zero. A process's two nodes use whichever of their clocks is nearer to it.
func (c *Counter) clock(now unit.Instant) unit.Instant {
	reached := c.Player.Clock.Reached(now)
	if c.Node.Counterpart == nil || c.counterpart == nil { // the counterpart of an origin that has just stood down is a root
		return reached
	}
	// If they differ by more, one is from an earlier run of the origin.
	if other := c.counterpart.Player.Clock.Reached(now); reached == 0 || other.Sub(reached) < tuning.CountLife {
		return max(reached, other)
	}
	return reached
}

// self returns the person's part of the count.
func (c *Counter) self(now unit.Instant) (p wire.People) {
	if !c.Standing.Person || c.Node.Quitting {
		return p
	}
	switch c.Player.StateOnScreen() {
	case playout.Live, playout.SourceIdle, playout.Ended:
		p.Watching = 1
	case playout.Behind:
		if c.Player.ShowsBridge(now) { // the origin knows which picture that is
			p.Watching = 1
		} else {
			p.Behind = 1
		}
	case playout.Queued:
		p.Queued = 1
	case playout.Joining: // the small node may be much younger than the person's wait
		if c.hasWaited(now) && c.full().Player.State() == playout.Queued {
			p.Queued = 1
		}
	}
	return p
}

// hasWaited reports whether the person has been there for longer than joining takes.
func (c *Counter) hasWaited(now unit.Instant) bool {
	return now.Sub(c.full().Standing.Born) > tuning.QueuedAfter
}

// countSelf adds the person, and how the picture is, to the second that has begun. self is zero if the other node counts the person.
func (c *Counter) countSelf(now, origin unit.Instant, self wire.People) {
	player := c.Player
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
		c.noteOutage(now, &picture)
	} else if c.Node.Counterpart != nil && !c.Node.Small() && c.counterpart != nil {
		c.counterpart.untold += min(uint32(c.losses.BeforeOther(player, lost)), census.MostLostAtOnce)
	}
	c.Relay.CountPlaying(origin, self, picture)
	if self.Watching+self.Behind > 0 && c.Node.IsPhone() {
		c.Relay.CountGiven(c.given())
	}
	if self.Queued > 0 {
		c.Relay.CountStuck(c.Viewer.Stuck(now))
	} else if self.Watching > 0 && c.Viewer.NeedsSmall(now) {
		c.Relay.CountStuck(wire.Stuck{TooSlow: 1})
	}
}

// given returns what the process passes on in both pictures. The bytes that do not fill a step wait for the next second.
func (c *Counter) given() (g wire.Given) {
	for _, counter := range [...]*Counter{c, c.counterpart} {
		if counter != nil {
			for range counter.Viewer.Children {
				g.Givers, g.Fed = 1, g.Fed+1
			}
		}
	}
	full := c.full()
	steps := min(full.Node.RelayedBytes/wire.GivenStep-full.sent, census.MostSent)
	g.Sent, full.sent = uint32(steps), full.sent+steps
	return g
}

// noteOutage has the seconds that are lost while the viewer hears nobody told again once it is back.
func (c *Counter) noteOutage(now unit.Instant, picture *wire.Picture) {
	outage := &c.full().outage
	outage.Played(now, c.Player.Newest(), now.Sub(c.Player.Began()))
	if c.cutOff() {
		outage.Mark(now, picture)
	} else {
		outage.Heard(now)
		outage.Retell(picture)
	}
	if c.Player.State() == playout.Ended {
		outage.Ended(now)
	}
}

func (c *Counter) cutOff() bool { return c.Parent.Link == nil || c.Parent.Trouble >= parent.Stuck }

// count has the person counted once in each second: by this node, by its counterpart, or by the origin while neither knows the time.
func (c *Counter) count(now unit.Instant) {
	origin, speaks := c.clock(now), c.Viewer.Speaks(now)
	takes := speaks && c.full().counted.Take(now, origin)
	switch {
	case takes:
		self := c.self(now)
		c.countSelf(now, origin, self)
		if c.full().counted.ComesToSmall(c.Node.Small() && self.Watching > 0) {
			c.Relay.CountComing()
		}
		if !c.Node.Small() && self.Watching > 0 && c.Player.MissesBridges(now) {
			c.Relay.CountHollow()
		}
	case c.Relay.Due(origin):
		c.countSelf(now, origin, wire.People{})
	}
	switch {
	case origin != 0 || !speaks:
		if origin != 0 && c.waitingSince != 0 {
			c.countRestOfWait(now, origin, takes)
		}
		c.waitingSince = 0
	case c.waitingSince == 0 && c.hasWaited(now) && c.self(now).Queued > 0:
		c.waiterID, c.waitingSince = c.Node.Rand.Uint32(), now
	}
}

// countRestOfWait has a waiter that has just learnt the time tell of its wait once more, since its last message lacks the newest seconds.
func (c *Counter) countRestOfWait(now, origin unit.Instant, countedNow bool) {
	from := origin.Add(-now.Sub(c.waitingSince))
	if countedNow {
		origin = origin.Add(-time.Second)
	}
	c.Relay.CountWait(c.waiterID, from, origin)
}

// Advance needs no deadline of its own, because a node is called many times a second.
func (c *Counter) Advance(now unit.Instant, round bool) {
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
	if m := c.Relay.Send(&c.Parent.Link.Counted, c.Viewer.Children, round); m != nil {
		c.Node.Conns.Send(now, c.Parent.Link.Conn, m)
	}
}

// chooseParty has a viewer that spares the origin give its counts to a server that is known to be up.
func (c *Counter) chooseParty() {
	var server netip.AddrPort
	if c.Origin.SparesOrigin() {
		server = c.heardServer
	}
	if server == c.server {
		return
	}
	c.server = server
	c.Relay.ForgetTold()
	if c.waitingSince != 0 {
		c.waitingSince = max(c.waitingSince, c.waitToldAt)
	}
}

// OnEntryAnswer notes an answer from a peer other than the origin.
func (c *Counter) OnEntryAnswer(from netip.AddrPort, m *wire.Welcome) {
	if len(m.Servers) > 0 || slices.Contains(c.Node.OwnServers(), from) {
		c.heardServer = from
	}
}

// report sends the counts that no question has taken along.
func (c *Counter) report(now unit.Instant) {
	// Nearly every joiner has a parent in the small tree before its counts are too old, and the origin could not connect to them all.
	arriving := c.Node.Small() && now.Sub(c.full().Standing.Born) < tuning.CountLife
	if arriving || now.Sub(c.passedAt) < c.pause() || c.waitingSince == 0 && !c.Relay.Holds() {
		return
	}
	m := &wire.Ask{Version: wire.Version, Purpose: wire.ToBeCounted}
	c.fill(now, m)
	c.passedAt = now
	c.send(now, m)
}

// repeat sends the origin again what the viewer told it while it was cut off. If its own line had stalled,
// those datagrams all left at once when the stall ended, and most were lost. The origin counts each batch only once.
func (c *Counter) repeat(now unit.Instant) {
	if batches := c.Relay.Told(); len(batches) > 0 && now >= c.repeatAt {
		c.repeatAt = now.Add(census.CrowdPause(c.Node.Position.Audience) - tuning.SlowRound)
		c.send(now, &wire.Ask{Version: wire.Version, Purpose: wire.ToBeCounted, Batches: batches})
	}
}

func (c *Counter) send(now unit.Instant, m *wire.Ask) {
	n := c.Node
	m.Broadcast = n.Broadcast
	if c.server.IsValid() {
		n.Conns.SendPlain(now, c.server, m)
		return
	}
	for _, to := range n.Conns.Origins {
		if to == c.Origin.OriginAddr() || !c.addressWorks() {
			n.Conns.SendPlain(now, to, m)
		}
	}
}

// addressWorks reports whether the origin's address in use is the one that last answered. Any other may be out of this node's reach.
func (c *Counter) addressWorks() bool { return c.answeredAt == c.Origin.OriginAddr() }

// pause is the time between reports. It grows with the queue or the audience, to spare the origin's line.
func (c *Counter) pause() time.Duration {
	if c.server.IsValid() {
		return time.Second
	}
	if c.retry > 0 || c.waitingSince != 0 {
		return max(tuning.QueueReport, c.retry/(tuning.MostQueueRetry/tuning.LongQueueReport))
	}
	if c.Origin.SparesOrigin() { // nearly all have another parent by then
		return max(playout.MaxLag, census.CrowdPause(c.Node.Position.Audience))
	}
	audience := c.Node.Position.Audience
	if audience > 0 && c.Relay.HoldsNew() { // a small crowd can afford to be counted without delay
		return min(census.CrowdPause(audience), max(tuning.ReportGap, time.Duration(audience)*time.Second/tuning.CrowdRate))
	}
	return census.CrowdPause(audience)
}

// AddTo has a message to the origin take the counts along, if they are for the origin.
func (c *Counter) AddTo(now unit.Instant, m *wire.Ask) {
	m.Broadcast = c.Node.Broadcast
	if c.server.IsValid() {
		return
	}
	c.fill(now, m)
	if c.addressWorks() {
		c.passedAt = now
	}
}

// fill adds the counts that have no parent to go to.
func (c *Counter) fill(now unit.Instant, m *wire.Ask) {
	if c.cutOff() {
		m.Batches = c.Relay.Batches(c.Node.Rand)
	}
	if c.waitingSince != 0 {
		m.Waiter, c.waitToldAt = &wire.Waiter{ID: c.waiterID, Waited: min(now.Sub(c.waitingSince), tuning.CountLife)}, now
	}
}

// OnOriginAnswer notes an answer from the origin.
func (c *Counter) OnOriginAnswer(now unit.Instant, m *wire.Welcome) {
	c.answeredAt = c.Origin.OriginAddr()
	c.full().outage.Heard(now)
	if c.retry = 0; m.Verdict == wire.Queued {
		c.retry = min(m.Retry, tuning.MostQueueRetry)
	}
}

// OnTime takes the first time that the origin has signed for the viewer. The origin may have counted it in this second, so it counts itself from the next.
func (c *Counter) OnTime(now unit.Instant) {
	if full := c.full(); full.counted == (census.Person{}) {
		full.counted.Take(now, c.clock(now))
	}
}

// TakeCounts has a server pass on the counts of a viewer that has no parent.
func (c *Counter) TakeCounts(now unit.Instant, m *wire.Ask) {
	if full := c.Node.Full(); m.Purpose == wire.ToBeCounted && m.IsFor(c.Node.Broadcast) && (full.Named || len(full.Serving) > 0) {
		c.Relay.ReceiveAsk(c.clock(now), m)
	}
}
