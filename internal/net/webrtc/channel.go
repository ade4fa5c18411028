package webrtc

import (
	"bufio"
	"io"
	"net"
	"slices"
	"time"

	"github.com/pion/sctp"

	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

const (
	// window is the least that SCTP may have in flight: a second of the stream. The lane paces
	// the datagrams and backs off, and a second controller below it would collapse under random loss.
	window = 256 << 10
	// sctpOverhead is SCTP's header and a data chunk's.
	sctpOverhead = 28
	// maxReceiveBytes bounds what a browser can make SCTP hold.
	maxReceiveBytes = 128 << 10
	// streamMessage is a message size that every browser takes.
	streamMessage = 16 << 10
)

// channel is a data channel that both ends assume to exist, with the number 0.
type channel struct{ stream *sctp.Stream }

// associate opens the channel. The caller closes conn, which ends the association.
func (l *link) associate(conn net.Conn, options ...sctp.ClientOption) (*channel, error) {
	late := time.AfterFunc(handshakeTimeout, l.cancel)
	defer late.Stop()
	association, err := sctp.ClientWithOptions(append(options,
		sctp.WithNetConn(conn), sctp.WithLoggerFactory(silent), sctp.WithEnableInterleaving(false), sctp.WithMaxReceiveBufferSize(maxReceiveBytes))...)
	if err != nil {
		return nil, err
	}
	stream, err := association.OpenStream(0, sctp.PayloadTypeWebRTCBinary)
	return &channel{stream}, err
}

// serveChannel passes on the browser's datagrams until the connection ends.
func (l *link) serveChannel(conn net.Conn) {
	options := []sctp.ClientOption{sctp.WithMinCwnd(window)}
	if l.path.Remote.Addr().Is4() { // on IPv6, a whole datagram in one packet would pass the least MTU
		options = append(options, sctp.WithMTU(wire.MaxDatagram+sctpOverhead))
	}
	c, err := l.associate(conn, options...)
	if err != nil {
		return
	}
	c.stream.SetReliabilityParams(true, sctp.ReliabilityTypeRexmit, 0)
	l.channel = c
	l.carries.Store(true)
	buffer, batch := make([]byte, wire.MaxDatagram), make([]datagram.Datagram, 1)
	for {
		n, err := c.stream.Read(buffer)
		if err != nil {
			return
		}
		if data := l.unwrap(buffer[:n]); len(data) > 0 {
			batch[0] = datagram.Datagram{Path: l.path, Data: data}
			l.server.handle(batch)
		}
	}
}

// send never blocks. It loses the datagram if a whole window is waiting.
func (c *channel) send(data []byte) {
	if c.stream.BufferedAmount() < window {
		_, _ = c.stream.WriteSCTP(data, sctp.PayloadTypeWebRTCBinary)
	}
}

// serveStream gives a reliable channel to Config.Stream.
func (l *link) serveStream(conn net.Conn) {
	if c, err := l.associate(conn, sctp.WithBlockWrite(true)); err == nil {
		l.server.Stream(byteStream{bufio.NewReaderSize(c.stream, streamMessage), conn, c}, l.path.Remote)
	}
}

// byteStream is a reliable channel without its message boundaries. A browser's messages may have up to streamMessage bytes.
type byteStream struct {
	io.Reader
	io.Closer
	*channel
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
