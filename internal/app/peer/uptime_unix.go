//go:build linux || darwin

package peer

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime reads a clock that runs on during sleep and is never set.
func uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(uptimeClock, &t) // fails only for an unknown clock
	return time.Duration(t.Nano())
}
