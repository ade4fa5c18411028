//go:build !linux && !darwin && !freebsd && !windows

package socket

import (
	"net"
	"net/netip"
)

// On other systems the socket has no options, and the system chooses each datagram's source.

func reportDestinations(*net.UDPConn) error { return nil }
func sourceControl(netip.Addr) []byte       { return nil }
func readControl([]byte) ancillary          { return ancillary{} }
func setDontFragment(uintptr)               {}
