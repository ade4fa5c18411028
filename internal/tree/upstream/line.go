package upstream

import (
	"cmp"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/tuning"
)

// line is what the viewer has measured of its own line. Its timeouts follow that. The figures
// outlast a change of parent, because the viewer's own stalls and distance show on every connection.
type line struct {
	u      *Upstream
	pauses lane.Peak // between datagrams from the parent
}

// heard takes the time since the parent's last datagram. A pause that no timeout would cover was an outage, and says nothing of the line.
func (l *line) heard(now unit.Instant, pause time.Duration) {
	if pause < l.u.node.Tuning.Silence+tuning.MaxPatience {
		l.pauses.Note(now, pause)
	}
	n := l.u.node
	if n.Stall = l.pauses.Value(); n.Stall <= 2*n.Tuning.Pulse { // one lost pulse makes that much
		n.Stall = 0
	}
	l.u.downlink.stall = n.Stall
}

// patience returns what to add to a timeout, so that the line's stalls and jitter do not end it.
func (l *line) patience() time.Duration {
	wait := time.Duration(tuning.PauseMargin * float64(l.pauses.Value()))
	return min(max(0, wait-l.u.node.Tuning.Silence), tuning.MaxPatience)
}

// silence returns how long the parent may go unheard.
func (l *line) silence() time.Duration { return l.u.node.Tuning.Silence + l.patience() }

// distance returns what to add to a timeout for each round trip to other peers that it covers.
func (l *line) distance() time.Duration {
	return tuning.Distance(cmp.Or(l.u.claim.roundTrip, l.u.asker.rtt))
}

// repairTime returns how much longer than on a usual line a lost slice may take to arrive.
func (l *line) repairTime() time.Duration { return tuning.RepairTrips * l.distance() }
