// Package standin connects to a program as a browser does, at a small part of a browser's cost. It is
// for tests of the program's side and for load. It shares no code with package webrtc.
package standin

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/logging"
	"github.com/pion/rtp"
	"github.com/pion/sctp"
	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"
	"github.com/pion/transport/v5/packetio"
)

// Mode is what the connection carries. See package webrtc.
type Mode byte

// The modes.
const (
	RTP     Mode = 'r'
	RTPDown Mode = 'm'
	Channel Mode = 'c'
	Stream  Mode = 's'
)

const (
	// A browser checks quickly until it is connected, and then every 2.5 s.
	firstChecks, laterChecks = 200 * time.Millisecond, 2500 * time.Millisecond
	largestPacket            = 1 << 16
)

var certificate = sync.OnceValues(selfsign.GenerateSelfSigned)

// Fingerprint returns the SHA-256 of the certificate that all stand-ins show.
func Fingerprint() ([sha256.Size]byte, error) {
	own, err := certificate()
	if err != nil {
		return [sha256.Size]byte{}, err
	}
	return sha256.Sum256(own.Certificate[0]), nil
}

// Conn is one connection. Send is not safe for concurrent use.
type Conn struct {
	// Certificate is the program's.
	Certificate []byte

	socket  net.Conn
	records *packetio.Buffer
	receive func([]byte)
	running context.Context
	stop    context.CancelFunc
	secure  *dtls.Conn
	open    atomic.Bool

	in     atomic.Pointer[srtp.Context]
	opened rtp.Header // reused
	out    *srtp.Context
	header rtp.Header
	stream *sctp.Stream
}

// Check returns an ICE check for a new connection. target is the hex ID of a peer to be introduced to, or empty.
func Check(mode Mode, target string) []byte {
	name := fmt.Sprintf("%c%s%s%0200d", mode, rand.Text()[:15], target, 0)[:200] + ":self"
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(name), stun.NewShortTermIntegrity("any"), stun.Fingerprint).Raw
}

// Dial connects over UDP from a local address, which may be zero. receive gets each datagram, which is valid until it returns.
func Dial(ctx context.Context, from netip.Addr, to netip.AddrPort, mode Mode, receive func([]byte)) (*Conn, error) {
	socket, err := net.DialUDP("udp", &net.UDPAddr{IP: from.AsSlice()}, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return nil, err
	}
	return Over(ctx, socket, mode, receive)
}

// Over is Dial for a socket that is connected already, which it takes over.
func Over(ctx context.Context, socket net.Conn, mode Mode, receive func([]byte)) (*Conn, error) {
	c := New(socket, receive)
	go c.read()
	err := c.Connect(ctx, mode, Check(mode, ""))
	if err != nil {
		return nil, err
	}
	return c, nil
}

// New returns a connection that never reads its socket, so that many can share one. The caller passes what comes to Deliver.
func New(socket net.Conn, receive func([]byte)) *Conn {
	c := &Conn{socket: socket, records: packetio.NewBuffer(), receive: receive, header: rtp.Header{Version: 2, SSRC: 7}}
	c.running, c.stop = context.WithCancel(context.Background())
	return c
}

// Connect makes the handshakes of a connection from New, and keeps sending the given ICE check.
func (c *Conn) Connect(ctx context.Context, mode Mode, check []byte) error {
	go c.check(c.running, check)
	defer context.AfterFunc(ctx, c.Vanish)()
	if err := c.connect(mode); err != nil {
		c.Vanish()
		return errors.Join(err, ctx.Err())
	}
	c.open.Store(true)
	return nil
}

