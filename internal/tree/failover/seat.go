package failover

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// A broadcast has two seats, the first origin's and the backup's. Chunk numbers and decisions tell the origins apart by their seats,
// so two in one seat never work together.

// onSameSeat takes a verified beacon from an origin in this one's seat. Of two backups, the one that does not act gives way, and otherwise that with
// the higher name. Of two first origins both are told, since only one that was started as a backup can change.
func (b *Broadcaster) onSameSeat(now unit.Instant, from netip.AddrPort, m *wire.Beacon) {
	acts, otherActs := b.duty() != wire.StandingBy, m.Duty != wire.StandingBy
	givesWay := !b.cfg.Backup || otherActs && !acts || otherActs == acts && b.cfg.Self.String() > m.From.String()
	switch _, fresh := b.partner.trip(now, m); {
	case !fresh || !givesWay:
		b.partner.challenge(now, from, m)
	case m.Duty != wire.Leaving && b.cfg.OnSeatTaken != nil:
		b.cfg.OnSeatTaken()
	}
}
