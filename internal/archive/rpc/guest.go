package rpc

import (
	"context"
	"crypto/tls"
	"net/netip"
	"slices"
	"sync"

	"github.com/quic-go/quic-go"

	"umbra/internal/base/task"
	"umbra/internal/base/unit"
)

const (
	// guestLooks is how many callers a second, beyond the archive's limits, are heard until they name their protocol.
	guestLooks = 100
	// refusedLate is QUIC's code for the TLS alert that those of them get who want the archive.
	refusedLate = 0x100 + 80
)

// guestOnlyKey marks the context of such a caller.
type guestOnlyKey struct{}

// leavePlaceKey has, in the context of any other caller, the function that frees its place among the archive's connections.
type leavePlaceKey struct{}

// Guest is another protocol on the archive's port, since a port can have only one QUIC listener.
// Its callers are shown the same key, and need none of their own.
type Guest struct {
	// Protocol is its name in TLS.
	Protocol string
	// Serve is given each of its connections, on a goroutine of its own, and must close it.
	Serve func(*quic.Conn)
}

// beside returns a listener's settings with the guest's protocol added. A nil Guest adds none.
func (g *Guest) beside(own *tls.Config) *tls.Config {
	if g == nil {
		return own
	}
	both, guests := own.Clone(), own.Clone()
	guests.NextProtos, guests.ClientAuth = []string{g.Protocol}, tls.NoClientCert
	both.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, g.Protocol) {
			return guests, nil
		}
		if hello.Context().Value(guestOnlyKey{}) != nil {
			return nil, ErrBusy
		}
		return nil, nil
	}
	return both
}

// admitting widens a limit, so that a crowd at the archive keeps no guest out. A nil Guest leaves it as it is.
func (g *Guest) admitting(limit AdmitFunc) AdmitFunc {
	if g == nil {
		return limit
	}
	var mu sync.Mutex
	looks := unit.NewLimiter(guestLooks, guestLooks)
	return func(ctx context.Context, from netip.AddrPort) (context.Context, error) {
		place, leave := context.WithCancel(ctx)
		admitted, err := limit(place, from)
		if err == nil { // QUIC still ends this context with the connection
			return context.WithValue(context.WithoutCancel(admitted), leavePlaceKey{}, leave), nil
		}
		leave()
		mu.Lock()
		defer mu.Unlock()
		if looks.Allow(task.Now(ctx)) {
			return context.WithValue(ctx, guestOnlyKey{}, true), nil
		}
		return nil, err
	}
}

func (g *Guest) serve(conn *quic.Conn) {
	if leave, counted := conn.Context().Value(leavePlaceKey{}).(context.CancelFunc); counted {
		leave()
	}
	g.Serve(conn)
}

func (g *Guest) owns(conn *quic.Conn) bool {
	return g != nil && conn.ConnectionState().TLS.NegotiatedProtocol == g.Protocol
}
