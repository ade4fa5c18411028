package socket

import (
	"cmp"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/net/ipv4"

	"umbra/internal/net/nat64"
)

// quicConn is the socket as quic-go sees it. It reads from the inbox that
// Serve fills, and writes straight to the socket once the limiter allows.
// Having ReadBatch and WriteMsgUDP keeps quic-go on its batched, segmented path.
type quicConn struct {
	traffic   atomic.Int64 // bytes sent, with their headers
	conn      udpConn
	nat64     *nat64.Translator
	strangers *strangers
	tunnel    Tunnel // usually nil
	inbox     *inbox
	limiter   *limiter
	inUse     atomic.Bool // until it is, QUIC datagrams are dropped and not queued
}

// udpConn is the part of net.UDPConn that quicConn uses.
type udpConn interface {
	syscall.Conn
	LocalAddr() net.Addr
	SetReadBuffer(bytes int) error
	SetWriteBuffer(bytes int) error
	WriteMsgUDP(b, oob []byte, addr *net.UDPAddr) (n, oobn int, err error)
}

var _ quic.OOBCapablePacketConn = (*quicConn)(nil)

func newQUICConn(conn *net.UDPConn, translator *nat64.Translator) *quicConn {
	return &quicConn{conn: conn, nat64: translator, strangers: new(strangers), inbox: newInbox(), limiter: newLimiter()}
}

func (c *quicConn) ReadBatch(messages []ipv4.Message, _ int) (int, error) {
	return c.inbox.take(messages)
}

func (c *quicConn) ReadMsgUDP(b, oob []byte) (n, oobn, flags int, addr *net.UDPAddr, err error) {
	message := []ipv4.Message{{Buffers: [][]byte{b}, OOB: oob}}
	if _, err := c.inbox.take(message); err != nil {
		return 0, 0, 0, nil, err
	}
	return message[0].N, message[0].NN, 0, message[0].Addr.(*net.UDPAddr), nil
}

func (c *quicConn) ReadFrom(b []byte) (int, net.Addr, error) {
	n, _, _, addr, err := c.ReadMsgUDP(b, nil)
	return n, addr, err
}

// WriteMsgUDP cuts a train into bursts short enough for the present rate, so
// that live traffic never waits long behind one in the modem's queue.
func (c *quicConn) WriteMsgUDP(b, oob []byte, addr *net.UDPAddr) (n, oobn int, err error) {
	segment := cmp.Or(readControl(oob).segment, len(b), 1)
	to := unmap(addr.AddrPort())
	c.strangers.noteWrite(to.Addr())
	if translated := c.nat64.Out(to); translated != to {
		addr = net.UDPAddrFromAddrPort(translated)
	}
	for burst := range slices.Chunk(b, max(1, c.limiter.burstBytes()/segment)*segment) {
		if !c.limiter.wait(len(burst), (len(burst)+segment-1)/segment) {
			break // lost, as in a full queue
		}
		if tunnels(c.tunnel, to, burst, segment) {
			continue
		}
		c.traffic.Add(int64(Cost(len(burst), (len(burst)+segment-1)/segment)))
		if _, _, err := c.conn.WriteMsgUDP(burst, oob, addr); err != nil && !isDatagramLoss(err) {
			return 0, 0, err
		} else if err != nil {
			c.nat64.Refused(to)
		}
	}
	return len(b), len(oob), nil
}

func (c *quicConn) WriteTo(b []byte, addr net.Addr) (int, error) {
	n, _, err := c.WriteMsgUDP(b, nil, addr.(*net.UDPAddr))
	return n, err
}

func (c *quicConn) SetReadDeadline(t time.Time) error {
	c.inbox.setDeadline(t)
	return nil
}

func (c *quicConn) SetDeadline(t time.Time) error { return c.SetReadDeadline(t) }

// SetWriteDeadline has nothing to do: a write ends within MaxQUICWait.
func (c *quicConn) SetWriteDeadline(time.Time) error { return nil }

// Close leaves the socket to its owner.
func (c *quicConn) Close() error { return nil }

func (c *quicConn) LocalAddr() net.Addr            { return c.conn.LocalAddr() }
func (c *quicConn) SetReadBuffer(bytes int) error  { return c.conn.SetReadBuffer(bytes) }
func (c *quicConn) SetWriteBuffer(bytes int) error { return c.conn.SetWriteBuffer(bytes) }

// SyscallConn is what quic-go calls as it starts, before it sends anything.
func (c *quicConn) SyscallConn() (syscall.RawConn, error) {
	c.inUse.Store(true)
	return c.conn.SyscallConn()
}
