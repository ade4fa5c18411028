package peer

import (
	"time"

	"umbra/internal/base/unit"
)

// RecentMean is a rate's mean over the last whole second, which is one chunk.
type RecentMean struct {
	Value     unit.Rate
	began, at unit.Instant
	rate      unit.Rate // in force since at
	bytes     int       // that the rates allowed from began to at
}

// Set says that the rate is r from now on.
func (m *RecentMean) Set(now unit.Instant, r unit.Rate) {
	if m.began == 0 {
		m.Value, m.began, m.at = r, now, now
	}
	m.bytes += m.rate.Bytes(now.Sub(m.at))
	m.rate, m.at = r, now
	if span := now.Sub(m.began); span >= time.Second {
		m.Value, m.began, m.bytes = unit.RateOf(m.bytes, span), now, 0
	}
}
