//go:build linux || darwin

package tcp

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitUnsent makes writes block once maxUnsent bytes wait in the kernel. Those in flight do not count, so a long path is no slower.
func limitUnsent(socket *net.TCPConn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
	}
}
