package ask

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// darkPause returns how long a joiner asks nothing more, if it is one of a crowd for which even the small picture has no room.
// Each answer leads to dials, and each dial to handshakes on the uplinks of those who are watching. So the longer it has waited,
// and the larger the crowd is, the less often it asks. Slots that come free are still taken at once, because so many wait.
func (a *Asker) darkPause(now unit.Instant) time.Duration {
	n, full := a.Node, a.Standing
	if n.Counterpart == nil || full.Counterpart == nil { // the counterpart of an origin that has just stood down is no viewer
		return 0
	}
	small := n.Counterpart
	if n.Small() {
		small, full = n, full.Counterpart
	}
	waited, dark := now.Sub(full.Born), full.Joiner() && full.Counterpart.Joiner()
	// While only open hosts are short, they soon send their other children away, so the wait will be brief.
	short := small.Position.Short.Has(wire.OverIPv4) && small.Position.Short.Has(nat.ClassOf(new(n.Conns.NAT.Self())))
	if !dark || !short || waited < tuning.EagerFor || n.Crowd() < tuning.SmallAudience {
		return 0
	}
	byCrowd := time.Duration(n.Crowd()) * time.Second / tuning.DarkAskRate
	return unit.Jitter(n.Rand, min(waited-tuning.EagerFor, byCrowd, tuning.LastRetry))
}
