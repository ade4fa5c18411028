package sender

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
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

// dialler is the tries at one address, of which the first result counts.
type dialler struct {
	*sender
	to      netip.AddrPort
	ctx     context.Context
	finish  context.CancelCauseFunc // its cause is the refusal, if there is one
	winner  atomic.Pointer[connection]
	running sync.WaitGroup
}

// dial tries an address until it is let in, is refused, or is not needed any more. Only a refusal, or the lack of a port, is an error.
func (s *sender) dial(ctx context.Context, to netip.AddrPort, needless func() bool) (_ *connection, err error) {
	d := &dialler{sender: s, to: to}
	d.ctx, d.finish = context.WithCancelCause(ctx)
	for err == nil && d.ctx.Err() == nil && !needless() {
		err = d.tryNewPort(needless)
	}
	d.finish(nil)
	d.running.Wait()
	if winner := d.winner.Load(); winner != nil {
		return winner, nil
	}
	if why := context.Cause(d.ctx); isRefusal(why) {
		return nil, why
	}
	return nil, err
}

// tryNewPort starts tries from one port for portLife. They may outlast that, as they do behind a full modem.
func (d *dialler) tryNewPort(needless func() bool) error {
	port, err := openPort(d.to)
	if err != nil {
		return err
	}
	var tries sync.WaitGroup
	for began := time.Now(); d.ctx.Err() == nil && !needless() && time.Since(began) < portLife; wait.For(d.ctx, d.dialPause()) {
		tries.Go(func() { d.try(port) })
	}
	d.running.Go(func() {
		tries.Wait()
		if winner := d.winner.Load(); winner == nil || winner.port != port {
			port.Close()
		}
	})
	return nil
}

func (d *dialler) try(port *socket.Socket) {
	first, err := d.openStrand(d.ctx, port, d.to, 0)
	if isRefusal(err) {
		d.finish(err)
	}
	if err != nil {
		return
	}
	won := d.winner.CompareAndSwap(nil, d.newConnection(first, port, d.to))
	if !won {
		first.hangUp()
	}
	d.finish(nil)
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
