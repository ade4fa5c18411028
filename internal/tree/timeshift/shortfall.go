package timeshift

import (
	"time"

	"umbra/internal/base/unit"
)

// shortfall is how much less the live stream really leaves of an upload than its children's rates suggest.
// Repairs, handshakes and children that catch up take that.
type shortfall struct {
	rate unit.Rate

	since       unit.Instant
	sent        int           // bytes of the past
	waited      time.Duration // for the uplink, with something to send
	waitedUntil unit.Instant
}

func (s *shortfall) waits(now, until unit.Instant) {
	if until > s.waitedUntil {
		s.waited, s.waitedUntil = s.waited+until.Sub(max(now, s.waitedUntil)), until
	}
}

// round takes the upload that has been thought spare, and the part of it that is sure. Only a second in which the past waited throughout shows how much there is.
func (s *shortfall) round(now unit.Instant, spare, lent unit.Rate) {
	const throughout, learns, forgets = 0.8, 0.7, 0.95
	span := now.Sub(s.since)
	if span < time.Second {
		return
	}
	switch {
	case span > wantedFor:
		s.rate = 0
	case s.waited.Seconds() > throughout*span.Seconds():
		s.rate = max(0, s.rate+(spare-max(lent, unit.RateOf(s.sent, span))).Times(learns))
	default:
		s.rate = s.rate.Times(forgets)
	}
	s.since, s.sent, s.waited = now, 0, 0
}
