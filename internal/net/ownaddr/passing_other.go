//go:build !linux && !darwin && !windows

package ownaddr

import "net/netip"

// passingAddresses are not known on this system.
func passingAddresses() []netip.Addr { return nil }
