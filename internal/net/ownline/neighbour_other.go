//go:build !linux && !darwin && !windows

package ownline

import (
	"net"
	"net/netip"
)

// hardwareAddress is not known on this system. The viewers at one public address then count as one line.
func hardwareAddress(netip.Addr) net.HardwareAddr { return nil }
