//go:build darwin || freebsd

package socket

import (
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
)

// readControl finds the local address in a message's ancillary data. Only Linux sends and receives trains.
func readControl(control []byte) ancillary {
	var four ipv4.ControlMessage
	var six ipv6.ControlMessage
	_, _ = four.Parse(control), six.Parse(control) // without an address, the system chooses one
	local, ok := netip.AddrFromSlice(six.Dst)
	if !ok {
		local, _ = netip.AddrFromSlice(four.Dst)
	}
	return ancillary{local: local.Unmap(), ip: control}
}

func setDontFragment(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_DONTFRAG, 1)
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, 1)
}
