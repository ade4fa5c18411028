package failover

import (
	"math"
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// While the two origins do not hear each other, a viewer that reaches both carries word of an end or a reopening.

// sendEndBy gives a caller a beacon to pass on, if the other origin may not know of the last end or reopening.
func (b *Broadcaster) sendEndBy(now unit.Instant, caller netip.AddrPort) {
	if !b.EndUntold() {
		return
	}
	affordable := b.partner.answers.Take(now, 8*answerRate, 1, checkBurst)
	if affordable {
		m := b.describe(now)
		m.Decisions, _ = b.cfg.Decisions.Page(math.MaxInt, wire.MaxDecisions) // only what every page has of the end
		b.partner.send(now, m, caller, 0)
	}
}

// isCarried reports whether a beacon is from sendEndBy. Any other that has decisions echoes a stamp.
func isCarried(m *wire.Beacon) bool { return m.Echo == 0 && len(m.Decisions) > 0 }
