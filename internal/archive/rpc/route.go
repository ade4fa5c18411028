package rpc

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"umbra/internal/base/task"
)

// HasRoute reports whether the socket can send to an address without a translator. A simulated one cannot tell, and says that it can.
func (e *Endpoint) HasRoute(to netip.AddrPort) bool {
	socket, real := e.Socket.(QUIC)
	if !real {
		return true
	}
	local := addrOf(socket.Transport.Conn.LocalAddr())
	if local.Addr() != netip.IPv6Unspecified() && !SameFamily(local, to) {
		return false
	}
	// Connecting a UDP socket sends nothing, but fails without a route.
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// otherFamilyAfter is how long a client's dial has to itself, before one to the keeper's other address begins.
const otherFamilyAfter = 500 * time.Millisecond

// dialRouted dials a peer, at its address in the other family if this end has a route only to that one. A client with both routes tries both, since a
// route may carry nothing. A keeper or an origin does not: its test of reach depends on the family, and its calls show that a record's address is true.
func (e *Endpoint) dialRouted(to Contact) (Conn, error) {
	other := Contact{Key: to.Key}
	if e.OtherAddr != nil {
		other.Addr = e.OtherAddr(to)
	}
	usable := other.Addr.IsValid() && e.Allowed(other.Addr) && e.HasRoute(other.Addr)
	switch {
	case usable && !e.HasRoute(to.Addr):
		return e.Socket.Dial(e.life, e.self, other)
	case usable && e.Introduced:
		return e.dialEither(to, other)
	}
	return e.Socket.Dial(e.life, e.self, to)
}

// dialEither returns the answer from whichever of a keeper's addresses gives one first.
func (e *Endpoint) dialEither(first, second Contact) (Conn, error) {
	ctx, stop := context.WithCancel(e.life)
	defer stop()
	dial := func(to Contact) (Conn, error) {
		conn, err := e.Socket.Dial(ctx, e.self, to)
		if err == nil || errors.Is(err, ErrBusy) {
			stop()
		}
		return conn, err
	}
	var spare Conn
	var spareErr error
	later := task.NewGroup(ctx)
	later.Go(func() {
		if task.Sleep(ctx, otherFamilyAfter) {
			spare, spareErr = dial(second)
		}
	})
	conn, err := dial(first)
	later.Wait()
	switch {
	case err != nil && (spare != nil || errors.Is(spareErr, ErrBusy)):
		return spare, spareErr
	case spare != nil:
		spare.Close()
	}
	return conn, err
}
