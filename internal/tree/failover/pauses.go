package failover

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/slicer"
)

// None of a virtual machine's clocks shows that it was paused. When its wall clock is then set forward, the dates from before the
// pause were right, and must stay. Only the world outside tells that from a clock which was wrong all along:
// peers close their connections during a pause, and a live source breaks off or has a backlog after it.

// witnessReadings is in how many readings in a row a connection must have been heard, to span the time between the first two.
const witnessReadings = 3

// pauses finds the last time at which the machine may have been paused. Its times are the machine's own.
type pauses struct {
	latest unit.Instant

	streaks     map[wire.ConnID]int // in how many readings in a row each connection has been heard
	readAt      unit.Instant
	witnessedAt unit.Instant // when another machine last showed that this one had been running
	brokeAt     unit.Instant // when the source last began anew, or ran ahead
	heldBack    bool         // its last chunk had to wait
}

// noteChunk takes the start of one of the source's chunks, and that chunk's date.
func (p *pauses) noteChunk(st slicer.Start, made unit.Instant) {
	held := st.Held+st.Unread >= time.Second
	if st.Break || held && !p.heldBack {
		p.brokeAt = made
	}
	p.heldBack = held
}

// watchForPauses takes a reading. Those must be about a second apart.
func (b *Broadcaster) watchForPauses(local, now unit.Instant) {
	p, toLocal := &b.pauses, local.Sub(now)
	streaks, witnessed := map[wire.ConnID]int{}, false
	for c := range b.relay.Node().Conns.All() {
		heard := c.HeardAt.Add(toLocal)
		if heard < p.readAt || c.Dialling() || c.Peer.Addr.Addr().IsLoopback() {
			continue
		}
		streaks[c.Name()] = p.streaks[c.Name()] + 1
		if streaks[c.Name()] >= witnessReadings {
			p.witnessedAt, witnessed = max(p.witnessedAt, heard), true
		}
	}
	p.streaks, p.readAt = streaks, local
	if b.Feed.wroteAt != 0 && b.Feed.silence(now) > leastCorrection {
		p.brokeAt = b.Feed.wroteAt.Add(toLocal + 1)
	}
	if !witnessed {
		p.latest = max(p.latest, p.witnessedAt, p.brokeAt)
	}
}
