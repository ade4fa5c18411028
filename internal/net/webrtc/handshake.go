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
)

const (
	// handshakeTimeout is longer than any dial of the tree's.
	handshakeTimeout = 6 * time.Second
	// repeatFlightAfter is over most round trips. DTLS's own second would lose the dial.
	repeatFlightAfter = 300 * time.Millisecond
	// maxInboxBytes bounds the DTLS records that wait for a link's goroutine.
	maxInboxBytes = 64 << 10
)

// silent keeps pion from logging what strangers can provoke.
var silent = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}

// run shakes hands. A link for datagrams then keeps only the keys, so it has no goroutine and no buffers.
func (l *link) run() {
	p := l.pipe.Load()
	defer l.pipe.Store(nil)
	conn, err := l.handshake(p)
	if err != nil {
		l.server.links.remove(l)
		return
	}
	if l.mode == reliable {
		defer l.server.links.remove(l)
		defer conn.Close()
		defer context.AfterFunc(l.ctx, func() { conn.Close() })()
		l.serveStream(conn)
		return
	}
	p.muted.Store(true) // or the browser would be told that the connection has closed
	conn.Close()
	l.carries.Store(l.mode == rtpOnly)
	l.keyed.Store(true)
	l.takeEarly()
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
	err = conn.HandshakeContext(ctx)
	state, _ := conn.ConnectionState()
	if err == nil {
		l.channel, err = newChannel(&state)
	}
	if err == nil && usesRTP {
		l.rtp, err = newRTPSession(&state)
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

func newPipe(l *link) *pipe {
	p := &pipe{Buffer: packetio.NewBuffer(), link: l}
	p.SetLimitSize(maxInboxBytes)
	return p
}
