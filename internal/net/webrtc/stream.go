package webrtc

import (
	"bufio"
	"io"
	"net"
	"slices"
	"time"

	"github.com/pion/sctp"
)

const (
	// maxReceiveBytes bounds what a browser can make SCTP hold.
	maxReceiveBytes = 128 << 10
	// streamMessage is a message size that every browser takes.
	streamMessage = 16 << 10
)

// serveStream gives Config.Stream a reliable data channel, which both ends assume to exist with the number 0.
// The caller closes conn, which ends the association.
func (l *link) serveStream(conn net.Conn) {
	late := time.AfterFunc(handshakeTimeout, l.cancel)
	association, err := sctp.ClientWithOptions(sctp.WithNetConn(conn), sctp.WithLoggerFactory(silent), sctp.WithBlockWrite(true),
		sctp.WithEnableInterleaving(false), sctp.WithMaxReceiveBufferSize(maxReceiveBytes))
	if late.Stop(); err != nil {
		return
	}
	if stream, err := association.OpenStream(0, sctp.PayloadTypeWebRTCBinary); err == nil {
		l.server.Stream(byteStream{bufio.NewReaderSize(stream, streamMessage), conn, stream}, l.path.Remote)
	}
}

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
