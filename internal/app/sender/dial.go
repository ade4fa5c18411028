package sender

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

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
	won := make(chan *connection, 1)
	var tries sync.WaitGroup
	for began := time.Now(); dialling.Err() == nil && !needless() && time.Since(began) < portLife; wait.For(dialling, s.dialPause()) {
		tries.Go(func() {
			c, err := s.connect(dialling, port, to)
			if isRefusal(err) {
				finish(err)
			}
			if err != nil {
				return
			}
			select {
			case won <- c:
				finish(nil)
			default:
				c.quic.CloseWithError(uplink.Done, "")
			}
		})
	}
	finish(nil)
	tries.Wait()
	if len(won) > 0 {
		return <-won, nil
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

// connect makes one try: the handshake, in which the origin proves its key, and the Hello, in which the sender does.
func (s *sender) connect(ctx context.Context, port *socket.Socket, to netip.AddrPort) (*connection, error) {
	conn, err := uplink.Dial(ctx, port.QUIC(), to, s.cfg.Link.Key)
	if err != nil {
		return nil, uplink.Explain(err)
	}
	hangUp := func() { conn.CloseWithError(uplink.Done, "") }
	keep := context.AfterFunc(ctx, hangUp)
	c := &connection{sender: s, quic: conn, ctx: conn.Context(), port: port, addr: to}
	err = c.greet()
	keep()
	if err != nil {
		hangUp()
		return nil, uplink.Explain(err)
	}
	return c, nil
}

func (c *connection) greet() error {
	// Their order is also their priority.
	for urgency, stream := range []**quic.Stream{&c.control, &c.live, &c.archive} {
		opened, err := c.quic.OpenStream()
		if err != nil {
			return err
		}
		opened.SetPriority(int8(urgency), false)
		*stream = opened
	}
	proof, err := uplink.Proof(c.quic, c.cfg.Key)
	if err != nil {
		return err
	}
	asked := c.now()
	if err := uplink.Write(c.control, uplink.Hello{Version: uplink.Version, Tape: c.spool.Tape(), Proof: proof}); err != nil {
		return err
	}
	c.welcome, err = uplink.Read[uplink.Welcome](c.control, uplink.SmallMessage)
	if err == nil {
		c.welcome.Pong.Asked = asked
		c.hear(c.welcome.Pong)
	}
	return err
}
