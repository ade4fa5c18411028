package ownline

import (
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/net/route"
)

// hardwareAddress returns a neighbour's address from the system's ARP table, or nil. It is empty while the system is asking.
func hardwareAddress(neighbour netip.Addr) net.HardwareAddr {
	table, _ := route.FetchRIB(syscall.AF_INET, syscall.NET_RT_FLAGS, syscall.RTF_LLINFO) // without it, the neighbour is not known
	rows, _ := route.ParseRIB(syscall.NET_RT_FLAGS, table)
	for _, row := range rows {
		if m, ok := row.(*route.RouteMessage); ok && len(m.Addrs) > syscall.RTAX_GATEWAY {
			ip, isIP := m.Addrs[syscall.RTAX_DST].(*route.Inet4Addr)
			link, isLink := m.Addrs[syscall.RTAX_GATEWAY].(*route.LinkAddr)
			if isIP && isLink && ip.IP == neighbour.As4() {
				return append(net.HardwareAddr{}, link.Addr...)
			}
		}
	}
	return nil
}
