package failover

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
)

const (
	// A clock that is off by less than clockStep is corrected gradually: forward by at most
	// slewAhead for each beacon, and back by slewBack, which is more than any two clocks drift.
	clockStep           = 250 * time.Millisecond
	slewAhead, slewBack = 5 * time.Millisecond, 50 * time.Microsecond
	// A node that was not called for frozenAfter was frozen itself.
	frozenAfter = 250 * time.Millisecond
)

// sharedClock turns the machine's time into the broadcast's. A node that stands by keeps it just behind the acting
// origin's, so that viewers need not ask for the time after a takeover, and never think a chunk newer than it is.
type sharedClock struct {
	run    uint64 // whose clock it follows, or zero
	offset time.Duration
	last   unit.Instant
}

// clockGap returns how far the clock of a beacon that was on its way for at most trip is ahead. It is zero if that may be under clockStep.
func clockGap(now unit.Instant, m *wire.Beacon, trip time.Duration) time.Duration {
	if ahead := m.Time.Sub(now); ahead >= clockStep || ahead+trip <= -clockStep {
		return ahead
	}
	return 0
}

// follow takes the time from a beacon that was on its way for at most trip. It returns by how much the clock had to step, if it did.
func (c *sharedClock) follow(now unit.Instant, m *wire.Beacon, trip time.Duration) (step time.Duration) {
	behind := m.Time.Sub(now)
	if clockGap(now, m, trip) == 0 {
		c.run, c.offset = m.Run, c.offset+min(max(behind, -slewBack), slewAhead)
		return 0
	}
	*c = sharedClock{run: m.Run, offset: c.offset + behind, last: m.Time}
	return behind
}

// wake returns the broadcast's time. It begins every call of the node.
func (b *Broadcaster) wake(local unit.Instant) unit.Instant {
	c := &b.clock
	now := max(c.last, local.Add(c.offset))
	if now.Sub(c.last) > frozenAfter {
		b.evidence.wokeAt = now
		b.Feed.cadence.Froze(c.last, now)
		if p := &b.partner; p.present(c.last) {
			p.wokeStamp = uint64(now) + p.mask
		}
	}
	c.last = now
	return now
}

// setClock follows the acting origin's time, and returns it.
func (b *Broadcaster) setClock(now unit.Instant, m *wire.Beacon, trip time.Duration) unit.Instant {
	former := b.clock.run
	step := b.clock.follow(now, m, trip)
	if former != m.Run {
		b.leaveClock(former, step)
	}
	if step == 0 {
		return now
	}
	now = b.stepTimers(now, step)
	b.watch(now)
	return now
}

// stepTimers follows a step of the clock, and returns the new time. The relay has too many timers in the old time, so it starts afresh.
func (b *Broadcaster) stepTimers(now unit.Instant, step time.Duration) unit.Instant {
	for conn := range b.relay.Node().Conns.All() {
		b.relay.Node().Conns.Close(now, conn)
	}
	now = now.Add(step)
	b.Feed.shift(step)
	b.partner.shift(step)
	b.evidence.restart(now)
	*b.relay, b.service, b.releasedAt = tree.Roles{}, service{cookie: b.service.cookie}, 0
	return now
}
