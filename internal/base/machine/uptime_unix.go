//go:build linux || darwin

package machine

import (
	"time"

	"golang.org/x/sys/unix"
)

// Uptime returns how long ago the system started. It includes sleep, and nobody can set it.
func Uptime() time.Duration {
	var now unix.Timespec
	unix.ClockGettime(uptimeClock, &now) // it fails only for an unknown clock
	return time.Duration(now.Nano())
}
