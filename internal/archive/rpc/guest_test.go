package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"net/netip"
	"testing"

	"github.com/quic-go/quic-go"

	"umbra/internal/net/identity"
)

func TestAGuestGetsInWhileTheArchiveIsBusy(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func() QUIC {
		socket, closeSocket, err := OpenQUIC(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		check(err)
		t.Cleanup(closeSocket)
		return socket.(QUIC)
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	self, err := newIdentity(key, identity.KeyOf(key))
	check(err)
	server, caller, served := open(), open(), make(chan struct{})
	server.Guest = &Guest{Protocol: "guest", Serve: func(*quic.Conn) { close(served) }}
	listener, err := server.Listen(self, func(context.Context, netip.AddrPort) (context.Context, error) { return nil, ErrBusy })
	check(err)
	go listener.Accept(t.Context())

	addr := server.Transport.Conn.LocalAddr()
	if _, err := caller.Dial(t.Context(), self, Contact{Addr: addrOf(addr)}); err != ErrBusy {
		t.Errorf("a caller of the archive got %v", err)
	}
	_, err = caller.Transport.Dial(t.Context(), addr, &tls.Config{NextProtos: []string{"guest"}, InsecureSkipVerify: true}, nil)
	check(err)
	<-served
}
