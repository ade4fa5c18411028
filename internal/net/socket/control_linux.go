package socket

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// readControl reads a message's ancillary data, in which the kernel puts the IP layer's last.
func readControl(control []byte) (about ancillary) {
	for len(control) >= unix.SizeofCmsghdr {
		h, body, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		if about.ip == nil && (h.Level == unix.IPPROTO_IP || h.Level == unix.IPPROTO_IPV6) {
			about.ip = control
		}
		switch {
		case h.Level == unix.SOL_SOCKET && h.Type == unix.SO_TIMESTAMPNS_NEW && len(body) >= 16:
			about.arrived = int64(binary.NativeEndian.Uint64(body)*1e9 + binary.NativeEndian.Uint64(body[8:]))
		case h.Level == unix.IPPROTO_UDP && h.Type == unix.UDP_GRO && len(body) >= 4:
			about.segment = int(binary.NativeEndian.Uint32(body))
		case h.Level == unix.IPPROTO_UDP && h.Type == unix.UDP_SEGMENT && len(body) >= 2:
			about.segment = int(binary.NativeEndian.Uint16(body))
		case h.Level == unix.IPPROTO_IPV6 && h.Type == unix.IPV6_PKTINFO && len(body) >= 16:
			about.local = netip.AddrFrom16([16]byte(body)).Unmap()
		case h.Level == unix.IPPROTO_IP && h.Type == unix.IP_PKTINFO && len(body) >= unix.SizeofInet4Pktinfo:
			about.local = netip.AddrFrom4([4]byte(body[8:]))
		}
		control = rest
	}
	return about
}

// setDontFragment also ignores what ICMP says of a path's size, which anyone can forge.
func setDontFragment(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
}
