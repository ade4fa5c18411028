// Package datagram has the types that pass between the lanes and whatever carries
// them: a UDP socket in a program, and WebRTC connections in a browser.
package datagram

import "net/netip"

// Path is a datagram's remote and local address. Local is set only on a socket that
// listens on every address of a Linux host; answering from it keeps replies
// acceptable to the firewall of whoever asked.
type Path struct {
	Remote netip.AddrPort
	Local  netip.Addr
}

// Datagram is one received datagram. Data is valid until the handler returns.
type Datagram struct {
	Path
	Data []byte
	// Arrived is the kernel's wall clock at arrival, in Unix nanoseconds, or zero if unknown.
	Arrived int64
}