func (c *Conn) check(ctx context.Context, request []byte) {
	for {
		_, _ = c.socket.Write(request) // the next one makes up for it
		pause := firstChecks
		if c.open.Load() {
			pause = laterChecks
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

func (c *Conn) read() {
	for buffer := make([]byte, 1500); ; {
		n, err := c.socket.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		c.Deliver(buffer[:n])
	}
}

// Deliver takes a packet from the program, and may change it. It is not safe for concurrent use.
func (c *Conn) Deliver(packet []byte) {
	in := c.in.Load()
	switch {
	case len(packet) == 0:
	case packet[0] >= 20 && packet[0] <= 63:
		_, _ = c.records.Write(packet, nil) // it fails only once closed
	case packet[0] >= 0x80 && in != nil:
		plain, err := in.DecryptRTP(packet, packet, &c.opened)
		if err == nil {
			c.receive(plain[c.opened.MarshalSize():])
		}
	}
}

func (c *Conn) connect(mode Mode) error {
	own, err := certificate()
	if err != nil {
		return err
	}
	if err = c.handshake(own); err != nil {
		return err
	}
	state, _ := c.secure.ConnectionState()
	c.Certificate = state.PeerCertificates[0]
	if mode == RTP || mode == RTPDown {
		if err = c.keyRTP(&state, mode == RTP); err != nil || mode == RTP {
			return err
		}
	}
	association, err := sctp.ClientWithOptions(sctp.WithNetConn(c.secure), sctp.WithLoggerFactory(&logging.DefaultLoggerFactory{}))
	if err != nil {
		return err
	}
	if c.stream, err = association.OpenStream(0, sctp.PayloadTypeWebRTCBinary); err != nil {
		return err
	}
	if mode != Stream {
		c.stream.SetReliabilityParams(true, sctp.ReliabilityTypeRexmit, 0)
	}
	go func() {
		buffer := make([]byte, largestPacket)
		for n, err := c.stream.Read(buffer); err == nil; n, err = c.stream.Read(buffer) {
			c.receive(buffer[:n])
		}
	}()
	return nil
}

func (c *Conn) handshake(own tls.Certificate) (err error) {
	c.secure, err = dtls.ServerWithOptions(records{c.socket, c.records}, c.socket.RemoteAddr(),
		dtls.WithCertificates(own), dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM), dtls.WithLoggerFactory(&logging.DefaultLoggerFactory{}))
	if err != nil {
		return err
	}
	return c.secure.Handshake()
}

func (c *Conn) keyRTP(state *dtls.State, sends bool) error {
	cfg := srtp.Config{Profile: srtp.ProtectionProfileAeadAes128Gcm}
	if err := cfg.ExtractSessionKeysFromDTLS(state, false); err != nil {
		return err
	}
	in, err := srtp.CreateContext(cfg.Keys.RemoteMasterKey, cfg.Keys.RemoteMasterSalt, cfg.Profile)
	if c.in.Store(in); err == nil && sends {
		c.out, err = srtp.CreateContext(cfg.Keys.LocalMasterKey, cfg.Keys.LocalMasterSalt, cfg.Profile)
	}
	return err
}

// Send sends one datagram, or loses it.
func (c *Conn) Send(data []byte) {
	if c.out == nil {
		_, _ = c.stream.WriteSCTP(data, sctp.PayloadTypeWebRTCBinary)
		return
	}
	c.header.SequenceNumber++
	header, _ := c.header.Marshal()
	packet, _ := c.out.EncryptRTP(nil, append(header, data...), nil)
	_, _ = c.socket.Write(packet)
}

// Addr is the stand-in's own.
func (c *Conn) Addr() netip.AddrPort { return netip.MustParseAddrPort(c.socket.LocalAddr().String()) }

// Close tells the program, as a closed tab does.
func (c *Conn) Close() {
	c.secure.Close()
	c.Vanish()
}

// Vanish does not.
func (c *Conn) Vanish() {
	c.stop()
	c.socket.Close()
	c.records.Close()
}

// records is the socket as DTLS sees it.
type records struct {
	net.Conn
	inbox *packetio.Buffer
}

func (r records) ReadFrom(b []byte) (int, net.Addr, error) {
	n, _, err := r.inbox.Read(b, nil)
	return n, r.RemoteAddr(), err
}

func (r records) WriteTo(b []byte, _ net.Addr) (int, error) { return r.Write(b) }
func (r records) SetReadDeadline(t time.Time) error         { return r.inbox.SetReadDeadline(t) }
func (r records) SetWriteDeadline(time.Time) error          { return nil }
