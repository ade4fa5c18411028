package uplink

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/net/wire"
)

// Protocol is the name in TLS.
const Protocol = "umbra-send"

// idleTimeout ends a connection that has been silent. A sender dials another long before that.
const idleTimeout = 10 * time.Second

// The codes with which an end closes a connection.
const (
	// Done gives no reason. The sender may dial again.
	Done quic.ApplicationErrorCode = iota
	WrongKey
	KeyHeld
	OtherVersion
)

// noSuchProtocol is QUIC's code for the TLS alert no_application_protocol.
const noSuchProtocol = 0x100 + 120

// Refusal is an answer that dialling again is unlikely to change.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// The refusals, as the sender's user reads them.
const (
	ErrWrongKey     Refusal = "the origin has no telescope with this key: copy the key from its console"
	ErrWrongLink    Refusal = "what answers there is not this link's origin: copy the link from the origin's console"
	ErrNoOrigin     Refusal = "what answers there is no origin, or one that is too old for 'umbra send': check the link, and upgrade the origin"
	ErrOtherVersion Refusal = "the origin runs another version of umbra: use the same one here"
)

// ErrKeyHeld lasts only until the origin's operator has answered.
var ErrKeyHeld = errors.New("the origin cannot tell yet whether this key was replaced: its console says what to do")

// Explain turns the error of a connection into one of those above, if it stands for one.
func Explain(err error) error {
	if failed, ok := errors.AsType[*quic.TransportError](err); ok && failed.ErrorCode == noSuchProtocol {
		return ErrNoOrigin
	}
	if errors.Is(err, ErrWrongLink) {
		return ErrWrongLink
	}
	if closed, ok := errors.AsType[*quic.ApplicationError](err); ok {
		switch closed.ErrorCode {
		case WrongKey:
			return ErrWrongKey
		case KeyHeld:
			return ErrKeyHeld
		case OtherVersion:
			return ErrOtherVersion
		}
	}
	return err
}

// lastTokens is the newest token from each origin. It saves the round trip in which the origin checks the sender's address.
// QUIC's own store gives each token out once, so the tries during a drop would use them all up.
type lastTokens struct{ byHost sync.Map }

func (t *lastTokens) Put(host string, token *quic.ClientToken) { t.byHost.Store(host, token) }

func (t *lastTokens) Pop(host string) *quic.ClientToken {
	stored, _ := t.byHost.Load(host)
	token, _ := stored.(*quic.ClientToken)
	return token
}

var tokens lastTokens

// Dial connects to an origin, which must prove that it has the broadcast's key.
func Dial(ctx context.Context, from *quic.Transport, to netip.AddrPort, broadcast ed25519.PublicKey) (*quic.Conn, error) {
	return from.Dial(ctx, net.UDPAddrFromAddrPort(to), &tls.Config{
		NextProtos:         []string{Protocol},
		CurvePreferences:   []tls.CurveID{tls.X25519},
		InsecureSkipVerify: true, // the link's key takes the place of a chain of trust
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !broadcast.Equal(state.PeerCertificates[0].PublicKey) {
				return ErrWrongLink
			}
			return nil
		},
	}, &quic.Config{
		MaxIdleTimeout: idleTimeout, KeepAlivePeriod: idleTimeout / 4, MaxIncomingStreams: -1, MaxIncomingUniStreams: -1,
		InitialPacketSize: wire.MaxDatagram, DisablePathMTUDiscovery: true, TokenStore: &tokens,
	})
}

// Proof shows that its maker has a telescope's key, and is of no use on any other connection.
func Proof(conn *quic.Conn, key string) ([]byte, error) {
	state := conn.ConnectionState().TLS
	unique, err := state.ExportKeyingMaterial("EXPORTER-umbra-send", nil, sha256.Size)
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write(unique)
	return mac.Sum(nil), err
}
