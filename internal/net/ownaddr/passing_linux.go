package ownaddr

import (
	"encoding/hex"
	"net/netip"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// passingAddresses returns the IPv6 addresses that are temporary or deprecated.
func passingAddresses() []netip.Addr {
	table, _ := os.ReadFile("/proc/net/if_inet6") // without it, there is no IPv6
	return passingIn(string(table))
}

func passingIn(table string) (passing []netip.Addr) {
	for row := range strings.Lines(table) {
		if f := strings.Fields(row); len(f) >= 5 {
			address, _ := hex.DecodeString(f[0])
			flags, _ := hex.DecodeString(f[4])
			if ip, ok := netip.AddrFromSlice(address); ok && len(flags) == 1 && flags[0]&(unix.IFA_F_TEMPORARY|unix.IFA_F_DEPRECATED|unix.IFA_F_DADFAILED) != 0 {
				passing = append(passing, ip)
			}
		}
	}
	return passing
}
