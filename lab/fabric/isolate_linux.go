package fabric

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Scratch is a folder in memory that only the isolated lab sees.
const Scratch = "/run"

const isolatedVariable = "UMBRA_LAB_ISOLATED"

func init() {
	// The main thread cannot be thrown away, and /proc/self shows its
	// namespaces, so it must never be the one that enters a host.
	if Isolated() {
		runtime.LockOSThread()
	}
}

// Isolated reports whether this process was started by Isolate.
func Isolated() bool { return os.Getenv(isolatedVariable) != "" && os.Getpid() == 1 }

// Isolate runs this program again, with the same arguments, as the first
// process of new process, mount and network namespaces, and returns its exit
// code. However either process ends, the kernel then ends every peer and frees
// every host and disk. The copy finds files at descriptors 3 and up, and must
// call Settle.
//
// With keepNetwork the copy itself stays on the machine's network, to reach
// other machines. Its hosts still have no way out but the switch.
func Isolate(ctx context.Context, keepNetwork bool, files ...*os.File) (int, error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	cmd := exec.CommandContext(ctx, self, os.Args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stdout, os.Stderr, files
	cmd.Env = append(os.Environ(), isolatedVariable+"=1")
	attr := &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL}
	if !keepNetwork {
		attr.Cloneflags |= unix.CLONE_NEWNET
	}
	cmd.SysProcAttr = attr
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(unix.SIGTERM) }, 10*time.Second

	err = onSpareThread(func() error {
		// The copy inherits real-time priority, so that busy peers cannot
		// delay the switch or the checker. Where that is not allowed, the
		// measured lateness shows whether it mattered.
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}, 0)
		return cmd.Run()
	})
	var exit *exec.ExitError
	switch {
	case ctx.Err() != nil:
		return 0, context.Cause(ctx)
	case errors.As(err, &exit) && exit.Exited():
		return exit.ExitCode(), nil
	case err != nil:
		return 0, fmt.Errorf("run in new namespaces: %w", err)
	}
	return 0, nil
}

// Settle gives the isolated process its own /proc and Scratch.
func Settle() error {
	err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
	if err == nil {
		err = errors.Join(
			unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""),
			unix.Mount("tmpfs", Scratch, "tmpfs", 0, "size=90%"))
	}
	if err != nil {
		return fmt.Errorf("mount the lab's own folders: %w", err)
	}
	return nil
}

// Usable returns why the lab cannot run on this machine, or nil.
func Usable() error {
	tun, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("the lab needs TUN devices: %w", err)
	}
	tun.Close()
	if os.Geteuid() != 0 {
		return errors.New("the lab needs root, to make namespaces")
	}
	if err := onSpareThread(func() error { return unix.Unshare(unix.CLONE_NEWNET) }); err != nil {
		return fmt.Errorf("the lab needs network namespaces: %w", err)
	}
	return nil
}
