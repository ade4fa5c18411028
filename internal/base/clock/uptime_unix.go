//go:build linux || darwin

package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// Uptime returns how long the computer has been on, and how much of that it has
// been awake. Both are zero if the system does not say.
func Uptime() (sinceBoot, awake time.Duration) {
	var with, without unix.Timespec
	if unix.ClockGettime(withoutSleep, &without) != nil || unix.ClockGettime(withSleep, &with) != nil {
		return 0, 0
	}
	return time.Duration(with.Nano()), time.Duration(without.Nano())
}
