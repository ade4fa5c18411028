package sender

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/wait"
	"umbra/internal/net/socket"
)

const (
	// dialEvery is the time between handshakes while no origin answers. QUIC doubles its own wait at each try, and would miss the line's return by seconds.
	dialEvery = 200 * time.Millisecond
	// calmDialEvery takes its place once the line has worked for a while, so that it is the address that is down.
	calmDialEvery = time.Second
	// portLife is how long one port is tried. A router may keep sending a port's packets from an address that it no longer has.
	portLife = 4 * time.Second
)

// dial tries an address from a new port, until it is let in, is refused, is not needed any more or has used up portLife. Only a refusal is an error.
func (s *sender) dial(ctx context.Context, to netip.AddrPort, needless func() bool) (*connection, error) {
	port, err := openPort(to)
	if err != nil {
		return nil, err
	}
	// The first result is the cause with which dialling ends.
	dialling, finish := context.WithCancelCause(ctx)
	defer finish(nil)
	won := make(chan *strand, 1)
	var tries sync.WaitGroup
	for began := time.Now(); dialling.Err() == nil && !needless() && time.Since(began) < portLife; wait.For(dialling, s.dialPause()) {
		tries.Go(func() {
			first, err := s.openStrand(dialling, port, to, 0)
			if isRefusal(err) {
				finish(err)
			}
			if err != nil {
				return
			}
			select {
			case won <- first:
				finish(nil)
			default:
				first.hangUp()
			}
		})
	}
	finish(nil)
	tries.Wait()
	if len(won) > 0 {
		return s.newConnection(<-won, port, to), nil
	}
	port.Close()
	if why := context.Cause(dialling); isRefusal(why) {
		return nil, why
	}
	return nil, nil
}

func isRefusal(err error) bool {
	_, final := errors.AsType[uplink.Refusal](err)
	return final || err == uplink.ErrKeyHeld
}

func (s *sender) dialPause() time.Duration {
	for _, c := range s.origins.answering() {
		if c.steadyFor() > portLife {
			return calmDialEvery
		}
	}
	return dialEvery
}

// openPort binds no address, unless the origin is on this computer, so that the port outlives a change of address.
func openPort(to netip.AddrPort) (*socket.Socket, error) {
	local := ":0"
	if to.Addr().IsLoopback() {
		local = netip.AddrPortFrom(to.Addr(), 0).String()
	}
	return socket.ListenQUIC(local)
}
