package gate

import (
	"time"

	"umbra/internal/base/unit"
)

const (
	// MostBrowsers is how many handshakes with browsers a program starts in a second, however large it is. That takes 1.2 cores.
	MostBrowsers = 1000
	// browsersPerCore keeps those handshakes to a quarter of the processor.
	browsersPerCore = 200
	// browserBytes is what a program sends in one of them, with the IP and UDP headers and a data channel.
	browserBytes = 1640
	// browserBurst is the time whose handshakes may all come at once.
	browserBurst = 500 * time.Millisecond
)

// Browsers limits the handshakes that a program starts with browsers. It reads no clock, so the simulator uses it too.
type Browsers struct{ sent unit.Bucket }

// Admits counts one handshake, if it fits both the upload that handshakes may use and a computer with so many cores.
func (b *Browsers) Admits(now unit.Instant, upload unit.Rate, cores int) bool {
	most := unit.RateOf(min(cores*browsersPerCore, MostBrowsers)*browserBytes, time.Second)
	return upload > 0 && b.sent.Take(now, min(upload, most), browserBytes, browserBurst)
}
