package webrtc

import (
	"bufio"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/pion/logging"
	"github.com/pion/sctp"
)

const (
	// maxReceiveBytes bounds what a browser can make SCTP hold.
	maxReceiveBytes = 128 << 10
	// streamMessage is a message size that every browser takes.
	streamMessage = 16 << 10
	// leastInFlight is a floor under SCTP's window, which takes every loss for a full line. At a round trip of 200 ms it gives 1 Mbps,
	// so the replay's three keepers carry the stream. The keeper's upload limit still paces it.
	leastInFlight = 24 << 10
	// maxInboxBytes bounds the packets that wait for SCTP.
	maxInboxBytes = 64 << 10
)

// silent keeps pion from logging what strangers can provoke.
var silent = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}

// runStream serves a link whose mode is reliable, until either end closes it.
func (l *link) runStream() {
	conn := &sealedConn{link: l}
	defer l.server.links.remove(l)
	defer conn.Close()
	defer context.AfterFunc(l.ctx, func() { conn.Close() })()
	l.serveStream(conn)
}

// serveStream gives Config.Stream a reliable data channel, which both ends assume to exist with the number 0.
// The caller closes conn, which ends the association.
func (l *link) serveStream(conn net.Conn) {
	late := time.AfterFunc(handshakeTimeout, l.cancel)
	association, err := sctp.ClientWithOptions(sctp.WithNetConn(conn), sctp.WithLoggerFactory(silent), sctp.WithBlockWrite(true),
		sctp.WithEnableInterleaving(false), sctp.WithMaxReceiveBufferSize(maxReceiveBytes), sctp.WithMinCwnd(leastInFlight))
	if late.Stop(); err != nil {
		return
	}
	if stream, err := association.OpenStream(0, sctp.PayloadTypeWebRTCBinary); err == nil {
		l.server.Stream(byteStream{bufio.NewReaderSize(stream, streamMessage), conn, stream}, l.path.Remote)
	}
}

// takeForStream passes a datagram's packets to SCTP, which ignores replays. It reports whether the browser has closed the connection.
func (l *link) takeForStream(data []byte) (closed bool) {
	for kind, body := range l.channel.opened(data) {
		if kind == dataRecord {
			_, _ = l.inbox.Write(body, nil) // a full inbox loses it
		}
		closed = closed || kind == alertRecord
	}
	return closed
}

// sealedConn is a link as SCTP sees it.
type sealedConn struct {
	link    *link
	closing sync.Once
}

func (c *sealedConn) Read(b []byte) (int, error) {
	n, _, err := c.link.inbox.Read(b, nil)
	return n, err
}

func (c *sealedConn) Write(b []byte) (int, error) {
	if c.link.ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	c.send(dataRecord, b)
	return len(b), nil
}

func (c *sealedConn) send(kind byte, body []byte) {
	c.link.write(c.link.path, c.link.channel.record(kind, body))
}

// Close tells the browser.
func (c *sealedConn) Close() error {
	const warning, closeNotify = 1, 0
	c.closing.Do(func() { c.send(alertRecord, []byte{warning, closeNotify}) })
	return c.link.inbox.Close()
}

func (c *sealedConn) LocalAddr() net.Addr               { return &net.UDPAddr{} }
func (c *sealedConn) RemoteAddr() net.Addr              { return net.UDPAddrFromAddrPort(c.link.path.Remote) }
func (c *sealedConn) SetDeadline(t time.Time) error     { return c.SetReadDeadline(t) }
func (c *sealedConn) SetReadDeadline(t time.Time) error { return c.link.inbox.SetReadDeadline(t) }
func (c *sealedConn) SetWriteDeadline(time.Time) error  { return nil }

// byteStream is a reliable channel without its message boundaries. A browser's messages may have up to streamMessage bytes.
type byteStream struct {
	io.Reader
	io.Closer
	stream *sctp.Stream
}

func (s byteStream) Write(b []byte) (written int, err error) {
	for message := range slices.Chunk(b, streamMessage) {
		if _, err = s.stream.WriteSCTP(message, sctp.PayloadTypeWebRTCBinary); err != nil {
			break
		}
		written += len(message)
	}
	return written, err
}
