//go:build !plainudp

package socket

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A twin is a further socket on the same port, which only sends. The runtime's poller does not know it. If it did, each train
// that left would wake a thread to say that there is room. A twin also has a buffer, and a queue in the network card, of its own.

// openTwin returns nil if the system allows none.
func (y *system) openTwin() syscall.RawConn {
	y.mu.Lock()
	defer y.mu.Unlock()
	fd, err := unix.Socket(y.family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	twin := os.NewFile(uintptr(fd), "twin")
	closed := y.raw.Control(func(first uintptr) { err = bindBeside(int(first), fd) })
	if closed != nil || err != nil || y.socket.closed.Load() {
		twin.Close()
		return nil
	}
	setDontFragment(uintptr(fd))
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, kernelBufferBytes)
	y.twins = append(y.twins, twin)
	raw, _ := twin.SyscallConn() // it fails only for a nil file
	return raw
}

// bindBeside binds a twin to the first socket's address, and has everything that arrives there go on reaching the first.
func bindBeside(first, twin int) error {
	addr, err := unix.Getsockname(first)
	if err != nil {
		return err
	}
	only, err := unix.GetsockoptInt(first, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY)
	if err == nil {
		_ = unix.SetsockoptInt(twin, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, only)
	}
	chooseFirst := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0}}
	return errors.Join(
		unix.SetsockoptInt(first, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(twin, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.Bind(twin, addr),
		unix.SetsockoptSockFprog(twin, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &chooseFirst),
	)
}

func (y *system) closeTwins() {
	y.mu.Lock()
	defer y.mu.Unlock()
	for _, twin := range y.twins {
		twin.Close()
	}
	y.twins = nil
}
