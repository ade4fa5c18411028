package ownline

import (
	"net"
	"net/netip"
	"os"
	"strings"
)

// hardwareAddress returns a neighbour's address from the system's ARP table, or nil. It is empty while the system is asking.
func hardwareAddress(neighbour netip.Addr) net.HardwareAddr {
	table, _ := os.ReadFile("/proc/net/arp") // without it, the neighbour is not known
	return findInARPTable(string(table), neighbour)
}

func findInARPTable(table string, neighbour netip.Addr) net.HardwareAddr {
	const incomplete = "0x0"
	for row := range strings.Lines(table) {
		if f := strings.Fields(row); len(f) >= 4 && f[0] == neighbour.String() {
			if f[2] == incomplete {
				return net.HardwareAddr{}
			}
			address, _ := net.ParseMAC(f[3])
			return address
		}
	}
	return nil
}
