package peer

import (
	"time"

	"golang.org/x/sys/windows"
)

// uptime reads a clock that runs on during sleep and is never set.
func uptime() time.Duration { return windows.DurationSinceBoot() }
