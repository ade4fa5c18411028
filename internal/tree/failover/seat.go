package failover

import (
	"cmp"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// A broadcast has two seats, the first origin's and the backup's. Chunk numbers and decisions tell the origins apart by their seats,
// so two in one seat never work together.

// onSameSeat takes a verified beacon from an origin in this one's seat. The one with less of the show gives way.
// Of two equal backups that is the one with the higher name. Two equal first origins are both told, since one may be unable to change.
func (b *Broadcaster) onSameSeat(now unit.Instant, from netip.AddrPort, m *wire.Beacon) {
	order := cmp.Compare(shareOfShow(b.duty(), b.Feed.silence(now)), shareOfShow(m.Duty, m.Silence))
	if order == 0 && b.cfg.Backup {
		order = cmp.Compare(m.From.String(), b.cfg.Self.String())
	}
	switch _, fresh := b.partner.trip(now, m); {
	case !fresh || order > 0:
		b.partner.challenge(now, from, m)
	case b.cfg.Backup && b.mayHearFirst(now): // both seats are taken, so it stands by as a third
	case m.Duty != wire.Leaving && b.cfg.OnSeatTaken != nil:
		b.cfg.OnSeatTaken(order == 0)
	}
}

// mayHearFirst reports whether a backup has lately heard a first origin, or has not run long enough to tell.
// That origin sends to one backup at a time, so each of two can miss it for PartnerLostAfter.
func (b *Broadcaster) mayHearFirst(now unit.Instant) bool {
	heard := b.partner.heardAt != 0 && now.Sub(b.partner.heardAt) < 3*tuning.PartnerLostAfter
	return heard || now.Add(-b.clock.offset).Sub(b.late.startedAt) < tuning.SeekEvery
}

// shareOfShow ranks an origin by what viewers would lose if it started again.
func shareOfShow(duty wire.Duty, sourceSilent time.Duration) int {
	switch {
	case duty == wire.StandingBy:
		return 0
	case duty != wire.Acting:
		return 1
	case sourceSilent >= tuning.SourceLostAfter:
		return 2
	}
	return 3
}
