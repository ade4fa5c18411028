package ownline

import (
	"encoding/binary"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/windows"
)

var sendARP = windows.NewLazySystemDLL("iphlpapi.dll").NewProc("SendARP")

// hardwareAddress returns a neighbour's address, from the system's ARP table if it is there, or nil.
func hardwareAddress(neighbour netip.Addr) net.HardwareAddr {
	var address [8]byte
	length, ip := uint32(len(address)), binary.NativeEndian.Uint32(neighbour.AsSlice())
	if status, _, _ := sendARP.Call(uintptr(ip), 0, uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&length))); status != 0 {
		return nil
	}
	return address[:min(int(length), len(address))]
}
