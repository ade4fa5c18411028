package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Uptime returns how long the computer has been on, and how much of that it has
// been awake. Both are zero if the system does not say.
func Uptime() (sinceBoot, awake time.Duration) {
	var ticks uint64 // of 100 ns
	query := windows.NewLazySystemDLL("kernel32.dll").NewProc("QueryUnbiasedInterruptTime")
	if ok, _, _ := query.Call(uintptr(unsafe.Pointer(&ticks))); ok == 0 {
		return 0, 0
	}
	return windows.DurationSinceBoot(), time.Duration(ticks * 100)
}
