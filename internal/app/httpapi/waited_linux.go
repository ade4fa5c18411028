package httpapi

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// watchForFreezes has nothing to do, since the kernel knows when each request came.
func watchForFreezes() {}

// waited returns how long ago the kernel got the last of a connection's bytes.
func waited(conn net.Conn) time.Duration {
	return time.Duration(tcpInfo(conn).Last_data_recv) * time.Millisecond
}

// hasHungUp reports whether the other end has closed the connection, even if this process has yet to read that far.
func hasHungUp(conn net.Conn) bool {
	state := tcpInfo(conn).State
	return state == unix.BPF_TCP_CLOSE_WAIT || state == unix.BPF_TCP_CLOSE
}

// tcpInfo returns zeros if the kernel does not say.
func tcpInfo(conn net.Conn) (info unix.TCPInfo) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return info
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return info
	}
	raw.Control(func(fd uintptr) {
		got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			info = *got
		}
	})
	return info
}
