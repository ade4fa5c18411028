package clock

import "time"

var loaded = time.Now()

// Uptime counts from 1970. A browser's steady clock stops while the device sleeps or its screen is
// locked, and only the wall clock shows that. So setting the wall clock forward also counts as a sleep.
func Uptime() (sinceBoot, awake time.Duration) {
	now := time.Now()
	return time.Duration(now.UnixNano()), now.Sub(loaded)
}
