package webrtc

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/logging"
	"github.com/pion/transport/v5/packetio"

	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

const (
	// handshakeTimeout is longer than any dial of the tree's.
	handshakeTimeout = 6 * time.Second
	// repeatFlightAfter is over most round trips. DTLS's own second would lose the dial.
	repeatFlightAfter = 300 * time.Millisecond
	// maxInboxBytes bounds the DTLS records that wait for a link's goroutine.
	maxInboxBytes = 64 << 10
	// maxEarly is how many packets wait for the handshake's goroutine to make their keys.
	maxEarly = 6
	// headerBytes is what IPv6 and UDP add to a datagram.
	headerBytes = 48
)

// ping is the datagram with which a browser tests a link. It comes back as it went.
var ping = []byte{0}

// silent keeps pion from logging what strangers can provoke.
var silent = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}

// link is one browser's connection.
type link struct {
	request
	server *Server
	path   datagram.Path
	began  time.Time
	ctx    context.Context
	cancel context.CancelFunc

	// Until the handshake has proved the address, no more bytes go there than have come from it.
	proven atomic.Bool
	credit atomic.Int32

	pipe  atomic.Pointer[pipe]   // nil once DTLS is no longer needed
	hello atomic.Pointer[[]byte] // the ClientHello, until the browser answers it

	carries atomic.Bool // set after the next two, of which RTP is used for sending if it is there
	rtp     *rtpSession
	channel *channel

	early chan []byte // RTP packets that came right behind the browser's last handshake message

	// Sweeps since the browser was heard, and since it was sent part of the stream.
	unheard, unstreamed atomic.Int32
}

// streamedWithin is how many sweeps a child may go without the stream before its link can be evicted.
const streamedWithin = 3

func newLink(s *Server, now time.Time, path datagram.Path, r request) *link {
	l := &link{request: r, server: s, path: path, began: now, early: make(chan []byte, maxEarly)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	p := &pipe{Buffer: packetio.NewBuffer(), link: l}
	p.SetLimitSize(maxInboxBytes)
	l.pipe.Store(p)
	l.unstreamed.Store(streamedWithin)
	return l
}

func (l *link) streams() bool { return l.unstreamed.Load() < streamedWithin }

func (l *link) noteSent(data []byte) {
	if l.unstreamed.Load() != 0 && wire.Classify(data[0]) == wire.Stream {
		l.unstreamed.Store(0)
	}
}

func (l *link) earn(size int) {
	if !l.proven.Load() {
		l.credit.Add(int32(size + headerBytes))
	}
}

// write sends one of WebRTC's own datagrams, if the credit allows.
func (l *link) write(path datagram.Path, data []byte) {
	if cost := int32(len(data) + headerBytes); !l.proven.Load() && l.credit.Add(-cost) < 0 {
		l.credit.Add(cost)
		return
	}
	l.server.write(path, data)
}

// repeatHello runs after each check, because a browser may drop what comes before it has chosen its path.
func (l *link) repeatHello() {
	if hello := l.hello.Load(); hello != nil {
		l.write(l.path, *hello)
	}
}

func (l *link) onDTLS(record []byte) {
	if p := l.pipe.Load(); p != nil {
		l.earn(len(record))
		l.hello.Store(nil)
		_, _ = p.Write(record, nil) // a full inbox loses it
	}
}

// onRTP returns a packet's datagram, if it has one for the lanes.
func (l *link) onRTP(packet []byte) []byte {
	switch {
	case l.mode != rtpOnly:
	case l.carries.Load():
		return l.unwrap(l.rtp.open(packet))
	case len(packet) <= wire.MaxDatagram+rtpOverhead:
		select {
		case l.early <- bytes.Clone(packet):
		default:
		}
		if l.carries.Load() {
			l.takeEarly()
		}
	}
	return nil
}

func (l *link) takeEarly() {
	for {
		select {
		case packet := <-l.early:
			if data := l.onRTP(packet); len(data) > 0 {
				l.server.handle([]datagram.Datagram{{Path: l.path, Data: data}})
			}
		default:
			return
		}
	}
}

// send wraps and sends one datagram, outside the server's queue.
func (l *link) send(data []byte) {
	if l.rtp == nil {
		l.channel.send(data)
		return
	}
	packet := make([]byte, len(data)+rtpOverhead)
	copy(packet[rtpHeaderSize:], data)
	l.rtp.seal(packet)
	l.write(l.path, packet)
}

// unwrap takes what a packet or a message held, and returns it if it is for the lanes.
func (l *link) unwrap(data []byte) []byte {
	if bytes.Equal(data, ping) {
		l.send(ping)
		return nil
	}
	return data
}

// run shakes hands, and then reads the data channel if there is one.
func (l *link) run() {
	p := l.pipe.Load()
	defer l.pipe.Store(nil)
	conn, err := l.handshake(p)
	if err == nil && l.mode == rtpOnly {
		// Only the keys are kept, so such a link has no goroutine and no buffers. The browser is not told.
		p.muted.Store(true)
		conn.Close()
		l.carries.Store(true)
		l.takeEarly()
		return
	}
	defer l.server.links.remove(l)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(l.ctx, func() { conn.Close() })()
	if l.mode == reliable {
		l.serveStream(conn)
	} else {
		l.serveChannel(conn)
	}
}

func (l *link) handshake(p *pipe) (*dtls.Conn, error) {
	options := []dtls.ClientOption{
		dtls.WithCertificates(certificate()),
		dtls.WithInsecureSkipVerify(true), // a browser proves who it is in the lane's handshake
		dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256),
		dtls.WithEllipticCurves(elliptic.P256),
		dtls.WithFlightInterval(repeatFlightAfter),
		dtls.WithDisableRetransmitBackoff(true),
		dtls.WithLoggerFactory(silent),
	}
	usesRTP := l.mode == rtpOnly || l.mode == rtpDown
	if usesRTP {
		options = append(options, dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM))
	}
	conn, err := dtls.ClientWithOptions(p, p.LocalAddr(), options...)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(l.ctx, handshakeTimeout)
	defer cancel()
	if err = conn.HandshakeContext(ctx); err == nil && usesRTP {
		l.rtp, err = newRTPSession(conn, true)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	l.proven.Store(true)
	return conn, nil
}

// pipe is a link's share of the port, as pion/dtls sees it.
type pipe struct {
	*packetio.Buffer
	link           *link
	started, muted atomic.Bool
}

func (p *pipe) ReadFrom(b []byte) (int, net.Addr, error) {
	n, _, err := p.Read(b, nil)
	return n, p.LocalAddr(), err
}

func (p *pipe) WriteTo(b []byte, _ net.Addr) (int, error) {
	if !p.started.Swap(true) {
		p.link.hello.Store(new(bytes.Clone(b)))
	}
	if !p.muted.Load() {
		p.link.write(p.link.path, b)
	}
	return len(b), nil
}

// anywhere stands for both ends of a pipe.
var anywhere = &net.UDPAddr{}

func (p *pipe) LocalAddr() net.Addr              { return anywhere }
func (p *pipe) SetDeadline(t time.Time) error    { return p.SetReadDeadline(t) }
func (p *pipe) SetWriteDeadline(time.Time) error { return nil }
