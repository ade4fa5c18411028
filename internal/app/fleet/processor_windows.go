package fleet

import (
	"time"

	"golang.org/x/sys/windows"
)

// processorTime is what this process has used so far.
func processorTime() (used time.Duration) {
	const tick = 100 * time.Nanosecond
	var began, ended, kernel, user windows.Filetime
	windows.GetProcessTimes(windows.CurrentProcess(), &began, &ended, &kernel, &user) // a process may always ask about itself
	for _, part := range []windows.Filetime{kernel, user} {
		used += (time.Duration(part.HighDateTime)<<32 | time.Duration(part.LowDateTime)) * tick
	}
	return used
}
