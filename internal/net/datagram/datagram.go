// Package datagram has the types that pass between the lanes and whatever carries
// them: a UDP socket in a program, and WebRTC connections in a browser.
package datagram

import (
	"net/netip"
	"time"
)

// Path is a datagram's remote and local address. Local is set only on a socket that
// listens on every address of its host; answering from it keeps replies
// acceptable to the firewall of whoever asked.
type Path struct {
	Remote netip.AddrPort
	Local  netip.Addr
	// OverUDP says that the other end was heard over UDP. A TCP connection from the same address is then
	// somebody else's, since a router numbers its UDP and TCP ports apart.
	OverUDP bool
}

// Datagram is one received datagram. Data is valid until the handler returns.
type Datagram struct {
	Path
	Data []byte
	// Arrived is the kernel's wall clock at arrival, in Unix nanoseconds, or zero if unknown.
	Arrived int64
	// HungUp says that the other end has closed the path's connection. Data then means nothing.
	HungUp bool
}

// A server that is StaleAfter behind with its reading ignores newcomers, so that it gets to its children's reports. The newcomers try again.
const StaleAfter = 150 * time.Millisecond

// Waited returns how long the datagram has lain in the socket, or zero if that is not known.
func (d *Datagram) Waited(now time.Time) time.Duration {
	if d.Arrived == 0 {
		return 0
	}
	return max(time.Duration(now.UnixNano()-d.Arrived), 0)
}

// Outbox sends datagrams in batches, and keeps the order of those on one path. It is not safe for concurrent use.
type Outbox interface {
	// Queue returns room for a datagram, which the caller fills before its next call.
	Queue(path Path, size int) []byte
	// Flush sends what was queued.
	Flush()
}

// Port sends and receives a program's datagrams. The UDP socket is one, and each further carrier wraps another.
type Port interface {
	// Serve hands each batch of datagrams to handle, until the socket is closed. handle may be
	// called from several goroutines at once, and may change the batch.
	Serve(handle func([]Datagram)) error
	Outbox
	// NewOutbox returns one more, for another goroutine to send through. Its Flush may wait a moment for the network card.
	NewOutbox() Outbox
	// Write sends one datagram at once, or loses it. Any goroutine may call it.
	Write(path Path, data []byte)
}
