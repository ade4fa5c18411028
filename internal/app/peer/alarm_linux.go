package peer

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm is a one-shot timer for pacing. It is a timerfd in the runtime's
// poller, because a runtime timer is rounded to a millisecond and wakes the
// monitor thread as well each time it fires.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
	fd   uintptr
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "alarm"), fd: uintptr(fd)}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// set replaces the pending ring, if any. It must not be called after close.
func (a *alarm) set(wait time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(wait), 1))} // zero would disarm
	unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

// serve calls ring once at first and then at each expiry, until close. The
// poller is edge-triggered and set clears the count, so nothing is ever read.
func (a *alarm) serve(ring func()) {
	_ = a.raw.Read(func(uintptr) bool { // fails only by being closed
		ring()
		return false
	})
}

func (a *alarm) close() { a.file.Close() }
