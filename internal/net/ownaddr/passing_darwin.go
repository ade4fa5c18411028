package ownaddr

import (
	"encoding/binary"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From netinet6/in6_var.h.
const (
	getAddressFlags = 0xc1206949 // SIOCGIFAFLAG_IN6
	flagDeprecated  = 0x10
	flagTemporary   = 0x80
)

// flagsRequest is struct in6_ifreq. The flags come back in the address's place.
type flagsRequest struct {
	name    [unix.IFNAMSIZ]byte
	address unix.RawSockaddrInet6
	_       [288 - unix.IFNAMSIZ - unix.SizeofSockaddrInet6]byte
}

// passingAddresses returns the IPv6 addresses that are temporary or deprecated.
func passingAddresses() (passing []netip.Addr) {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	interfaces, _ := net.Interfaces() // an address that cannot be asked about counts as lasting
	for _, device := range interfaces {
		addrs, _ := device.Addrs()
		for _, a := range addrs {
			request := flagsRequest{address: unix.RawSockaddrInet6{Len: unix.SizeofSockaddrInet6, Family: unix.AF_INET6, Addr: ipOf(a).As16()}}
			copy(request.name[:], device.Name)
			//lint:ignore SA1019 x/sys has no wrapper for this request
			_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), getAddressFlags, uintptr(unsafe.Pointer(&request)))
			if errno == 0 && binary.NativeEndian.Uint32((*[4]byte)(unsafe.Pointer(&request.address))[:])&(flagDeprecated|flagTemporary) != 0 {
				passing = append(passing, ipOf(a))
			}
		}
	}
	return passing
}
