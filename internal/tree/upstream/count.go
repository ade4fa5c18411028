package upstream

import (
	"umbra/internal/base/unit"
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
	passedAt unit.Instant // when counts last went to a parent or to the origin
	// The origin counts this joiner by its questions until then.
	notedUntil unit.Instant
	longPause  bool // the origin's last answer told it to wait long
}

// self returns the viewer's own part of the count.
func (c *counter) self(now unit.Instant) (p wire.People) {
	u := c.u
	if !c.person || u.node.Quitting {
		return p
	}
	switch u.player.State() {
	case playout.Live, playout.SourceIdle, playout.Ended:
		p.Watching = 1
	case playout.Behind:
		p.Behind = 1
	case playout.Queued:
		if now >= c.notedUntil {
			p.Queued = 1
		}
	}
	return p
}

func (c *counter) cutOff() bool { return c.u.parent.link == nil || c.u.monitor.trouble >= stuck }

// advance needs no deadline of its own, because a node is called many times a second.
func (c *counter) advance(now unit.Instant, round bool) {
	u := c.u
	if origin := u.player.Clock.Now(now); c.relay.Due(origin) {
		c.relay.CountSelf(origin, c.self(now))
	}
	if c.cutOff() {
		c.report(now)
		return
	}
	c.passedAt = now
	if m := c.relay.Send(&u.parent.link.counted, u.down.Children.Counted, round); m != nil {
		u.node.Conns.Send(now, u.parent.link.Conn, m)
	}
}

// report sends the origin the counts that no question has taken along. A large crowd waits longer, to spare the origin's line.
func (c *counter) report(now unit.Instant) {
	n := c.u.node
	if now.Sub(c.passedAt) < census.CrowdPause(n.Position.Audience) || !c.relay.Holds() || len(n.Conns.Origins) == 0 {
		return
	}
	c.passedAt = now
	n.Conns.SendPlain(now, c.u.asker.originAddr(), &wire.Ask{Version: wire.Version, Purpose: wire.ToBeCounted, Batches: c.relay.Batches(n.Rand)})
}

// addTo gives the origin the counts that have no parent to go to. Unless it is answered, the question is repeated at next.
func (c *counter) addTo(now, next unit.Instant, m *wire.Ask) {
	u := c.u
	if m.Keeper = !c.person; c.cutOff() {
		m.Batches, c.passedAt = c.relay.Batches(u.node.Rand), now
	}
	if u.player.State() == playout.Queued && (u.player.Clock.Now(now) == 0 || c.longPause) {
		m.Uncounted, c.notedUntil = next.Sub(now), next.Add(tuning.QueueOverdue)
	}
}

// onWelcome follows what census.Queue does with the same answer.
func (c *counter) onWelcome(now unit.Instant, m *wire.Welcome) {
	if c.longPause = m.Verdict == wire.Queued && census.LongPause(m.Retry); c.longPause {
		c.notedUntil = now.Add(m.Retry + tuning.QueueOverdue)
	}
}

func (s source) Count(_ unit.Instant, from *census.Link, m *wire.Count) {
	s.counter.relay.Receive(from, m)
}
