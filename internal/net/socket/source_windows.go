package socket

import (
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/windows"
)

const (
	controlHeaderBytes = int(unsafe.Sizeof(windows.WSACMSGHDR{}))
	controlAlignment   = int(unsafe.Sizeof(uintptr(0)))
	interfaceBytes     = 4 // they follow the address, and zero leaves the choice to the system
)

func aligned(size int) int { return (size + controlAlignment - 1) &^ (controlAlignment - 1) }

// reportDestinations has the system say which of its addresses each datagram came to. Each family has an option of its own.
func reportDestinations(conn *net.UDPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { // a socket without one of the families refuses that option
		_ = windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_IP, windows.IP_PKTINFO, 1)
		_ = windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_IPV6, windows.IPV6_PKTINFO, 1)
	})
}

// sourceControl returns the control data that sends a datagram from a local address.
func sourceControl(local netip.Addr) []byte {
	size := controlHeaderBytes + local.BitLen()/8 + interfaceBytes
	control := make([]byte, aligned(size))
	h := (*windows.WSACMSGHDR)(unsafe.Pointer(&control[0]))
	if h.Len, h.Level, h.Type = uintptr(size), windows.IPPROTO_IPV6, windows.IPV6_PKTINFO; local.Is4() {
		h.Level, h.Type = windows.IPPROTO_IP, windows.IP_PKTINFO
	}
	copy(control[controlHeaderBytes:], local.AsSlice())
	return control
}

// readControl finds the local address in a message's ancillary data. Only Linux sends and receives trains.
func readControl(control []byte) (about ancillary) {
	for len(control) >= controlHeaderBytes {
		h := (*windows.WSACMSGHDR)(unsafe.Pointer(&control[0]))
		size := int(h.Len)
		if size < controlHeaderBytes+interfaceBytes || size > len(control) {
			break
		}
		if h.Level == windows.IPPROTO_IP && h.Type == windows.IP_PKTINFO || h.Level == windows.IPPROTO_IPV6 && h.Type == windows.IPV6_PKTINFO {
			local, _ := netip.AddrFromSlice(control[controlHeaderBytes : size-interfaceBytes])
			about.local = local.Unmap()
		}
		control = control[min(aligned(size), len(control)):]
	}
	return about
}

// dontFragment is both IP_DONTFRAGMENT and IPV6_DONTFRAG.
const dontFragment = 14

func setDontFragment(fd uintptr) {
	_ = windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_IP, dontFragment, 1)
	_ = windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_IPV6, dontFragment, 1)
}
