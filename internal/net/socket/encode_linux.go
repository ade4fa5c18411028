//go:build !plainudp

package socket

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

func appendSegmentSize(control []byte, segment int) []byte {
	control, body := appendControl(control, unix.IPPROTO_UDP, unix.UDP_SEGMENT, 2)
	binary.NativeEndian.PutUint16(body, uint16(segment))
	return control
}

func appendSource(control []byte, local netip.Addr) []byte {
	if local.Is4() {
		control, body := appendControl(control, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo)
		(*unix.Inet4Pktinfo)(unsafe.Pointer(&body[0])).Spec_dst = local.As4()
		return control
	}
	control, body := appendControl(control, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)
	*(*[16]byte)(body) = local.As16()
	return control
}

// appendControl adds a zeroed message within control's capacity.
func appendControl(control []byte, level, kind int32, size int) (all, body []byte) {
	all = control[:len(control)+unix.CmsgSpace(size)]
	message := all[len(control):]
	clear(message)
	h := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	h.Level, h.Type = level, kind
	h.SetLen(unix.CmsgLen(size))
	return all, message[unix.CmsgLen(0):]
}

// readAddress also reads an IPv4 address, which starts with the same fields.
func readAddress(raw *unix.RawSockaddrInet6) netip.AddrPort {
	port := binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:])
	if raw.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(raw.Addr).Unmap(), port)
}

// writeAddress returns the length of what it wrote. An IPv6 address stays one
// on an IPv4 socket, and the kernel refuses it.
func writeAddress(raw *unix.RawSockaddrInet6, addr netip.AddrPort, family int) int {
	*raw = unix.RawSockaddrInet6{Family: unix.AF_INET6}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:], addr.Port())
	if family == unix.AF_INET && addr.Addr().Is4() {
		raw.Family = unix.AF_INET
		(*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr = addr.Addr().As4()
		return unix.SizeofSockaddrInet4
	}
	raw.Addr = addr.Addr().As16()
	return unix.SizeofSockaddrInet6
}
