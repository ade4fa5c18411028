package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"net"
	"net/netip"

	"github.com/quic-go/quic-go"

	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
	"umbra/internal/net/wire"
)

const (
	clientWindow = 2 << 20
	// serverWindow bounds what one connection can leave unread in memory.
	serverWindow = 1 << 20
)

// QUIC is the real Socket.
type QUIC struct {
	Transport *quic.Transport
	TCP       TCP    // nil if there is none
	Guest     *Guest // likewise
}

// Prepare must come before a transport's first use. It gives it a reset key
// that is the same after a restart, so that peers' old connections end at once.
func Prepare(transport *quic.Transport, key ed25519.PrivateKey) {
	transport.StatelessResetKey = new(quic.StatelessResetKey(sha256.Sum256(append([]byte("umbra archive reset"), key.Seed()...))))
}

// OpenQUIC returns a socket of its own, and the function that closes it.
func OpenQUIC(local *net.UDPAddr) (Socket, func(), error) {
	conn, err := net.ListenUDP("udp", local)
	if err != nil {
		return nil, nil, err
	}
	transport := &quic.Transport{Conn: conn}
	return QUIC{Transport: transport}, func() {
		transport.Close()
		conn.Close()
	}, nil
}

func (q QUIC) Port() uint16 { return uint16(q.Transport.Conn.LocalAddr().(*net.UDPAddr).Port) }

func (q QUIC) OnNewPort() (Socket, func(), error) {
	local := *q.Transport.Conn.LocalAddr().(*net.UDPAddr)
	local.Port = 0
	return OpenQUIC(&local)
}

func (QUIC) Env() task.Env { return task.Env{} }

func (QUIC) Resolve(ctx context.Context, addresses []invite.Address) ([]netip.AddrPort, error) {
	return invite.Resolve(ctx, addresses)
}

func newIdentity(key ed25519.PrivateKey, broadcast identity.Key) (Identity, error) {
	// Only the key in a certificate is ever looked at, so no clock matters.
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return Identity{identity.KeyOf(key), &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		NextProtos:         protocols(broadcast),
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // keyIn takes the place of a chain of trust
		// The archive is public, so a key share of over 1 kB would protect nothing.
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
	}}, err
}

// dialling returns the settings for a handshake with the peer that has a key. A zero key accepts whoever answers.
func (id Identity) dialling(want identity.Key) *tls.Config {
	config := id.tls.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		key, err := keyIn(state)
		if err == nil && want != (identity.Key{}) && key != want {
			return ErrOtherPeer
		}
		return err
	}
	return config
}

func keyIn(state tls.ConnectionState) (identity.Key, error) {
	if len(state.PeerCertificates) == 1 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return identity.Key(key), nil
		}
	}
	return identity.Key{}, errors.New("the peer has no Ed25519 key")
}

func addrOf(addr net.Addr) netip.AddrPort {
	ap := addr.(*net.UDPAddr).AddrPort()
	return netip.AddrPortFrom(ap.Addr().Unmap().WithZone(""), ap.Port())
}

func quicConfig(connectionWindow uint64) *quic.Config {
	return &quic.Config{
		HandshakeIdleTimeout:           HandshakeTimeout,
		MaxIdleTimeout:                 IdleTimeout,
		MaxStreamReceiveWindow:         512 << 10,
		InitialConnectionReceiveWindow: connectionWindow,
		MaxConnectionReceiveWindow:     connectionWindow,
		MaxIncomingStreams:             -1,
		MaxIncomingUniStreams:          -1,
		InitialPacketSize:              wire.MaxDatagram,
		DisablePathMTUDiscovery:        true,
	}
}

func (q QUIC) Dial(ctx context.Context, self Identity, to Contact) (Conn, error) {
	config := self.dialling(to.Key)
	settings := quicConfig(clientWindow)
	settings.KeepAlivePeriod = KeepAlive
	var heard arrivals
	if ctx.Value(notesFaintKey{}) != nil {
		settings.Tracer = heard.trace
	}
	conn, err := q.Transport.Dial(ctx, net.UDPAddrFromAddrPort(to.Addr), config, settings)
	if refusal, ok := errors.AsType[*quic.TransportError](err); ok && (refusal.ErrorCode == quic.ConnectionRefused || refusal.Remote && refusal.ErrorCode == refusedLate) {
		return nil, ErrBusy
	} else if err != nil {
		return nil, heard.explain(err)
	}
	state := conn.ConnectionState().TLS
	key, _ := keyIn(state) // the handshake has checked it
	return &quicConn{conn, key, state.NegotiatedProtocol != config.NextProtos[0]}, nil
}

func (q QUIC) Listen(self Identity, limit AdmitFunc) (Listener, error) {
	limit = q.Guest.admitting(limit)
	// With a Retry first, no reply to an unproven address outgrows its request.
	q.Transport.VerifySourceAddress = func(net.Addr) bool { return true }
	q.Transport.ConnContext = func(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
		return limit(ctx, addrOf(client.RemoteAddr))
	}
	settings := quicConfig(serverWindow)
	settings.MaxIncomingStreams = MaxStreams
	listener, err := q.Transport.Listen(q.Guest.beside(self.tls), settings)
	return quicListener{listener, self.tls.NextProtos[0], q.Guest}, err
}

type quicListener struct {
	*quic.Listener
	protocol string // the latest
	guest    *Guest
}

func (l quicListener) Accept(ctx context.Context) (Conn, error) {
	for {
		conn, err := l.Listener.Accept(ctx)
		if err != nil {
			return nil, err
		}
		if l.guest.owns(conn) {
			go l.guest.serve(conn)
			continue
		}
		if key, err := keyIn(conn.ConnectionState().TLS); err == nil {
			return &quicConn{conn, key, conn.ConnectionState().TLS.NegotiatedProtocol != l.protocol}, nil
		}
		conn.CloseWithError(0, "")
	}
}

type quicConn struct {
	*quic.Conn
	key      identity.Key
	outdated bool // the other end speaks only an earlier version
}

func (c *quicConn) Peer() Contact { return Contact{Key: c.key, Addr: addrOf(c.RemoteAddr())} }
func (c *quicConn) Close()        { c.CloseWithError(0, "") }

func (c *quicConn) Congestion() Congestion { return CongestionOf(c.ConnectionStats()) }

// CongestionOf sums up connections that share a path.
func CongestionOf(connections ...quic.ConnectionStats) (c Congestion) {
	for _, s := range connections {
		c = Congestion{max(c.Queued, s.SmoothedRTT-s.MinRTT), c.Sent + s.PacketsSent, c.Lost + s.PacketsLost}
	}
	return c
}

func (c *quicConn) Open(ctx context.Context) (Stream, error) {
	s, err := c.OpenStreamSync(ctx)
	return quicStream{s}, err
}

func (c *quicConn) Accept(ctx context.Context) (Stream, error) {
	s, err := c.AcceptStream(ctx)
	return quicStream{s}, err
}

type quicStream struct{ *quic.Stream }

func (s quicStream) StopReading() { s.CancelRead(0) }
func (s quicStream) StopWriting() { s.CancelWrite(0) }
