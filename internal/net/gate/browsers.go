package gate

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
)

const (
	// MostBrowsers is how many handshakes with browsers a program starts in a second, however large it is.
	MostBrowsers = 2000
	// browsersPerCore keeps those handshakes to a quarter of the processor.
	browsersPerCore = 250
	// browserBytes is what a program sends in one of them, with the IP and UDP headers and a data channel.
	browserBytes = 1640
	// browserBurst is the time whose handshakes may all come at once.
	browserBurst = 500 * time.Millisecond
	// leastBurst is how many may come at once however slow the line is, because a new relay's slots draw that many joiners to its introducer.
	leastBurst = 8
	// maxRefused bounds the callers that are counted as unanswered.
	maxRefused = 1 << 16
)

// BrowsersOn returns how many handshakes with browsers a computer with so many cores makes in a second.
func BrowsersOn(cores int) int { return min(cores*browsersPerCore, MostBrowsers) }

// Browsers limits the handshakes that a program starts with browsers. It reads no clock, so the simulator uses it too.
type Browsers struct {
	sent unit.Bucket
	// The callers that have been refused since the last sweep, and in the span before it.
	refused, refusedBefore map[netip.AddrPort]bool
	sweptAt                unit.Instant
}

// Admits counts one handshake, if it fits both the upload that handshakes may use and a computer with so many cores.
func (b *Browsers) Admits(now unit.Instant, from netip.AddrPort, upload unit.Rate, cores int) bool {
	most := unit.RateOf(BrowsersOn(cores)*browserBytes, time.Second)
	rate := min(upload, most)
	if rate > 0 && b.sent.Take(now, rate, browserBytes, max(browserBurst, rate.Time(leastBurst*browserBytes))) {
		return true
	}
	b.sweep(now)
	if b.refused == nil {
		b.refused = map[netip.AddrPort]bool{}
	}
	if len(b.refused) < maxRefused {
		b.refused[from] = true
	}
	return false
}

// Unanswered returns how many browsers have been refused in about the last second.
func (b *Browsers) Unanswered(now unit.Instant) int {
	b.sweep(now)
	return max(len(b.refused), len(b.refusedBefore))
}

func (b *Browsers) sweep(now unit.Instant) {
	switch since := now.Sub(b.sweptAt); {
	case since >= 2*time.Second:
		b.refused, b.refusedBefore, b.sweptAt = nil, nil, now
	case since >= time.Second:
		b.refused, b.refusedBefore, b.sweptAt = nil, b.refused, now
	}
}
