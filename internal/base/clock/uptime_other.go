//go:build !linux && !darwin && !windows && !js

package clock

import "time"

// Uptime returns zeros, because this system does not say how long it has been on.
func Uptime() (sinceBoot, awake time.Duration) { return 0, 0 }
