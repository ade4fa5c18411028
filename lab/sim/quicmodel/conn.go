package quicmodel

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/net/identity"
)

var (
	errSilent = errors.New("timeout: no recent network activity")
	errClosed = errors.New("the peer closed the connection")
	errReset  = errors.New("received a stateless reset")
)

// firstTimeout is the probe timeout until a round trip has been measured.
const firstTimeout = 200 * time.Millisecond

// conn is one end of a connection, and an rpc.Conn.
type conn struct {
	socket *Socket
	id     connID
	self   identity.Key
	peer   rpc.Contact
	ctx    context.Context
	cancel context.CancelFunc
	err    error // why it ended
	due    time.Duration
	heard  time.Duration
	queued []*Datagram // they wait for the budget

	// Until it is open, greeting is sent again at greetAt.
	open             bool
	greeting         kind
	greeted, greetAt time.Duration

	sender
	receiver
	streams  map[uint32]*stream
	opened   uint32 // streams so far
	retired  uint32 // of those, by the listener's word
	arrivals []*stream
}

func (k *Socket) newConn(id connID, self identity.Key, peer rpc.Contact) *conn {
	s := k.stack
	c := &conn{socket: k, id: id, self: self, peer: peer, heard: s.host.Now(), sender: newSender(), streams: map[uint32]*stream{}}
	c.ctx, c.cancel = context.WithCancel(s.life)
	c.ackAt = Never
	return c
}

func (s *Stack) add(c *conn) {
	s.conns, s.byID[c.id] = append(s.conns, c), c
	c.wake()
}

func (c *conn) now() time.Duration { return c.socket.stack.host.Now() }
func (c *conn) poke()              { c.socket.stack.tasks.Poke() }

// wake has the connection look for something to send.
func (c *conn) wake() { c.due, c.socket.stack.due = c.now(), c.now() }

// await fails if ctx or the connection ends before ready.
func (c *conn) await(ctx context.Context, ready func() bool) (err error) {
	c.socket.stack.tasks.Await(time.Time{}, func() bool {
		if err = c.err; err == nil {
			err = ctx.Err()
		}
		return err != nil || ready()
	})
	return err
}

func (k *Socket) Dial(ctx context.Context, self rpc.Identity, to rpc.Contact) (rpc.Conn, error) {
	c := k.newConn(connID{k.stack.host.Number(), true}, self.Key, to)
	c.greet(initial)
	k.stack.add(c)
	if err := c.await(ctx, func() bool { return c.open }); err != nil {
		c.end(err)
		return nil, err
	}
	return c, nil
}

type listener struct {
	socket   *Socket
	self     identity.Key
	door     rpc.AdmitFunc
	arrivals []*conn
}

func (k *Socket) Listen(self rpc.Identity, door rpc.AdmitFunc) (rpc.Listener, error) {
	k.listener = &listener{socket: k, self: self.Key, door: door}
	return k.listener, nil
}

func (l *listener) Accept(ctx context.Context) (c rpc.Conn, _ error) {
	l.socket.stack.tasks.Await(time.Time{}, func() bool { return len(l.arrivals) > 0 || ctx.Err() != nil })
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	c, l.arrivals = l.arrivals[0], l.arrivals[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.socket.listener = nil
	return nil
}

// greet answers a stranger's first or second datagram.
func (k *Socket) greet(from netip.AddrPort, d *Datagram) {
	if k.listener == nil {
		return
	}
	if d.kind == initial {
		k.reply(from, d, retry, retryBytes)
		return
	}
	c := k.newConn(connID{d.conn, false}, k.listener.self, rpc.Contact{Key: d.key, Addr: from})
	admitted, err := k.listener.door(c.ctx, from)
	if err != nil {
		k.reply(from, d, refusal, refusalBytes)
		return
	}
	c.ctx = admitted
	c.greet(welcome)
	k.stack.add(c)
}

func (c *conn) greet(with kind) {
	c.greeting, c.greeted, c.greetAt, c.timeouts = with, c.now(), c.now(), 0
}

// shake takes a datagram of the handshake, and reports whether d is for the open connection.
func (c *conn) shake(d *Datagram) bool {
	switch {
	case c.open:
	case d.kind == retry && c.greeting == initial:
		c.measure(c.now() - c.greeted)
		c.greet(provenInitial)
	case d.kind == refusal:
		c.end(rpc.ErrBusy)
	case d.kind == welcome && c.peer.Key != (identity.Key{}) && d.key != c.peer.Key:
		c.say(closing, refusalBytes)
		c.end(rpc.ErrOtherPeer)
	case d.kind == welcome:
		c.peer.Key = d.key
		c.begin(frame{kind: finished, size: fullBytes})
	case d.kind == finished && c.socket.listener != nil:
		c.measure(c.now() - c.greeted)
		c.begin(frame{kind: confirm, size: confirmBytes})
		c.socket.listener.arrivals = append(c.socket.listener.arrivals, c)
	}
	return c.open && d.kind >= ackOnly
}

func (c *conn) begin(first frame) {
	c.open, c.timeouts, c.control = true, 0, append(c.control, first)
	c.poke()
}

func (c *conn) say(what kind, size int) {
	c.put(&Datagram{Size: size, conn: c.id.number, back: !c.id.dialled, key: c.self, frame: frame{kind: what}})
}

func (c *conn) receive(from netip.AddrPort, d *Datagram) {
	switch {
	case d.kind == closing:
		c.end(errClosed)
	case d.kind == reset:
		if d.key == c.peer.Key {
			c.end(errReset)
		}
	default:
		c.heard, c.pinged = c.now(), false
		if !c.id.dialled { // only the end that dialled may move
			c.peer.Addr = from
		}
		if c.wake(); c.shake(d) {
			c.acknowledged(d.ack)
			c.take(d)
		}
	}
}

// advance does what is due, and returns when the next thing is.
func (c *conn) advance(now time.Duration) time.Duration {
	deadline := c.heard + rpc.IdleTimeout
	if !c.open {
		deadline = c.heard + rpc.HandshakeTimeout
	}
	if now >= deadline {
		c.end(errSilent)
	}
	if c.err != nil {
		return Never
	}
	if c.open {
		return min(deadline, c.send(now))
	}
	if now >= c.greetAt {
		c.say(c.greeting, fullBytes)
		c.greetAt = now + c.timeout()
		c.timeouts++
	}
	return min(deadline, c.greetAt)
}

func (c *conn) end(why error) {
	if c.err == nil {
		c.err = why
		delete(c.socket.stack.byID, c.id)
		c.cancel()
		c.poke()
	}
}

func (c *conn) Peer() rpc.Contact        { return c.peer }
func (c *conn) Context() context.Context { return c.ctx }

func (c *conn) Close() {
	if c.err == nil {
		c.say(closing, packetBytes+frameBytes)
		c.end(net.ErrClosed)
	}
}

func (c *conn) Open(ctx context.Context) (s rpc.Stream, _ error) {
	err := c.await(ctx, func() bool {
		if c.opened-c.retired < rpc.MaxStreams {
			s = c.newStream()
		}
		return s != nil
	})
	return s, err
}

func (c *conn) Accept(ctx context.Context) (s rpc.Stream, _ error) {
	if err := c.await(ctx, func() bool { return len(c.arrivals) > 0 }); err != nil {
		return nil, err
	}
	s, c.arrivals = c.arrivals[0], c.arrivals[1:]
	return s, nil
}
