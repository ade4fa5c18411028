package ownaddr

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/windows"
)

// passingAddresses returns the IPv6 addresses that are temporary or deprecated.
func passingAddresses() (passing []netip.Addr) {
	var table *windows.MibUnicastIpAddressTable
	if windows.GetUnicastIpAddressTable(windows.AF_INET6, &table) != nil {
		return nil
	}
	defer windows.FreeMibTable(unsafe.Pointer(table))
	for _, row := range unsafe.Slice(&table.Table[0], table.NumEntries) {
		if row.SuffixOrigin == windows.IpSuffixOriginRandom || row.DadState != windows.IpDadStatePreferred {
			passing = append(passing, netip.AddrFrom16(row.Address.Addr))
		}
	}
	return passing
}
