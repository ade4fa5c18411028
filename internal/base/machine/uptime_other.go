//go:build !linux && !darwin

package machine

import "time"

// Uptime is always zero on this system, where Boot fails too.
func Uptime() time.Duration { return 0 }
